package link

import (
	"fmt"
	"net/http"
	"sync/atomic"
)

// ExtentHeader holds an Extent. In an answer it is the server's, and in a request the last that its caller was told.
const ExtentHeader = "Changewatch-Extent"

// Extent is how large a cluster is. A machine that was rolled back has forgotten that, and its callers have not.
type Extent struct {
	Cluster uint64
	// Index rises with each change of the servers.
	Index   uint64
	Servers int
}

const extentForm = "%x %d %d"

func (e Extent) String() string { return fmt.Sprintf(extentForm, e.Cluster, e.Index, e.Servers) }

// ParseExtent returns the zero Extent for anything that String did not write.
func ParseExtent(text string) (e Extent) {
	if _, err := fmt.Sscanf(text, extentForm, &e.Cluster, &e.Index, &e.Servers); err != nil {
		return Extent{}
	}
	return e
}

// seen is the latest Extent that a caller has been told, as text.
type seen struct{ atomic.Pointer[string] }

func (s *seen) tell(req *http.Request) {
	if text := s.Load(); text != nil {
		req.Header.Set(ExtentHeader, *text)
	}
}

func (s *seen) learn(res *http.Response) {
	text, last := res.Header.Get(ExtentHeader), s.Load()
	if text == "" || last != nil && *last == text {
		return
	}
	if last != nil {
		if was, is := ParseExtent(*last), ParseExtent(text); is.Cluster == was.Cluster && is.Index < was.Index { // that server lags
			return
		}
	}
	s.Store(&text)
}

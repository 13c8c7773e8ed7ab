package link

import (
	"bytes"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unicode"

	"changewatch.dev/changewatch/internal/store/durable"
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

// Outgrows reports whether e is of the same cluster at a later time, with so many servers that it can go on without those of the other.
func (e Extent) Outgrows(other Extent) bool {
	return e.Cluster == other.Cluster && e.Index > other.Index && e.Servers >= 2*other.Servers
}

// ParseExtent returns the zero Extent for anything that does not begin as String writes it.
func ParseExtent(text string) (e Extent) {
	if _, err := fmt.Sscanf(text, extentForm, &e.Cluster, &e.Index, &e.Servers); err != nil {
		return Extent{}
	}
	return e
}

// seen is the latest Extent that a caller has been told, as text.
type seen struct {
	atomic.Pointer[string]
	// files keep it for later processes.
	files []string
}

// Remember has the Net begin with what earlier processes were last told by some servers, and keep what it is told for later ones.
// Call it before any request. A directory that cannot be used costs only that memory.
func (n *Net) Remember(dir string, servers []string) {
	var latest time.Time
	for _, server := range servers {
		file := filepath.Join(dir, url.QueryEscape(server))
		n.seen.files = append(n.seen.files, file)
		if info, err := os.Stat(file); err == nil && info.ModTime().After(latest) {
			if text, err := os.ReadFile(file); err == nil && !bytes.ContainsFunc(text, unicode.IsControl) {
				n.seen.Store(new(string(text)))
				latest = info.ModTime()
			}
		}
	}
}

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
	if ParseExtent(text).Servers > 1 { // or it outgrows none
		for _, file := range s.files {
			_ = durable.WriteFile(file, []byte(text))
		}
	}
}

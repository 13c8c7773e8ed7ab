package limit

import (
	"io"
	"net/http"
	"strings"
	"time"

	"changewatch.dev/changewatch/internal/replica"
)

// DroppingStalled drops a client that stops in the middle of a request, whatever it asks for.
func DroppingStalled(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Raft's streams are quiet for long.
		if r.ContentLength != 0 && !strings.HasPrefix(r.URL.Path, replica.Path) {
			r = r.WithContext(r.Context()) // net/http goes by the type of its own request's body
			control := http.NewResponseController(w)
			if r.ProtoMajor > 1 {
				r.Body = impatientBody{r.Body, control}
			} else {
				body := &timedBody{ReadCloser: r.Body, control: control}
				body.extend()
				r.Body = body
			}
		}
		next.ServeHTTP(w, r)
	})
}

// timedBody keeps a deadline until its end, since in HTTP/1 net/http itself waits for what a handler leaves unread.
// net/http lifts the deadline at that end.
type timedBody struct {
	io.ReadCloser
	control *http.ResponseController
	ended   bool
}

func (b *timedBody) extend() { _ = b.control.SetReadDeadline(time.Now().Add(StallTimeout)) } // the read fails too

func (b *timedBody) Read(p []byte) (int, error) {
	if !b.ended {
		b.extend()
	}
	n, err := b.ReadCloser.Read(p)
	b.ended = err != nil
	return n, err
}

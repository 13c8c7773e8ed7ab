package replica_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica"
)

// With the catalog, an emptied server can answer from the others' copies while its own take their time.
func TestTheCatalogIsNotSentBehindTheShards(t *testing.T) {
	const large = 100_000
	c := started(t, 6, "a", "b", "c")
	for id := range replica.GroupID(c.shards + 1) {
		c.await("an entry commits", func() bool { return c.try(id, strings.Repeat("x", min(int(id), 1)*large)) })
	}
	c.must(c.stop("c"))
	c.write(3)
	c.await("the logs are cut", func() bool {
		for _, s := range c.servers() {
			for _, g := range s.Status().Groups {
				if g.Kept+1 >= g.Applied {
					return false
				}
			}
		}
		return true
	})

	// The shards' snapshots stall, and the catalog's fails until both senders have their hands full.
	c.disks["c"] = vfs.NewCrashableMem()
	s, err := c.open("c")
	c.must(err)
	defer s.Close()
	var stalled atomic.Int64
	handler := s.Handler()
	c.handlers["c"].Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/snapshot") {
			body, _ := io.ReadAll(r.Body) // one that is cut short is refused
			if len(body) > large {
				stalled.Add(1)
				<-r.Context().Done()
			}
			if r.Body = io.NopCloser(bytes.NewReader(body)); stalled.Load() < 4 || len(body) > large {
				panic(http.ErrAbortHandler)
			}
		}
		handler.ServeHTTP(w, r)
	}))))
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	c.await("it can read the catalog", func() bool { return s.Group(replica.Catalog).Read(ctx) == nil })
}

package paging

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protojson"

	"changewatch.dev/changewatch/api"
)

// Pager is the webhooks of one story. Make it outside virtual time, which then stands still during each delivery.
type Pager struct {
	*httptest.Server
	mu sync.Mutex
	// got is by receiver.
	got map[string][]*api.Notice
}

// NewPager listens on loopback until it is closed.
func NewPager() *Pager {
	p := &Pager{got: map[string][]*api.Notice{}}
	p.Server = httptest.NewServer(http.HandlerFunc(p.receive))
	return p
}

func (p *Pager) receive(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body) // a part does not parse
	n, receiver := &api.Notice{}, strings.TrimPrefix(r.URL.Path, "/")
	if err := protojson.Unmarshal(body, n); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.ContainsFunc(p.got[receiver], func(had *api.Notice) bool { return had.GetId() == n.GetId() }) {
		p.got[receiver] = append(p.got[receiver], n)
	}
}

func (p *Pager) notices(receiver string) []*api.Notice {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.got[receiver])
}

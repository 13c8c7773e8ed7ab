// Package hosttest has servers that only pretend, for tests.
package hosttest

import (
	"context"
	"sync"

	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

// Lone leads a catalog that holds nothing but settings.
type Lone struct {
	host.Host
	mu      sync.Mutex
	Catalog *catalog.State
	Now     route.Time
}

func (h *Lone) LeadsCatalog() bool { return true }

func (h *Lone) Mixed() bool { return false }

func (h *Lone) ReadCatalog(_ context.Context, read func(*catalog.State)) (route.Time, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	read(h.Catalog)
	return h.Now, nil
}

func (h *Lone) Commit(_ context.Context, e *catalog.Entry) (*catalog.Outcome, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	entry, err := codec.Marshal(e)
	if err != nil {
		return nil, err
	}
	out, err := h.Catalog.Apply(entry, nil)
	outcome, _ := out.(catalog.Outcome)
	return &outcome, err
}

package query_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/target"
)

// meddling is a store in which something happens just before a shard is held.
type meddling struct {
	query.Still
	meddle func()
}

func (m meddling) Shard(index int, read func(*shard.State) error) error {
	m.meddle()
	return m.Still.Shard(index, read)
}

func TestNoPageOrCountIsTornByAnEdit(t *testing.T) {
	labels := map[string]string{"customer": "globex"}
	for _, filter := range []*api.PathFilter{{Prefix: "203.0.8.0/21"}, {Labels: labels}} {
		for every := 1; every < 12; every++ {
			w, last, holds := newWorld(t), 2048, 0
			swap := func() {
				row := target.BareRow(dest(last + 1))
				row.Labels = labels
				w.cat.Do(&catalog.Entry{Listing: &catalog.Listing{Add: []target.Row{row}, Remove: []target.Row{target.BareRow(dest(last))}}})
				w.do(0, shard.Entry{Edits: w.cat.Edits()})
				last++
			}
			swap()
			s := query.New(meddling{w.still(), func() {
				if holds++; holds%every == 0 {
					swap()
				}
			}})
			filter.VantagePoint = "vp0"
			for range 5 {
				want(t, "listed", len(listAll(s, &api.ListPathsRequest{Filter: filter})), 1)
				want(t, "counted", must(s.CountPaths(t.Context(), &api.ListPathsRequest{Filter: filter})).GetPaths(), 1)
			}
		}
	}
}

// relabelling is a store in which something happens just before the catalog is read.
type relabelling struct {
	query.Still
	meddle func()
}

func (r relabelling) Catalog(read func(*catalog.State)) {
	r.meddle()
	r.Still.Catalog(read)
}

func TestAListedDestinationHasTheLabelThatWasAskedFor(t *testing.T) {
	gold := map[string]string{"tier": "gold"}
	for nth, reads := 1, 1; nth <= reads; nth++ {
		w := newWorld(t)
		w.cat.Do(&catalog.Entry{Labels: []catalog.Labelled{{Dest: dest(1), Labels: gold}}})
		reads = 0
		s := query.New(relabelling{w.still(), func() {
			if reads++; reads == nth {
				w.cat.Do(&catalog.Entry{Labels: []catalog.Labelled{{Dest: dest(1)}}})
			}
		}})
		req := &api.ListDestinationsRequest{Filter: &api.PathFilter{VantagePoint: "vp0", Labels: gold}}
		for _, d := range must(s.ListDestinations(t.Context(), req)).GetDestinations() {
			want(t, "tier", d.GetLabels()["tier"], "gold")
		}
	}
}

func TestAListedDestinationHasTheOriginThatWasAskedFor(t *testing.T) {
	for nth, reads := 1, 1; nth <= reads; nth++ {
		w := newWorld(t)
		reads = 0
		s := query.New(relabelling{w.still(), func() {
			if reads++; reads == nth {
				w.cat.Do(&catalog.Entry{Origins: &asn.Table{}})
			}
		}})
		req := &api.ListDestinationsRequest{Filter: &api.PathFilter{VantagePoint: "vp0", Asn: 1}, PageSize: 1}
		for _, d := range must(s.ListDestinations(t.Context(), req)).GetDestinations() {
			want(t, "origin", d.GetAsn(), 1)
		}
	}
}

func TestNoEditFallsBetweenTheShardsDestinationsAndTheCatalogs(t *testing.T) {
	for _, vp := range []string{"", "vp0"} {
		for nth, reads := 1, 1; nth <= reads; nth++ {
			w := newWorld(t)
			swap := func(last int) {
				row := target.BareRow(dest(last + 1))
				row.Labels = map[string]string{"tier": "gold"}
				w.cat.Do(&catalog.Entry{Listing: &catalog.Listing{Add: []target.Row{row}, Remove: []target.Row{target.BareRow(dest(last))}}})
				for index := range w.states {
					w.do(index, shard.Entry{Edits: w.cat.Edits()})
				}
			}
			swap(2048)
			store := &betweenHolds{Still: w.still(), nth: nth, meddle: func() { swap(2049) }}
			req := &api.ListDestinationsRequest{Filter: &api.PathFilter{VantagePoint: vp, Prefix: "203.0.8.0/21"}}
			if rows := must(query.New(store).ListDestinations(t.Context(), req)).GetDestinations(); len(rows) != 1 || len(rows[0].GetLabels()) != 1 {
				t.Errorf("with an edit before read %d, %q has %v", nth, vp, rows)
			}
			reads = int(store.reads.Load())
		}
	}
}

// betweenHolds is a store in which something happens just before the nth read of the catalog, unless another read is under way.
type betweenHolds struct {
	query.Still
	nth    int
	reads  atomic.Int64
	held   sync.RWMutex
	meddle func()
}

func (b *betweenHolds) Shard(index int, read func(*shard.State) error) error {
	b.held.RLock()
	defer b.held.RUnlock()
	return b.Still.Shard(index, read)
}

func (b *betweenHolds) Catalog(read func(*catalog.State)) {
	if int(b.reads.Add(1)) == b.nth && b.held.TryLock() {
		b.meddle()
		b.held.Unlock()
	}
	b.held.RLock()
	defer b.held.RUnlock()
	b.Still.Catalog(read)
}

func TestNoPageOrCountIsTornAcrossShards(t *testing.T) {
	w, holds := newWorld(t), 0
	var mu sync.Mutex
	w.cat.Do(&catalog.Entry{Listing: &catalog.Listing{Add: []target.Row{target.BareRow(dest(2049))}}})
	w.do(0, shard.Entry{Edits: w.cat.Edits()})
	req := &api.ListPathsRequest{Filter: &api.PathFilter{Prefix: "203.0.8.0/21"}}
	s := query.New(catchingUp{w.still(), &mu, func(index int) {
		if holds++; holds > 50 {
			w.states[index].Do(&shard.Entry{Now: w.now, Edits: w.cat.Edits()}, w.rows[index])
		}
	}})
	first := must(s.CountPaths(t.Context(), req)).GetPaths()
	holds = 50
	want(t, "counted", first, must(s.CountPaths(t.Context(), req)).GetPaths())
}

// catchingUp is a store in which a shard may catch up just before it is held.
type catchingUp struct {
	query.Still
	mu      *sync.Mutex
	catchUp func(index int)
}

func (l catchingUp) Shard(index int, read func(*shard.State) error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.catchUp(index)
	return l.Still.Shard(index, read)
}

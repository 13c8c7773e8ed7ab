package query_test

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	shards = 3
	vps    = 5
	dests  = 400
	start  = route.Time(1_800_000_000_000)
)

var (
	gateway = addr("10.0.0.1")
	west    = addr("198.51.100.1")
	east    = addr("198.51.100.2")
	bypass  = addr("198.51.100.3")
	edge    = addr("198.51.100.9")
)

func addr(s string) route.Addr { return route.AddrOf(netip.MustParseAddr(s)) }

func vpName(i int) route.VP { return route.VP(fmt.Sprint("vp", i)) }

// dest puts the first 256 destinations in AS 1 and the rest in AS 2.
func dest(i int) route.Addr { return addr(fmt.Sprintf("203.0.%d.%d", i/256, i%256)) }

func via(core route.Addr, i int) route.Route {
	return route.Route{Hops: []route.Addr{gateway, core, edge, dest(i)}, Stop: route.Reached}
}

// failer is what rapid.T and testing.T share.
type failer interface {
	Helper()
	Fatalf(string, ...any)
}

// world is a cluster's state, in which even destinations are reached through west and odd ones through east.
type world struct {
	// clock guards now, which a page may still be reading ahead for after it has been served.
	clock  sync.Mutex
	t      failer
	now    route.Time
	cat    *catalog.State
	states []*shard.State
	rows   []*shard.MemRows
	seq    uint64
}

func newWorld(t failer) *world {
	w := &world{t: t, now: start, cat: catalog.New()}
	for range shards {
		s, rows := shard.NewInMemory()
		w.states, w.rows = append(w.states, s), append(w.rows, rows)
	}
	origins := &asn.Table{}
	origins.Add(netip.MustParsePrefix("203.0.0.0/24"), 1)
	origins.Add(netip.MustParsePrefix("203.0.1.0/24"), 2)
	w.cat.Do(&catalog.Entry{Origins: origins, Labels: []catalog.Labelled{{Dest: dest(4), Labels: map[string]string{"customer": "acme"}}}})
	for vp := range vps {
		e := shard.Entry{Heard: []shard.Heard{{VP: vpName(vp), At: start}}, Grants: []lease.Grant{{VP: vpName(vp), Epoch: 1}}}
		for i := range dests {
			trace := route.Trace{Route: via([]route.Addr{west, east}[i%2], i), At: start.Add(-time.Hour)}
			e.Records = append(e.Records, route.Record{VP: vpName(vp), Dest: dest(i), Trace: trace, OwnFlow: true})
		}
		w.do(vp, e)
	}
	return w
}

func (w *world) still() query.Still {
	return query.Still{Cat: w.cat, States: w.states, Clock: func() route.Time {
		w.clock.Lock()
		defer w.clock.Unlock()
		return w.now
	}}
}

// elsewhere holds no shard, so that every question is encoded and forwarded.
type elsewhere struct {
	query.Still
	other query.Store
}

func (elsewhere) ConfirmShard(context.Context, int) query.Wait {
	return query.Settled(0, query.ErrElsewhere)
}

func (elsewhere) Remote(int) string { return "another" }

func (e elsewhere) Forward(ctx context.Context, call *query.Call) (*query.Reply, error) {
	return query.New(e.other).Answer(ctx, call)
}

// both runs a test against a server that holds every shard, and one that holds none.
func both(t *testing.T, test func(*testing.T, *world, *query.Service)) {
	t.Run("held", func(t *testing.T) { w := newWorld(t); test(t, w, query.New(w.still())) })
	t.Run("forwarded", func(t *testing.T) { w := newWorld(t); test(t, w, query.New(elsewhere{w.still(), w.still()})) })
}

func (w *world) do(vp int, e shard.Entry) shard.Outcome {
	i := shard.Of(vpName(vp), shards)
	e.Now = w.now
	return w.states[i].Do(&e, w.rows[i])
}

func (w *world) advance(d time.Duration) {
	w.clock.Lock()
	defer w.clock.Unlock()
	w.now = w.now.Add(d)
}

func (w *world) pass(d time.Duration) {
	w.advance(d)
	w.cat.Do(&catalog.Entry{Now: w.now})
	for _, e := range w.cat.Events().All() {
		if e := *e; e.Status == event.Forming && w.now.Sub(e.Began) >= 2*time.Second {
			e.Status, e.Opened = event.Open, w.now
			w.put(e)
		}
	}
	for vp := range vps {
		w.do(vp, shard.Entry{Heard: []shard.Heard{{VP: vpName(vp), At: w.now}}})
	}
}

func (w *world) save(vp int, r probe.Result) shard.Outcome {
	w.seq++
	r.At = w.now
	return w.do(vp, shard.Entry{Saves: []shard.Save{{VP: vpName(vp), Batch: probe.Batch{Epoch: 1, Seq: w.seq, Results: []probe.Result{r}}}}})
}

// trace has a path measured on a route through core, and gives the change a fate.
func (w *world) trace(vp, i int, core route.Addr, kind shard.FateKind, id event.ID) {
	out := w.save(vp, probe.Result{Dest: dest(i), Trace: &route.Trace{Route: via(core, i), At: w.now}})
	w.do(vp, shard.Entry{Decisions: &shard.Decisions{Fates: []shard.Fate{{Change: out.Findings[0].Change.Key, Kind: kind, Event: id}}}})
}

// put logs a snapshot, as the pool would.
func (w *world) put(e event.Event) *event.Event {
	w.cat.Do(&catalog.Entry{Now: w.now, Events: []*event.Event{&e}})
	return w.cat.Events().Get(e.ID)
}

// sight starts an event, which is shown once some time has passed, or the next round of one that has been undone.
func (w *world) sight(old, next route.Route, of event.ID) *event.Event {
	if of == 0 {
		return w.put(event.Event{
			ID: w.cat.Events().LastID() + 1, Round: 1, FirstSeen: w.now, Began: w.now,
			Example: event.Sighting{VP: vpName(0), Dest: dest(0), At: w.now, Old: old, New: next},
			Leads:   []event.Lead{{Hop: old.Hops[1]}}, Suspects: []route.Addr{old.Hops[1], next.Hops[1]},
		})
	}
	e := *w.cat.Events().Get(of)
	if e.Status == event.Undone {
		e.Rounds = append(slices.Clip(e.Rounds), event.Round{Began: e.Began, Opened: e.Opened, Closed: e.Closed, Leads: e.Leads})
		e.Status, e.Round, e.Began, e.Opened, e.Closed = event.Open, e.Round+1, w.now, w.now, 0
	}
	return w.put(e)
}

func (w *world) undo(of *event.Event) {
	if e := *w.cat.Events().Get(of.ID); e.Status.Live() {
		e.Status, e.Closed = event.Undone, w.now
		w.put(e)
	}
}

func (w *world) update(vp int, u shard.EventUpdate) {
	w.do(vp, shard.Entry{Decisions: &shard.Decisions{Events: []shard.EventUpdate{u}}})
}

// move relies on every shard having numbered the destinations in the order of their import.
func (w *world) move(e *event.Event, vp int, to ledger.State, paths *roaring.Bitmap) {
	w.update(vp, shard.EventUpdate{ID: e.ID, Round: e.Round, Moves: []shard.Move{{VP: vpName(vp), To: to, Paths: paths}}})
}

// westFails opens an event that moves every path through west onto bypass. Only vp0's first path is traced.
func (w *world) westFails() *event.Event {
	w.pass(time.Second)
	e := w.sight(via(west, 0), via(bypass, 0), 0)
	w.trace(0, 0, bypass, shard.InEvent, e.ID)
	even := roaring.New()
	for i := 0; i < dests; i += 2 {
		even.AddInt(i)
	}
	way, _ := detour.Traced("", via(west, 0), via(bypass, 0), nil)
	for vp := range vps {
		w.move(e, vp, ledger.InferredChanged, even)
		w.update(vp, shard.EventUpdate{ID: e.ID, Round: 1, Detours: []detour.Detour{way}})
	}
	w.move(e, 0, ledger.Changed, roaring.BitmapOf(0))
	w.save(1, probe.Result{Dest: dest(2), TTL: 2, Hop: west})
	w.move(e, 1, ledger.Unchanged, roaring.BitmapOf(2))
	w.pass(2 * time.Second)
	return w.cat.Events().Get(e.ID)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// listAll reads every page.
func listAll(s *query.Service, req *api.ListPathsRequest) (paths []*api.Path) {
	for req := proto.CloneOf(req); ; {
		page := must(s.ListPaths(context.Background(), req))
		if paths, req.PageToken = append(paths, page.GetPaths()...), page.GetNextPageToken(); req.GetPageToken() == "" {
			return paths
		}
	}
}

func want[T comparable](t failer, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func hops(r *api.Route) string { return strings.Join(r.GetHops(), " ") }

func text(r route.Route) string { return strings.Join(wire.Addrs(r.Hops), " ") }

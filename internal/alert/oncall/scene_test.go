package oncall

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/watched"
)

// scene is a cluster with one event at most and perhaps an earlier one, and a clock that the test moves. A watcher looks at it each second.
type scene struct {
	*stage
	omitted []int
}

// stage is what a scene shares with those that omit some of its shards.
type stage struct {
	host.Host
	t       *testing.T
	catalog *catalog.State
	now     route.Time
	watcher *watcher
	event   *api.Event
	// paths have their routes in the event, and their present ones.
	paths  []*api.Path
	trails []route.Trail
	spells []cutoff.Path
	// earlier is found only by its id.
	earlier      *api.Event
	earlierPaths []*api.Path
	// So is first, which came before it.
	first      *api.Event
	firstPaths []*api.Path
	// Each vantage point has a shard to itself. Reading a silent one fails, unless it is omitted.
	silent []int
	mixed  bool
	// loose paths are in no event. backBetween says that the old routes of a later event were traced after the earlier.
	loose       []*api.Path
	backBetween bool
	origin      route.ASN
	// truth is set if the traces that are asked for are made.
	truth   map[*api.Path]*api.Route
	lapses  map[route.VP][]watched.Lapse
	probing []*api.VantagePoint
	// committing puts entries in an order, as a log does.
	committing sync.Mutex
}

var vantagePoints = []route.VP{"ams", "fra"}

func (*scene) ShardOf(vp route.VP) int { return slices.Index(vantagePoints, vp) }

func (s *scene) Silent(context.Context) []int { return s.silent }

func (s *scene) Probing(context.Context) (vps []*api.VantagePoint, _ error) {
	for _, vp := range s.probing {
		if !slices.Contains(s.omitted, int(vp.GetShard())) {
			vps = append(vps, proto.CloneOf(vp))
		}
	}
	return vps, nil
}

func (s *scene) Lapses(context.Context, *api.PathFilter, route.Time) (map[route.VP][]watched.Lapse, error) {
	return s.lapses, nil
}

func (s *scene) Without(shards []int) host.Host { return &scene{s.stage, shards} }

func newScene(t *testing.T, rules ...alert.Rule) *scene {
	s := &scene{stage: &stage{t: t, catalog: catalog.New(), now: 1_800_000_000_000}}
	d := New(s, func(read func(*catalog.State)) { read(s.catalog) }, slog.New(slog.DiscardHandler))
	d.setup.Store(&setup{Config: alert.Config{Rules: rules, Receivers: []alert.Receiver{{Name: "pager", Webhook: "x"}}}, replaced: make(chan struct{})})
	s.watcher = &watcher{Desk: d}
	s.run(time.Second)
	return s
}

func (s *scene) way(hops ...int) *api.Route { return hosttest.Way(s.now, hops...) }

// move puts so many paths of a vantage point in the event, which it opens if need be.
func (s *scene) move(vp string, paths int, from, to *api.Route) {
	if s.event == nil {
		s.event = &api.Event{Id: 1, Round: 1, Status: api.EventStatus_EVENT_STATUS_OPEN, BeganAt: wire.Stamp(s.now), OpenedAt: wire.Stamp(s.now)}
	}
	for range paths {
		s.paths = append(s.paths, &api.Path{
			VantagePoint: vp, Destination: fmt.Sprint("203.0.113.", len(s.paths)), OldRoute: from, NewRoute: to, Route: to, Current: new(true),
		})
	}
}

func (s *scene) end(status api.EventStatus) {
	s.event.Status, s.event.ClosedAt = status, wire.Stamp(s.now)
}

// mend has some paths traced on their old routes.
func (s *scene) mend(paths []*api.Path) {
	for _, p := range paths {
		p.Route, p.Current = proto.CloneOf(p.GetOldRoute()), new(true)
		p.Route.MeasuredAt = wire.Stamp(s.now)
	}
}

func (s *scene) run(d time.Duration) {
	s.t.Helper()
	for end := s.now.Add(d); s.now < end; {
		if s.now = s.now.Add(time.Second); s.truth != nil {
			s.serve()
		}
		if err := s.watcher.step(s.t.Context()); err != nil {
			s.t.Fatal(err)
		}
	}
}

// skip stands for a long run of looks at which nothing happens.
func (s *scene) skip(d time.Duration) {
	s.now = s.now.Add(d)
	s.watcher.looked = s.now
}

func (s *scene) state() *alert.State {
	state, _, err := s.watcher.ReadAlerts(s.t.Context())
	if err != nil {
		s.t.Fatal(err)
	}
	return state
}

// expect checks the kinds of the notices so far.
func (s *scene) expect(kinds string) []*api.Notice {
	s.t.Helper()
	var got []string
	notices := s.state().Waiting("pager")
	for _, n := range notices {
		got = append(got, api.Name(n.GetKind()))
	}
	if strings.Join(got, " ") != kinds {
		s.t.Fatalf("the webhook is told %q, want %q", got, kinds)
	}
	return notices
}

func (s *scene) ReadCatalog(_ context.Context, read func(*catalog.State)) (route.Time, error) {
	read(s.catalog)
	return s.now, nil
}

func (s *scene) Commit(_ context.Context, e *catalog.Entry) (*catalog.Outcome, error) {
	s.committing.Lock()
	defer s.committing.Unlock()
	return new(s.catalog.Do(e)), nil
}

func (s *scene) byID(id uint64) (*api.Event, []*api.Path) {
	if s.earlier != nil && id == s.earlier.GetId() {
		return s.earlier, s.earlierPaths
	} else if s.first != nil && id == s.first.GetId() {
		return s.first, s.firstPaths
	}
	return s.event, s.paths
}

func (s *scene) chosen(id uint64, f *api.PathFilter) (paths []*api.Path, err error) {
	_, all := s.byID(id)
	for index, vp := range vantagePoints {
		if slices.Contains(s.omitted, index) || f.GetVantagePoint() != "" && f.GetVantagePoint() != string(vp) {
			continue
		} else if slices.Contains(s.silent, index) {
			return nil, host.Refuse(connect.CodeUnavailable, "shard %d has no quorum", index)
		}
		for _, p := range all {
			if p.GetVantagePoint() == string(vp) {
				paths = append(paths, proto.CloneOf(p))
			}
		}
	}
	return paths, nil
}

func (s *scene) GetEvent(_ context.Context, req *api.GetEventRequest) (*api.GetEventResponse, error) {
	e, _ := s.byID(req.GetId())
	paths, err := s.chosen(req.GetId(), req.GetFilter())
	res := &api.GetEventResponse{AsOf: wire.Stamp(s.now), Event: proto.CloneOf(e), Weight: float64(len(paths))}
	for _, p := range paths {
		if !slices.ContainsFunc(res.TopVantagePoints, func(vp *api.Share) bool { return vp.GetName() == p.GetVantagePoint() }) {
			res.TopVantagePoints = append(res.TopVantagePoints, &api.Share{Name: p.GetVantagePoint()})
		}
	}
	res.Event.Tally = &api.Tally{Reported: uint32(len(paths)), VantagePoints: uint32(len(res.TopVantagePoints))}
	return res, err
}

func (s *scene) ListEvents(ctx context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	if s.event == nil || s.event.GetClosedAt() != nil && wire.Time(s.event.GetClosedAt()) < wire.Time(req.GetSince()) {
		return &api.ListEventsResponse{}, nil
	}
	res, err := s.GetEvent(ctx, &api.GetEventRequest{Filter: req.GetFilter()})
	return &api.ListEventsResponse{Events: []*api.Event{res.GetEvent()}}, err
}

func (s *scene) ListPaths(_ context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	paths, err := s.chosen(req.GetEventId(), req.GetFilter())
	return &api.ListPathsResponse{Paths: paths}, err
}

func (s *scene) CountPaths(_ context.Context, req *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	paths, err := s.chosen(req.GetEventId(), req.GetFilter())
	return &api.CountPathsResponse{Paths: uint32(len(paths))}, err
}

func (*scene) GetHistory(context.Context, *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	return &api.GetHistoryResponse{}, nil
}

func (s *scene) Trails(context.Context, map[route.VP][]route.Addr, route.Time, route.Time) ([]route.Trail, error) {
	return s.trails, nil
}

func (s *scene) ListCutShort(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	res, err := s.ListPaths(ctx, req)
	res.Paths = slices.DeleteFunc(res.Paths, func(p *api.Path) bool { return !wire.Broken(p.GetNewRoute()) || p.GetNewRoute().GetPredicted() })
	return res, err
}

func (s *scene) Mixed() bool { return s.mixed }

// CutOff goes by each path's old, new and present routes, and its trail.
func (s *scene) CutOff(_ context.Context, f *api.PathFilter, _ uint32) (set cutoff.Set, _ error) {
	type history struct {
		traces []cutoff.Trace
		events []*api.Event
	}
	all, order := map[digest.Name]*history{}, []digest.Name{}
	add := func(h *history, r *api.Route) {
		if r != nil && !r.GetPredicted() {
			h.traces = append(h.traces, cutoff.Trace{Route: host.HopsOf(r), At: wire.Time(r.GetMeasuredAt())})
		}
	}
	for i, paths := range [][]*api.Path{s.firstPaths, s.earlierPaths, s.paths, s.loose} {
		e := []*api.Event{s.first, s.earlier, s.event, nil}[i]
		for _, p := range paths {
			dest, _ := route.ParseAddr(p.GetDestination())
			name := digest.Name{VP: route.VP(p.GetVantagePoint()), Dest: dest}
			if slices.Contains(s.omitted, s.ShardOf(name.VP)) || cmp.Or(f.GetVantagePoint(), p.GetVantagePoint()) != p.GetVantagePoint() {
				continue
			}
			h := all[name]
			if h == nil {
				h, order = &history{}, append(order, name)
				add(h, p.GetOldRoute())
			} else if p.GetOldRoute().GetStop() == api.Stop_STOP_REACHED && wire.Time(p.GetOldRoute().GetMeasuredAt()) > h.traces[0].At && s.backBetween {
				add(h, p.GetOldRoute())
			}
			add(h, p.GetNewRoute())
			if add(h, p.GetRoute()); p.GetRoute() == p.GetOldRoute() {
				h.traces = h.traces[:1]
			}
			h.events, all[name] = append(h.events, e), h
		}
	}
	for _, t := range s.trails {
		if h := all[digest.Name{VP: t.VP, Dest: t.Dest}]; h != nil && len(t.Removals) > 0 {
			h.traces = nil
		} else if h != nil {
			for _, stay := range t.Stays {
				for _, at := range stay.Times {
					h.traces = append(h.traces, cutoff.Trace{Route: stay.Route, At: at})
				}
			}
		}
	}
	for _, name := range order {
		h := all[name]
		slices.SortStableFunc(h.traces, func(a, b cutoff.Trace) int { return cmp.Compare(a.At, b.At) })
		spells := cutoff.Spells(h.traces)
		if len(spells) == 0 || s.catalog.Rules().Excludes(name.Dest) || spells[len(spells)-1].To != 0 {
			continue
		}
		p := cutoff.Path{VP: name.VP, Dest: name.Dest, Origin: cmp.Or(s.origin, s.catalog.Origins().Of(name.Dest)), Spell: spells[len(spells)-1], Paths: 1, Weight: 1}
		for _, e := range h.events {
			if e != nil && (e.GetClosedAt() == nil || p.From < wire.Time(e.GetClosedAt()) || p.Through <= wire.Time(e.GetBeganAt())) {
				p.Event, p.Earlier = e.GetId(), cmp.Or(p.Earlier, p.Event)
			}
		}
		set.Paths = append(set.Paths, p)
	}
	return set, nil
}

func (s *scene) edit(change func(*alert.State)) {
	if _, err := s.watcher.ChangeAlerts(s.t.Context(), func(_ route.Time, state *alert.State) error {
		change(state)
		return nil
	}); err != nil {
		s.t.Fatal(err)
	}
}

// summoned takes up to so many of the paths that wait for a trace.
func (s *scene) summoned(most int) (paths []*api.Path) {
	for len(paths) < most {
		dests, _ := s.watcher.Summons.Next("ams", most-len(paths))
		if len(dests) == 0 {
			break
		}
		all := slices.Concat(s.paths, s.loose)
		for _, dest := range dests {
			paths = append(paths, all[slices.IndexFunc(all, func(p *api.Path) bool { return p.GetDestination() == dest })])
		}
	}
	return paths
}

// serve traces a few of those on their true routes, or else on those that they have.
func (s *scene) serve() {
	for _, p := range s.summoned(4) {
		p.Route, p.Current = proto.CloneOf(cmp.Or(s.truth[p], p.GetRoute())), new(true)
		p.Route.MeasuredAt = wire.Stamp(s.now)
	}
}

func (s *scene) Spells(context.Context, *api.PathFilter, route.Time, route.Time) ([]cutoff.Path, error) {
	return s.spells, nil
}

// seats leaves cores for the tests that go by the real clock.
var seats = make(chan struct{}, (runtime.GOMAXPROCS(0)+3)/4)

// sideBySide is t.Parallel for a test that only computes.
func sideBySide(t *testing.T) {
	t.Parallel()
	seats <- struct{}{}
	t.Cleanup(func() { <-seats })
}

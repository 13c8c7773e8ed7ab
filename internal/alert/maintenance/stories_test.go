package maintenance

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/host/hosttest"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/alert/recovery"
	"changewatch.dev/changewatch/internal/alert/summons"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/watched"
)

// The work of every story is on hop 3.
var usualWay, detourWay, refusedWay, otherWay = []int{2, 3, 4, 99}, []int{2, 5, 4, 99}, []int{2, 3}, []int{6, 7, 99}

// lifeOfPath has a path's routes before the work, in its event, and as stored now.
type lifeOfPath struct {
	dest            string
	old, moved, now *api.Route
	imported        bool
	// atStart is set if it was not on its old route as the window began.
	atStart *api.Route
	// atEnd is its route as the window ended, and returned the one by which it came back from the event, if a story needs those.
	atEnd, returned *api.Route
}

// story is a cluster with one vantage point, one window and at most one event.
type story struct {
	*hosttest.Lone
	*testing.T
	keeper *Keeper
	paths  []*lifeOfPath
	event  *api.Event
	lostAt route.Time
}

func (s *story) check(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (*story) ShardOf(route.VP) int { return 0 }

func (*story) Probing(context.Context) ([]*api.VantagePoint, error) {
	return []*api.VantagePoint{{Name: "ams"}}, nil
}

func (*story) Lapses(context.Context, *api.PathFilter, route.Time) (map[route.VP][]watched.Lapse, error) {
	return nil, nil
}

func (s *story) GetHistory(_ context.Context, req *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	res := &api.GetHistoryResponse{}
	for _, p := range s.paths {
		if p.returned != nil && p.dest == req.GetDestination() {
			res.Changes = append(res.Changes, &api.Change{EventId: 1, Previous: p.moved, Route: p.returned})
		}
	}
	return res, nil
}

func (s *story) ListEvents(context.Context, *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	if s.event == nil || s.lostAt != 0 {
		return &api.ListEventsResponse{}, nil
	}
	return &api.ListEventsResponse{Events: []*api.Event{s.event}}, nil
}

func (s *story) GetEvent(context.Context, *api.GetEventRequest) (*api.GetEventResponse, error) {
	if s.event == nil {
		return nil, host.Refuse(connect.CodeNotFound, "there is no such event")
	}
	return &api.GetEventResponse{Event: s.event, TopVantagePoints: []*api.Share{{Name: "ams"}}}, nil
}

func (s *story) ListPaths(_ context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	res, only := &api.ListPathsResponse{}, map[string]bool{}
	for _, key := range req.GetOnly() {
		only[key.GetDestination()] = true
	}
	from, _ := wire.ParsePlace(req.GetPageToken())
	for _, p := range s.paths {
		out := &api.Path{VantagePoint: "ams", Destination: p.dest, Route: p.now, Current: new(true), Imported: p.imported}
		if req.GetEventId() != 0 {
			out = &api.Path{VantagePoint: "ams", Destination: p.dest, OldRoute: p.old, NewRoute: p.moved}
		} else if p.atEnd != nil && wire.Time(req.GetAt()) >= wire.TracedAt(p.atEnd) {
			out.Route = p.atEnd
		} else if req.GetAt() != nil {
			out.Route = cmp.Or(p.atStart, p.old)
		}
		switch {
		case req.GetEventId() == 0 && req.GetThrough() != "" && !slices.Contains(out.GetRoute().GetHops(), "192.0.2.3"):
		case len(only) > 0 && !only[p.dest], req.GetEventId() != 0 && p.moved == nil, req.GetPageToken() != "" && p.dest < from.Dest.String():
		case len(res.Paths) == int(cmp.Or(req.GetPageSize(), 1000)):
			res.NextPageToken = wire.PlaceOf(out).Token()
			return res, nil
		default:
			res.Paths = append(res.Paths, proto.CloneOf(out))
		}
	}
	return res, nil
}

// Among is asked only about a prefix that no path crosses.
func (s *story) Among(*watched.Own, *border.Region) host.Paths { return &story{} }

func (s *story) CountPaths(ctx context.Context, req *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	res, err := s.ListPaths(ctx, req)
	return &api.CountPathsResponse{Paths: uint32(len(res.GetPaths()))}, err
}

func (s *story) CutOff(context.Context, *api.PathFilter, uint32) (cutoff.Set, error) {
	set := cutoff.Set{LostAt: s.lostAt}
	for _, p := range s.paths {
		if at := wire.Time(p.now.GetMeasuredAt()); wire.Broken(p.now) && s.lostAt == 0 {
			dest, _ := route.ParseAddr(p.dest)
			set.Paths = append(set.Paths, cutoff.Path{VP: "ams", Dest: dest, Paths: 1, Spell: cutoff.Spell{From: at, Traced: at}})
		}
	}
	return set, nil
}

func (s *story) pass(d time.Duration) { s.Now = s.Now.Add(d) }

func (s *story) way(hops []int) *api.Route { return hosttest.Way(s.Now, hops...) }

func (s *story) look(sights ...*alert.Sight) {
	s.pass(time.Minute)
	_, err := s.keeper.ChangeAlerts(s.Context(), func(now route.Time, state *alert.State) error {
		state.Advance(alert.Config{}, &alert.Look{At: now, Events: sights})
		return nil
	})
	s.check(err)
}

func newStory(t *testing.T, paths int, hops ...string) *story {
	hops = append(hops, "192.0.2.3")
	s := &story{T: t, Lone: &hosttest.Lone{Catalog: catalog.New(), Now: 1_800_000_000_000}}
	client := &host.Client{Host: s, Peek: func(read func(*catalog.State)) { read(s.Catalog) }, Log: slog.New(slog.DiscardHandler)}
	s.keeper = &Keeper{Book: &inventory.Book{Client: client}, Summons: &summons.Lists{}, Config: func() alert.Config { return alert.Config{} }}
	for i := range paths {
		s.paths = append(s.paths, &lifeOfPath{dest: fmt.Sprintf("198.18.%d.%d", 100+i/100, 100+i%100), old: s.way(usualWay), now: s.way(usualWay)})
	}
	s.pass(time.Minute)
	_, err := s.keeper.SetWindow(t.Context(), &api.SetWindowRequest{Window: &api.Window{Name: "work", Hops: hops}, Length: durationpb.New(time.Hour)})
	s.check(err)
	s.pass(time.Minute)
	return s
}

// move makes an event of some paths, which is found to be at a hop.
func (s *story) move(paths []*lifeOfPath, to []int, at string, hidden bool) {
	s.event = &api.Event{Id: 1, Round: 1, Status: api.EventStatus_EVENT_STATUS_OPEN, BeganAt: wire.Stamp(s.Now), FromIgp: &hidden, Tally: &api.Tally{Reported: uint32(len(paths))}}
	for _, p := range paths {
		p.moved = hosttest.Way(0, to...)
		p.moved.Predicted = true
	}
	hop, _ := route.ParseAddr(at)
	s.look(&alert.Sight{Event: s.event, Site: alert.Site{Places: []alert.Place{{Addr: hop}}}})
}

func (s *story) undo() {
	s.event.Status, s.event.ClosedAt = api.EventStatus_EVENT_STATUS_UNDONE, wire.Stamp(s.Now)
	s.look(&alert.Sight{Event: s.event}) // as when only an outage's alert has it in sight
}

func (s *story) end() *api.Aftermath {
	_, err := s.keeper.EndWindow(s.Context(), &api.EndWindowRequest{Name: "work"})
	s.check(err)
	s.look()
	s.check(s.keeper.Step(s.Context()))
	state, _, err := s.keeper.ReadAlerts(s.Context())
	if s.check(err); state.Windows[0].Plan.Is.GetAftermath() == nil {
		s.Fatal("the window was not counted")
	}
	return state.Windows[0].Plan.Is.GetAftermath()
}

func (s *story) list(req *api.ListUnreturnedRequest, size uint32) (dests []string) {
	for req.PageSize, req.PageToken = size, ""; ; {
		page, err := s.keeper.ListUnreturned(s.Context(), req)
		s.check(err)
		for _, p := range page.GetPaths() {
			dests = append(dests, p.GetDestination())
		}
		if req.PageToken = page.GetNextPageToken(); req.GetPageToken() == "" {
			return dests
		}
	}
}

// outcome is what a story has let be known. away were seen not to be back, and unproven counts the others that no trace shows to be.
type outcome struct {
	away     []string
	unproven int
	why      string
}

func (s *story) play(r *rand.Rand) (o outcome) {
	moved, others := s.paths[:len(s.paths)-10], s.paths[len(s.paths)-10:]
	kind, undone := r.IntN(5), r.IntN(3) > 0
	to, hidden := [][]int{detourWay, refusedWay}[r.IntN(2)], kind == 1
	switch kind {
	case 0:
		moved = nil
	case 1:
		s.move(moved, usualWay, "192.0.2.3", true)
	case 2: // it seems to reach further than the work
		s.move(moved, to, "192.0.2.2", false)
	default:
		s.move(moved, to, "192.0.2.3", false)
	}
	if moved != nil && undone {
		s.undo()
	}
	traced, stuck := []float64{0.1, 0.5, 1, 1}[r.IntN(4)], []float64{0, 0, 0.2}[r.IntN(3)]
	for _, p := range moved {
		switch {
		case hidden && !undone:
			p.now, o.away, o.why = s.way(usualWay), append(o.away, p.dest), inTunnel
		case hidden:
			o.unproven++
		case r.Float64() >= traced:
			if o.unproven++; r.IntN(4) == 0 {
				p.now, p.imported = s.way(usualWay), true
			}
		case !undone || r.Float64() < stuck:
			p.now, o.away = s.way(to), append(o.away, p.dest)
		default:
			p.now = s.way(usualWay)
		}
	}
	for _, p := range others[:r.IntN(2)*3] { // too few for an event
		p.now, o.away = s.way(refusedWay), append(o.away, p.dest)
	}
	for _, p := range others[3:][:len(s.paths)%3] { // as are these
		p.now, o.away = s.way(detourWay), append(o.away, p.dest)
	}
	for _, p := range others[5:] { // and these never crossed the work
		p.old, p.now = hosttest.Way(1, otherWay...), s.way(otherWay[:1])
	}
	switch fault := r.IntN(6); {
	case fault == 0:
		s.lostAt, o = s.Now, outcome{unproven: len(s.paths), why: lostShard}
	case fault == 1 && kind > 2 && undone:
		s.Catalog.Do(&catalog.Entry{Prune: s.Now})
		s.event, o = nil, outcome{unproven: len(moved), why: expired}
	}
	return o
}

func TestNoStoryEndsInAnAllClearWithoutProof(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := rand.New(rand.NewPCG(seed, 66))
			s := newStory(t, 20+r.IntN(150), [][]string{nil, {"198.51.100.0/24"}}[seed%2]...) // no listing can go through so large a prefix
			want := s.play(r)
			got := s.end()
			open := len(want.away) + want.unproven
			if n := int(got.GetPaths() + got.GetPresumed()); n != open || int(got.GetPaths()) < len(want.away) {
				t.Errorf("%d paths are away and %d unproven, and the count is %v", len(want.away), want.unproven, got)
			}
			if want.why != "" && (!strings.Contains(got.GetDoubt(), want.why) || got.GetPresumed() > 0) {
				t.Errorf("it should be in doubt as %q, and is %v", want.why, got)
			}
			listed := s.list(&api.ListUnreturnedRequest{Window: "work"}, 1+r.Uint32N(200))
			if want.why != expired && len(listed) != int(got.GetPaths()) || slices.ContainsFunc(want.away, func(dest string) bool { return !slices.Contains(listed, dest) }) {
				t.Errorf("it counts %d and lists %v, where %v are away", got.GetPaths(), listed, want.away)
			}
		})
	}
}

// halfTraced has an undone event of 600 paths. Of the first 200, one in ten is still away. The rest have had no trace.
func halfTraced(t *testing.T) *story {
	s := newStory(t, 600)
	s.move(s.paths, detourWay, "192.0.2.3", false)
	s.undo()
	for i, p := range s.paths[:200] {
		if p.now = s.way(usualWay); i%10 == 0 {
			p.now = s.way(detourWay)
		}
	}
	return s
}

func (s *story) recovery() *api.Recovery {
	page, err := s.ListPaths(s.Context(), &api.ListPathsRequest{EventId: 1})
	s.check(err)
	r, err := recovery.Estimate(s.Context(), s.keeper.Client, s.event, nil, page.GetPaths())
	s.check(err)
	return r
}

func TestWhatIsNotBackDoesNotDependOnThePagesSize(t *testing.T) {
	s := halfTraced(t)
	whole := s.list(&api.ListUnreturnedRequest{EventId: 1}, 0)
	if r := s.recovery(); int(r.GetAway()+r.GetUnsure()) != len(whole) || len(whole) < 40 || len(whole) > 80 {
		t.Errorf("%d are listed, and the summary is %v", len(whole), r)
	}
	for _, size := range []uint32{7, 50, 300, 2000} {
		if got := s.list(&api.ListUnreturnedRequest{EventId: 1}, size); !slices.Equal(got, whole) {
			t.Errorf("pages of %d list %d paths, and not the same %d", size, len(got), len(whole))
		}
	}
}

func TestARecoveryTellsThePresumedFromTheTraced(t *testing.T) {
	if r := halfTraced(t).recovery(); r.GetBack()-r.GetPresumed() != 180 || r.GetMostAway() < 0.1 || r.GetMostAway() > 0.25 {
		t.Errorf("180 of 200 were traced back, and it is %v", r)
	}
}

func TestALostRouteIsNotTheWorkOfALinkThatStillPassesPaths(t *testing.T) {
	home := []int{1, 2, 3, 4, 99}
	for name, c := range map[string]struct {
		own        string
		end        []int
		lost, want int
	}{
		"it is inside our network":      {"192.0.2.0/29", []int{1}, 3, 0},
		"it passes none":                {"192.0.2.0/29", []int{1}, 20, 20},
		"the router before it refuses":  {"192.0.2.0/29", []int{1, 2}, 3, 3},
		"it leads to our border router": {"192.0.2.0/30", []int{1}, 3, 3},
		"it is another network's":       {"192.0.2.0/31", []int{1}, 3, 3},
	} {
		s, origins := newStory(t, 20), &asn.Table{}
		origins.Add(netip.MustParsePrefix("192.0.2.0/24"), 2)
		origins.Add(netip.MustParsePrefix(c.own), 1)
		s.Catalog.Do(&catalog.Entry{Origins: origins})
		_, err := s.keeper.SetNetworks(t.Context(), &api.SetNetworksRequest{Networks: []*api.Network{{Asn: 1, Relation: api.Relation_RELATION_OWN}}})
		s.check(err)
		for i, p := range s.paths {
			if p.old, p.now = hosttest.Way(1, home...), hosttest.Way(1, home...); i < c.lost {
				p.now = s.way(c.end)
			}
		}
		if got := s.end(); int(got.GetPaths()) != c.want {
			t.Errorf("if %s, the count is %v", name, got)
		}
	}
}

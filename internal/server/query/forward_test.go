package query_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

const manyShards, servers = 24, 3

// member is one of several servers, each with its own shards.
type member struct {
	query.Still
	number int
	calls  *atomic.Int64
	// misled makes it believe that one server has all the shards that it lacks.
	misled bool
}

func (m member) ConfirmShard(ctx context.Context, index int) query.Wait {
	if index%servers != m.number {
		return query.Settled(0, query.ErrElsewhere)
	}
	return m.Still.ConfirmShard(ctx, index)
}

func (m member) Remote(index int) string {
	switch {
	case index%servers == m.number:
		return ""
	case m.misled:
		return "one"
	}
	return fmt.Sprint(index % servers)
}

func (m member) Forward(ctx context.Context, call *query.Call) (*query.Reply, error) {
	m.calls.Add(1)
	m.number = call.Parts[0].Shard % servers
	return query.New(m).Answer(ctx, call)
}

// uneven has no path through west in its first shards, then a few in most and many in some, and one through east in its last.
func uneven() query.Still {
	still := query.Still{Cat: catalog.New(), Clock: func() route.Time { return start }}
	for index := range manyShards {
		state, rows := shard.NewInMemory()
		e := shard.Entry{Now: start}
		for i := range []int{0, 0, 2, 0, 7, 1, 300, 3}[index%8] + 1 {
			core := west
			if i == 0 && index == manyShards-1 {
				core = east
			} else if i == 0 {
				core = bypass
			}
			e.Records = append(e.Records, route.Record{VP: vpName(index), Dest: dest(i), Trace: route.Trace{Route: via(core, i), At: start.Add(-time.Hour)}})
		}
		state.Do(&e, rows)
		still.States = append(still.States, state)
	}
	return still
}

func TestPagesAreTheSameWhereverTheShardsAre(t *testing.T) {
	still := uneven()
	for _, misled := range []bool{false, true} {
		whole, spread := query.New(still), query.New(member{Still: still, calls: new(atomic.Int64), misled: misled})
		for _, size := range []uint32{1, 5, 9, 100, 310, 2000} {
			req, listed := &api.ListPathsRequest{Through: west.String(), Routes: true, PageSize: size}, 0
			for more := true; more; more = req.PageToken != "" {
				want, got := must(whole.ListPaths(t.Context(), req)), must(spread.ListPaths(t.Context(), req))
				if !proto.Equal(got, want) {
					t.Fatalf("pages of %d, after %d paths:\n%v\nwant\n%v", size, listed, got, want)
				}
				req.PageToken, listed = got.GetNextPageToken(), listed+len(got.GetPaths())
			}
			if counted := must(spread.CountPaths(t.Context(), req)).GetPaths(); listed != 939 || counted != 939 {
				t.Errorf("listed %d and counted %d of 939 paths", listed, counted)
			}
		}
	}
}

func TestAQuestionToEveryShardTakesOneCallToEachServer(t *testing.T) {
	m := member{Still: uneven(), calls: new(atomic.Int64)}
	s, req := query.New(m), &api.ListPathsRequest{Through: east.String()}
	if n := must(s.CountPaths(t.Context(), req)).GetPaths(); n != 1 || m.calls.Swap(0) != servers-1 {
		t.Errorf("counted %d paths, and not in %d calls", n, servers-1)
	}
	if n := len(must(s.ListPaths(t.Context(), req)).GetPaths()); n != 1 || m.calls.Load() != servers-1 {
		t.Errorf("listed %d paths in %d calls", n, m.calls.Load())
	}
}

// counting counts the holds of shards.
type counting struct {
	query.Still
	holds *atomic.Int64
}

func (s counting) Shard(index int, read func(*shard.State) error) error {
	s.holds.Add(1)
	return s.Still.Shard(index, read)
}

func TestAPageOfEventsHoldsEachShardOnce(t *testing.T) {
	w, holds := newWorld(t), new(atomic.Int64)
	w.westFails()
	w.pass(time.Minute)
	w.sight(via(east, 1), via(addr("198.51.100.4"), 1), 0)
	w.pass(2 * time.Second)
	page := must(query.New(counting{w.still(), holds}).ListEvents(t.Context(), &api.ListEventsRequest{}))
	want(t, "events", len(page.GetEvents()), 2)
	want(t, "holds", holds.Load(), shards)
}

// tripled is one of twelve servers. Each three hold the same shards, and lead them in turn.
type tripled struct {
	query.Still
	number int
	calls  *[12]atomic.Int64
}

func (m tripled) HeldBy(server string, index int) bool {
	return must(strconv.Atoi(server))/3 == index%12/3
}

func (m tripled) Remote(index int) string {
	if m.HeldBy(strconv.Itoa(m.number), index) {
		return ""
	}
	return strconv.Itoa(index % 12)
}

func (m tripled) ConfirmShard(ctx context.Context, index int) query.Wait {
	if m.Remote(index) != "" {
		return query.Settled(0, query.ErrElsewhere)
	}
	return m.Still.ConfirmShard(ctx, index)
}

func (m tripled) Forward(ctx context.Context, call *query.Call) (*query.Reply, error) {
	m.number = call.Parts[0].Shard % 12
	m.calls[m.number].Add(1)
	return query.New(m).Answer(ctx, call)
}

func TestServersThatHoldTheSameShardsShareOneCallInTurn(t *testing.T) {
	m := tripled{Still: uneven(), calls: new([12]atomic.Int64)}
	const counts = 150
	for moment := range route.Time(counts) {
		m.Clock = func() route.Time { return start + moment }
		want(t, "paths", int(must(query.New(m).CountPaths(t.Context(), &api.ListPathsRequest{Through: west.String()})).GetPaths()), 939)
	}
	for first := 3; first < 12; first += 3 {
		if a, b, c := m.calls[first].Load(), m.calls[first+1].Load(), m.calls[first+2].Load(); a+b+c != counts || min(a, b, c) < counts/5 {
			t.Errorf("for %d counts, three servers had %d, %d and %d calls", counts, a, b, c)
		}
	}
}

// counted counts the shards that it confirms, and the bytes of the questions that it passes on.
type counted struct {
	member
	mixed            bool
	confirmed, bytes *atomic.Int64
}

func (c counted) Mixed() bool { return c.mixed }

func (c counted) Forward(ctx context.Context, call *query.Call) (*query.Reply, error) {
	for _, part := range call.Parts {
		if c.bytes.Add(int64(len(part.Body))); c.mixed && len(part.Body) == 0 {
			return nil, errors.New("release 0.5.0 needs a question for each shard")
		}
	}
	c.confirmed.Add(int64(len(call.Parts)))
	return c.member.Forward(ctx, call)
}

func TestAQuestionIsSentOnceUnlessAServerMayBeOld(t *testing.T) {
	var sent [2]int64
	for i, mixed := range []bool{false, true} {
		c := counted{member{Still: uneven(), calls: new(atomic.Int64)}, mixed, new(atomic.Int64), new(atomic.Int64)}
		want(t, "paths", must(query.New(c).CountPaths(t.Context(), &api.ListPathsRequest{Through: west.String()})).GetPaths(), 939)
		sent[i] = c.bytes.Load()
	}
	want(t, "bytes to old servers", sent[1], sent[0]*manyShards/servers)
}

func TestAFirstPageThatIsAskedForAgainTakesOneCallToEachServer(t *testing.T) {
	c := counted{member{Still: uneven(), calls: new(atomic.Int64)}, false, new(atomic.Int64), new(atomic.Int64)}
	s, req := query.New(c), &api.ListPathsRequest{Through: west.String(), PageSize: 20}
	first := must(s.ListPaths(t.Context(), req))
	c.calls.Store(0)
	c.confirmed.Store(0)
	if again := must(s.ListPaths(t.Context(), req)); !proto.Equal(again, first) || c.calls.Load() != servers-1 || c.confirmed.Load() != 4 {
		t.Errorf("%d calls to %d shards gave\n%v\nwant\n%v", c.calls.Load(), c.confirmed.Load(), again, first)
	}
}

// The plain way to make a page is to list each vantage point by itself.
func TestPagesAreRightWhileTheirPathsComeAndGo(t *testing.T) {
	rng, still := rand.New(rand.NewPCG(1, 2)), query.Still{Cat: catalog.New(), Clock: func() route.Time { return start }}
	var rows []*shard.MemRows
	for range manyShards {
		state, mem := shard.NewInMemory()
		still.States, rows = append(still.States, state), append(rows, mem)
	}
	s, crossing := query.New(member{Still: still, calls: new(atomic.Int64)}), [manyShards][2]int{}
	for step := range 300 {
		index, vp, e := rng.IntN(manyShards), rng.IntN(2), shard.Entry{Now: start}
		crossing[index][vp] = []int{0, 0, 0, 1, 3, 10, 280}[rng.IntN(7)]
		for i := range 2 * 280 {
			core := east
			if i%280 < crossing[index][i/280] {
				core = west
			}
			trace := route.Trace{Route: via(core, i%280), At: start.Add(-time.Hour) + route.Time(step)}
			e.Records = append(e.Records, route.Record{VP: vpName(2*index + i/280), Dest: dest(i % 280), Trace: trace, OwnFlow: true})
		}
		still.States[index].Do(&e, rows[index])
		var all []string
		for i := range 2 * manyShards {
			for d := range crossing[i/2][i%2] {
				all = append(all, fmt.Sprint(vpName(i), dest(d)))
			}
		}
		for _, size := range []int{4, 25, 300} {
			req, listed := &api.ListPathsRequest{Through: west.String(), PageSize: uint32(size)}, 0
			for page := 0; page < 2 && (page == 0 || req.PageToken != ""); page++ {
				res := must(s.ListPaths(t.Context(), req))
				var got []string
				for _, p := range res.GetPaths() {
					got = append(got, p.GetVantagePoint()+p.GetDestination())
				}
				want(t, fmt.Sprint("step ", step, ", size ", size), strings.ReplaceAll(fmt.Sprint(got), " ", ""), strings.ReplaceAll(fmt.Sprint(all[listed:min(listed+size, len(all))]), " ", ""))
				if req.PageToken, listed = res.GetNextPageToken(), listed+len(got); req.PageToken == "" {
					want(t, "paths before the end", listed, len(all))
				}
			}
		}
	}
}

func TestFirstPagesGoToEveryHolderOfTheFirstShardThatAnswers(t *testing.T) {
	m := tripled{Still: uneven(), number: 5, calls: new([12]atomic.Int64)}
	const pages = 150
	for moment := range route.Time(pages) {
		m.Clock = func() route.Time { return start + moment }
		page := must(query.New(addressed{m, "2"}).ListPaths(t.Context(), &api.ListPathsRequest{Through: bypass.String(), PageSize: 1}))
		want(t, "paths", len(page.GetPaths()), 1)
	}
	if a, b := m.calls[0].Load(), m.calls[1].Load(); a+b != pages || b < pages/5 {
		t.Errorf("for %d pages, two servers had %d and %d calls", pages, a, b)
	}
}

// addressed sends a call to the server that it names, of which one is down.
type addressed struct {
	tripled
	down string
}

func (m addressed) Forward(ctx context.Context, call *query.Call) (*query.Reply, error) {
	switch call.To {
	case "":
		return m.tripled.Forward(ctx, call)
	case m.down:
		return nil, errors.New("connection refused")
	}
	m.number = must(strconv.Atoi(call.To))
	m.calls[m.number].Add(1)
	return query.New(m).Answer(ctx, call)
}

func TestNamedPathsAreAskedOfTheirOwnShardsAlone(t *testing.T) {
	w := newWorld(t)
	e := w.westFails()
	for seed := range uint64(50) {
		rng, req := rand.New(rand.NewPCG(seed, 1)), &api.ListPathsRequest{EventId: uint64(e.ID), Routes: true, PageSize: 3}
		named, theirs := map[string]bool{}, map[int]bool{}
		for range 1 + rng.IntN(9) {
			vp, d := vpName(rng.IntN(1+int(seed)%vps)), dest(rng.IntN(8)).String()
			req.Only, named[string(vp)+d], theirs[shard.Of(vp, shards)] = append(req.Only, &api.PathKey{VantagePoint: string(vp), Destination: d}), true, true
		}
		if seed%2 == 0 {
			req.States = []api.PathState{api.PathState_PATH_STATE_INFERRED_CHANGED}
		}
		plain := slices.DeleteFunc(listAll(query.New(w.still()), &api.ListPathsRequest{EventId: req.GetEventId(), Routes: true, States: req.GetStates()}),
			func(p *api.Path) bool { return !named[p.GetVantagePoint()+p.GetDestination()] })
		var store query.Store = w.still()
		for index := range shards {
			if !theirs[index] {
				store = oneDown{w.still(), index}
			}
		}
		if got := listAll(query.New(store), req); !slices.EqualFunc(got, plain, func(a, b *api.Path) bool { return proto.Equal(a, b) }) {
			t.Errorf("seed %d: got %v, want %v", seed, got, plain)
		}
	}
}

func TestPagesOfNamedPathsHoldEachOnce(t *testing.T) {
	w := newWorld(t)
	req := &api.ListPathsRequest{}
	for vp := range vps {
		for d := range 2 {
			req.Only = append(req.Only, &api.PathKey{VantagePoint: string(vpName(vp)), Destination: dest(d).String()})
		}
	}
	whole := listAll(query.New(w.still()), req)
	want(t, "paths", len(whole), len(req.GetOnly()))
	for size := range uint32(len(whole)) {
		req.PageSize, req.PageToken = size+1, ""
		if got := listAll(query.New(w.still()), req); !slices.EqualFunc(got, whole, func(a, b *api.Path) bool { return proto.Equal(a, b) }) {
			t.Errorf("%d a page: got %v, want %v", size+1, got, whole)
		}
	}
}

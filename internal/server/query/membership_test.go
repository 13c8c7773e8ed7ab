package query_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"pgregory.net/rapid"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Whatever happens between two polls, and whichever server is asked, a reader's copy equals the ledgers.
func TestACopyOfTheMembershipStaysTrue(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		servers := []*query.Service{query.New(w.still()), query.New(elsewhere{w.still(), w.still()})}
		if rapid.Bool().Draw(t, "small updates") {
			for _, s := range servers {
				s.LimitUpdates(1500)
			}
		}
		states := rapid.SampledFrom([][]api.PathState{nil, {api.PathState_PATH_STATE_CHANGED, api.PathState_PATH_STATE_PENDING}}).Draw(t, "states")
		var members client.Members
		var ids []event.ID
		some := func() *event.Event {
			if len(ids) == 0 {
				t.Skip("no event yet")
			}
			return w.cat.Events().Get(rapid.SampledFrom(ids).Draw(t, "event"))
		}
		part := func(t *rapid.T) (more bool) {
			s := rapid.SampledFrom(servers).Draw(t, "server")
			next := s.GetMembership
			if rapid.Bool().Draw(t, "alike") {
				next = s.MembershipAlike
			}
			u := must(next(t.Context(), &api.MembershipRequest{Cursor: members.Cursor, States: states}))
			u.FillNumberings()
			if err := members.Apply(u); err != nil {
				t.Fatal(err)
			}
			return u.GetMore()
		}
		poll := func(t *rapid.T) {
			for parts := 0; part(t); parts++ {
				want(t, "the update ends", parts < 1000, true)
			}
			for _, e := range w.cat.Events().All() {
				w.compare(&members, e, states)
			}
		}
		move := func(t *rapid.T) {
			lo, paths := rapid.Uint64Range(0, dests-1).Draw(t, "lo"), roaring.New()
			paths.AddRange(lo, rapid.Uint64Range(lo+1, dests).Draw(t, "hi"))
			w.move(some(), rapid.IntRange(0, vps-1).Draw(t, "vp"), ledger.State(rapid.IntRange(0, 5).Draw(t, "to")), paths)
		}
		t.Repeat(map[string]func(*rapid.T){
			"poll": poll, "poll again": poll, "move": move, "move again": move,
			"one part": func(t *rapid.T) { part(t) },
			"move everywhere": func(t *rapid.T) {
				e, to := some(), ledger.State(rapid.IntRange(1, 5).Draw(t, "to"))
				for vp := range vps {
					w.move(e, vp, to, roaring.BitmapOf(1, 7, 300))
				}
			},
			"pass": func(t *rapid.T) { w.pass(time.Duration(rapid.IntRange(0, 5).Draw(t, "s")) * time.Second) },
			"sight": func(*rapid.T) {
				hop := func(n int) route.Addr { return addr(fmt.Sprintf("192.0.%d.%d", n, len(ids))) }
				ids = append(ids, w.sight(route.Route{Hops: []route.Addr{hop(1), hop(2)}}, route.Route{Hops: []route.Addr{hop(1), hop(3)}}, 0).ID)
			},
			"undo":   func(*rapid.T) { w.undo(some()) },
			"repeat": func(*rapid.T) { e := some(); w.sight(e.Example.Old, e.Example.New, e.ID) },
		})
		poll(t)
	})
}

func (w *world) compare(members *client.Members, e *event.Event, states []api.PathState) {
	copied := members.Events[uint64(e.ID)]
	if e.Status != event.Open {
		want(w.t, "shown as open", copied != nil && copied.Event.GetStatus() == api.EventStatus_EVENT_STATUS_OPEN, false)
		return
	}
	for state := ledger.Pending; state < ledger.States; state++ {
		var truth, got []string
		for _, s := range w.states {
			if l := s.Event(e.ID); l != nil && l.Round == e.Round && (states == nil || slices.Contains(states, api.PathState(state))) {
				for vp, account := range l.Accounts() {
					for d := range routeset.Dests(account.Paths(state)) {
						truth = append(truth, string(vp.Name)+s.Table().Addr(d).String())
					}
				}
			}
		}
		for vp, dest := range members.Paths(uint64(e.ID), api.PathState(state)) {
			got = append(got, vp+dest)
		}
		slices.Sort(truth)
		if slices.Sort(got); !slices.Equal(got, truth) {
			w.t.Fatalf("event %d: the copy has %d paths %v, and the ledgers %d", e.ID, len(got), state, len(truth))
		}
	}
}

func TestALongNumberingComesInPartsBeforeAnyAccount(t *testing.T) {
	w := newWorld(t)
	e := w.westFails()
	var more []route.Addr
	for i := range 40_000 {
		more = append(more, addr(fmt.Sprintf("2001:db8::%x", i)))
	}
	w.do(0, shard.Entry{Tracking: &shard.Tracking{Add: more}})
	var members client.Members
	updates := 0
	for more := true; more; updates++ {
		u := must(query.New(w.still()).GetMembership(t.Context(), &api.MembershipRequest{EventId: uint64(e.ID), Cursor: members.Cursor}))
		if more = u.GetMore(); members.Apply(u) != nil {
			t.Fatal("an update could not be applied")
		}
	}
	want(t, "updates", updates, 3)
	w.compare(&members, e, nil)
}

func TestAWatcherHearsOfEachChangeOnce(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		var cursor string
		next := func() (lines []string) {
			news := must(s.EventNews(t.Context(), &api.WatchEventsRequest{Cursor: cursor}))
			cursor = news.GetCursor()
			for _, e := range news.GetEvents() {
				lines = append(lines, fmt.Sprint(api.Name(e.GetStatus()), " ", e.GetTally().GetReported()))
			}
			return lines
		}
		want(t, "before", len(next()), 0)
		e := w.westFails()
		want(t, "opened", fmt.Sprint(next()), "[open 999]")
		want(t, "nothing new", len(next()), 0)
		w.move(e, 4, ledger.Changed, roaring.BitmapOf(1))
		want(t, "recounted", fmt.Sprint(next()), "[open 1000]")
		w.undo(e)
		want(t, "closed", fmt.Sprint(next()), "[undone 1000]")
	})
}

func TestTheAPINamesStatesAsTheLedgerDoes(t *testing.T) {
	for s := ledger.Pending; s < ledger.States; s++ {
		want(t, "state", api.Name(api.PathState(s)), s.String())
	}
	for f := shard.AwaitsFate; f <= shard.Undo; f++ {
		want(t, "fate", api.Name(api.Fate(f)), f.String())
	}
	for s := event.Open; s <= event.Merged; s++ {
		want(t, "status", api.Name(api.EventStatus(s)), s.String())
	}
	for s := route.Gap; s <= route.TooLong; s++ {
		want(t, "stop", api.Name(wire.Stop(s)), s.String())
	}
}

// interrupted lets something happen after the catalog has been read, and before any shard is.
type interrupted struct {
	query.Still
	meanwhile func()
}

func (s interrupted) ConfirmShard(ctx context.Context, index int) query.Wait {
	s.meanwhile()
	return s.Still.ConfirmShard(ctx, index)
}

func TestAnUpdateIsNotCalledWholeIfTheEventHappenedAgainMeanwhile(t *testing.T) {
	w := newWorld(t)
	e := w.westFails()
	w.undo(e)
	w.pass(time.Minute)
	s := query.New(interrupted{w.still(), sync.OnceFunc(func() {
		w.move(w.sight(via(west, 0), via(bypass, 0), e.ID), 0, ledger.Changed, roaring.BitmapOf(0))
	})})
	var members client.Members
	for more := true; more; {
		u := must(s.GetMembership(t.Context(), &api.MembershipRequest{EventId: uint64(e.ID), Cursor: members.Cursor}))
		if more = u.GetMore(); members.Apply(u) != nil {
			t.Fatal("an update could not be applied")
		}
	}
	want(t, "round", members.Events[uint64(e.ID)].Event.GetRound(), 2)
	w.compare(&members, w.cat.Events().Get(e.ID), nil)
}

// lagging has a catalog that is empty until it is brought up to date.
type lagging struct {
	query.Still
	fresh *atomic.Bool
}

func (s lagging) ConfirmCatalog(ctx context.Context) query.Wait {
	s.fresh.Store(true)
	return s.Still.ConfirmCatalog(ctx)
}

func (s lagging) Catalog(read func(*catalog.State)) {
	if !s.fresh.Load() {
		s.Cat = catalog.New()
	}
	read(s.Cat)
}

func TestAnUpdateIsWholeThoughAnotherServersCatalogLags(t *testing.T) {
	w := newWorld(t)
	e := w.westFails()
	s := query.New(elsewhere{w.still(), lagging{w.still(), new(atomic.Bool)}})
	var members client.Members
	u := must(s.GetMembership(t.Context(), &api.MembershipRequest{EventId: uint64(e.ID)}))
	if u.GetMore() || members.Apply(u) != nil {
		t.Fatal("the update is not the whole")
	}
	w.compare(&members, e, nil)
}

func TestANewFollowerGetsAnEventThatClosesWhileItFetchesTheNumbering(t *testing.T) {
	w := newWorld(t)
	e := w.westFails()
	var more []route.Addr
	for i := range 40_000 {
		more = append(more, addr(fmt.Sprintf("2001:db8::%x", i)))
	}
	w.do(0, shard.Entry{Tracking: &shard.Tracking{Add: more}})
	closeIt := sync.OnceFunc(func() {
		w.undo(e)
		w.pass(time.Minute)
	})
	var members client.Members
	for more := true; more; closeIt() {
		u := must(query.New(w.still()).GetMembership(t.Context(), &api.MembershipRequest{Cursor: members.Cursor}))
		if more = u.GetMore(); members.Apply(u) != nil {
			t.Fatal("an update could not be applied")
		}
	}
	changed := 0
	for range members.Paths(uint64(e.ID), api.PathState_PATH_STATE_CHANGED) {
		changed++
	}
	want(t, "changed paths in the copy", changed, 1)
}

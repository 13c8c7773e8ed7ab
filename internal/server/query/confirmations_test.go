package query_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// distant takes 20 ms to confirm a shard.
type distant struct {
	query.Still
	confirmed *atomic.Int64
}

func (d distant) ConfirmShard(ctx context.Context, _ int) query.Wait {
	asked := d.Now()
	d.confirmed.Add(1)
	due := time.Now().Add(20 * time.Millisecond)
	return func() (route.Time, error) {
		time.Sleep(time.Until(due))
		return asked, ctx.Err()
	}
}

func TestAPageFromFewShardsWaitsForOneConfirmation(t *testing.T) {
	w := newWorld(t)
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		page, err := query.New(distant{w.still(), &atomic.Int64{}}).ListPaths(t.Context(), &api.ListPathsRequest{Through: dest(1).String()})
		if len(page.GetPaths()) != vps || time.Since(began) != 20*time.Millisecond {
			t.Errorf("%d paths after %v: %v", len(page.GetPaths()), time.Since(began), err)
		}
	})
}

func TestReadersOfManyShardsShareCountsThatBeganAfterTheyAsked(t *testing.T) {
	w := newWorld(t)
	req := &api.GetEventRequest{Id: uint64(w.westFails().ID)}
	synctest.Test(t, func(t *testing.T) {
		const readers = 200
		store, began := distant{w.still(), &atomic.Int64{}}, time.Now()
		store.Clock = func() route.Time { return w.now.Add(time.Since(began)) }
		for len(store.States) < 40 {
			empty, _ := shard.NewInMemory()
			store.States = append(store.States, empty)
		}
		s := query.New(store)
		var all sync.WaitGroup
		for i := range readers {
			ctx, leave := context.WithCancel(t.Context())
			if i%7 == 0 {
				time.AfterFunc(15*time.Millisecond, leave)
			}
			all.Go(func() {
				defer leave()
				asked := store.Now()
				res, err := s.GetEvent(ctx, req)
				if i%7 != 0 && (err != nil || wire.Time(res.GetAsOf()) < asked || res.GetEvent().GetTally().GetTotal() != 1000) {
					t.Errorf("reader %d asked at %v, and got %v as of %v: %v", i, asked, res.GetEvent().GetTally(), wire.Time(res.GetAsOf()), err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		if all.Wait(); store.confirmed.Load() > readers/8*40 {
			t.Errorf("%d readers had %d shards confirmed", readers, store.confirmed.Load())
		}
	})
}

func TestThePathsOpenEventsAreFoundWithoutWaitingBehindLongAnswers(t *testing.T) {
	w := newWorld(t)
	e := w.westFails()
	other := *e
	other.ID++
	w.put(other)
	synctest.Test(t, func(t *testing.T) {
		s := query.New(w.still())
		s.TakeEveryTurn()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		res, err := s.ListEvents(ctx, &api.ListEventsRequest{Filter: &api.PathFilter{VantagePoint: string(vpName(0)), Prefix: dest(4).String()}})
		if len(res.GetEvents()) != 1 || res.GetEvents()[0].GetId() != uint64(e.ID) {
			t.Errorf("got %v and %v", res.GetEvents(), err)
		}
	})
}

// farOff holds no shard, and its catalog takes as long to confirm as a call to another server takes. Until then it shows old.
type farOff struct {
	elsewhere
	old *catalog.State
	due time.Time
}

func (f farOff) ConfirmCatalog(context.Context) query.Wait {
	due := time.Now().Add(20 * time.Millisecond)
	return func() (route.Time, error) {
		time.Sleep(time.Until(due))
		return f.Now(), nil
	}
}

func (f farOff) Catalog(read func(*catalog.State)) {
	if time.Now().Before(f.due) {
		read(f.old)
	} else {
		read(f.Cat)
	}
}

func (f farOff) Forward(ctx context.Context, call *query.Call) (*query.Reply, error) {
	time.Sleep(20 * time.Millisecond)
	return f.elsewhere.Forward(ctx, call)
}

func TestShardsAreAskedAboutAnEventWhileTheCatalogIsConfirmed(t *testing.T) {
	w, old := newWorld(t), newWorld(t)
	e := w.westFails()
	old.westFails()
	ask := func(round, paths uint32, took time.Duration) {
		for name, read := range map[string]func(*query.Service) (uint32, uint32){
			"count": func(s *query.Service) (uint32, uint32) {
				res := must(s.GetEvent(context.Background(), &api.GetEventRequest{Id: uint64(e.ID)}))
				return res.GetEvent().GetRound(), res.GetEvent().GetTally().GetTotal()
			},
			"page": func(s *query.Service) (uint32, uint32) {
				res := must(s.ListPaths(context.Background(), &api.ListPathsRequest{EventId: uint64(e.ID), PageSize: 2000}))
				return res.GetRound(), uint32(len(res.GetPaths()))
			},
		} {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				gotRound, gotPaths := read(query.New(farOff{elsewhere{w.still(), w.still()}, old.cat, began.Add(20 * time.Millisecond)}))
				if gotRound != round || gotPaths != paths || name == "count" && time.Since(began) != took {
					t.Errorf("%s: round %d has %d paths after %v", name, gotRound, gotPaths, time.Since(began))
				}
			})
		}
	}
	ask(1, 1000, 20*time.Millisecond)
	w.undo(e)
	w.pass(time.Minute)
	w.move(w.sight(via(west, 0), via(bypass, 0), e.ID), 0, ledger.InferredChanged, roaring.BitmapOf(2, 4))
	ask(2, 2, 40*time.Millisecond)
}

// modelling counts the holds in which a book got its model.
type modelling struct {
	query.Still
	id    event.ID
	built *atomic.Int64
}

func (m modelling) Shard(index int, read func(*shard.State) error) error {
	book := m.States[index].Event(m.id).Detours
	lacked := book.Unbuilt() != nil
	err := m.Still.Shard(index, read)
	if lacked && book.Unbuilt() == nil {
		m.built.Add(1)
	}
	return err
}

func TestALargeModelIsBuiltWithItsShardFree(t *testing.T) {
	w := newWorld(t)
	e := w.westFails()
	store, vp := modelling{w.still(), e.ID, new(atomic.Int64)}, string(vpName(0))
	for _, predicted := range []func(*query.Service) *api.Route{
		func(s *query.Service) *api.Route {
			return must(s.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: vp, Destination: dest(4).String()})).GetPredicted()
		},
		func(s *query.Service) *api.Route {
			req := &api.ListPathsRequest{EventId: uint64(e.ID), Routes: true, PageSize: 3, Filter: &api.PathFilter{VantagePoint: vp}}
			return must(s.ListPaths(t.Context(), req)).GetPaths()[2].GetNewRoute()
		},
	} {
		way, _ := detour.Traced("", via(west, 0), via(bypass, 0), nil)
		w.update(0, shard.EventUpdate{ID: e.ID, Round: 1, Detours: slices.Repeat([]detour.Detour{way}, 500)})
		want(t, "the prediction", hops(predicted(query.New(store))), text(via(bypass, 4)))
		want(t, "models built in a hold", store.built.Load(), 0)
	}
}

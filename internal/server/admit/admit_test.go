package admit

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
)

// request is a call of one method.
type request struct {
	connect.AnyRequest
	spec    connect.Spec
	message any
}

func (r request) Any() any { return r.message }

func (r request) Spec() connect.Spec { return r.spec }

const readTakes = 10 * time.Millisecond

func call(ctx context.Context, d *Door, spec connect.Spec) error {
	_, err := d.WrapUnary(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
		time.Sleep(readTakes)
		return connect.NewResponse(&api.Ack{}), nil
	})(ctx, request{spec: spec})
	return err
}

func read(method string) connect.Spec {
	return connect.Spec{Procedure: method, IdempotencyLevel: connect.IdempotencyNoSideEffects}
}

// crowd is some callers who each call again as soon as they can.
type crowd struct{ served, refused atomic.Int64 }

func newCrowd(t *testing.T, d *Door, spec connect.Spec, callers int) *crowd {
	c := &crowd{}
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	for range callers {
		all.Go(func() {
			for t.Context().Err() == nil {
				began := time.Now()
				if err := call(t.Context(), d, spec); err == nil {
					c.served.Add(1)
				} else if c.refused.Add(1); connect.CodeOf(err) != connect.CodeResourceExhausted || time.Since(began) > readQueueFor {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
			}
		})
	}
	return c
}

func (c *crowd) take() (served, refused int64) { return c.served.Swap(0), c.refused.Swap(0) }

func waitsFor(d *Door, wait, lasts time.Duration, unplanned bool) {
	for range lasts / adjustEvery {
		d.Synced(0, unplanned)
		d.adjust(wait)
		time.Sleep(adjustEvery)
	}
}

func TestCostlyReadsGiveWayFirstAndAllComeBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers, full = 120, 120 * int64(time.Second/readTakes) * 9 / 10
		d := New(160)
		routes, pages := newCrowd(t, d, read(api.ChangewatchGetRouteProcedure), callers), newCrowd(t, d, read(api.ChangewatchListPathsProcedure), callers)
		operator := newCrowd(t, d, read(api.ChangewatchListEventsProcedure), 1)
		brakes := newCrowd(t, d, connect.Spec{Procedure: api.ChangewatchSetPausedProcedure}, 1)
		for _, step := range []struct {
			wait                             time.Duration
			unplanned, routesFull, pagesFull bool
		}{
			{wait: shortTolerance, routesFull: true, pagesFull: true},
			{wait: shortTolerance, unplanned: true, routesFull: true},
			{wait: time.Second},
			{unplanned: true, routesFull: true, pagesFull: true},
		} {
			waitsFor(d, step.wait, 5*time.Second, step.unplanned)
			for _, c := range []*crowd{routes, pages, operator, brakes} {
				c.take()
			}
			waitsFor(d, step.wait, time.Second, step.unplanned)
			if served, _ := routes.take(); served > full != step.routesFull || served == 0 {
				t.Errorf("at a wait of %v, %d routes were served in a second", step.wait, served)
			}
			if served, refused := pages.take(); served > full != step.pagesFull || refused == 0 != step.pagesFull || served == 0 {
				t.Errorf("at a wait of %v, %d pages were served in a second, and %d refused", step.wait, served, refused)
			}
			for _, c := range []*crowd{operator, brakes} {
				if served, refused := c.take(); served < 20 || refused > 0 {
					t.Errorf("at a wait of %v, a lone caller was served %d times in a second, and refused %d", step.wait, served, refused)
				}
			}
		}
	})
}

func TestLightUseOfABusyMachineIsNotHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New(16)
		waitsFor(d, time.Second, time.Second, true)
		began := time.Now()
		var all sync.WaitGroup
		for range 50 {
			all.Go(func() {
				if err := call(t.Context(), d, read(api.ChangewatchListPathsProcedure)); err != nil || time.Since(began) != readTakes {
					t.Errorf("after %v: %v", time.Since(began), err)
				}
			})
		}
		all.Wait()
	})
}

// A server that is busy with other work lets few in at once, and each is slow to get a core.
func TestAnOrdinaryRateOfPlainReadsIsNotHeldBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New(160)
		waitsFor(d, time.Second, time.Second, true)
		var all sync.WaitGroup
		var late atomic.Int64
		for range 4 * lightBurst {
			all.Go(func() {
				if began := time.Now(); call(t.Context(), d, read(api.ChangewatchGetRouteProcedure)) != nil || time.Since(began) != readTakes {
					late.Add(1)
				}
			})
			time.Sleep(time.Duration(float64(time.Second) / float64(d.plain.Limit())))
		}
		if all.Wait(); late.Load() > 0 {
			t.Errorf("%d were late or refused", late.Load())
		}
	})
}

// This is one of twelve servers of 8 cores, at 20,000 reads a second.
func TestTheReadsOfALargeClusterAreNotHeldBackByOtherWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		d := New(160)
		waitsFor(d, time.Second, time.Second, true)
		serve := d.WrapUnary(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
			time.Sleep(3 * readTakes)
			return connect.NewResponse(&api.Ack{}), nil
		})
		var all sync.WaitGroup
		ask := func(perSecond int, method string, message any) {
			var late atomic.Int64
			var calls sync.WaitGroup
			for range 10 * perSecond {
				calls.Go(func() {
					began := time.Now()
					if _, err := serve(t.Context(), request{spec: read(method), message: message}); err != nil || time.Since(began) != 3*readTakes {
						late.Add(1)
					}
				})
				time.Sleep(time.Second / time.Duration(perSecond))
			}
			if calls.Wait(); late.Load() > 0 != (message == nil) {
				t.Errorf("%d calls of %s were late or refused", late.Load(), method)
			}
		}
		all.Go(func() { ask(2000, api.ChangewatchGetRouteProcedure, &api.GetRouteRequest{}) })
		all.Go(func() { ask(90, api.ChangewatchGetEventProcedure, &api.GetEventRequest{Id: 1}) })
		all.Go(func() {
			ask(90, api.ChangewatchListPathsProcedure, &api.ListPathsRequest{EventId: 1, Routes: true, PageSize: 100})
		})
		all.Go(func() {
			ask(4, api.ChangewatchListEventsProcedure, &api.ListEventsRequest{PageSize: 10, MinPaths: 1000})
		})
		all.Go(func() { ask(7, api.ChangewatchGetMembershipProcedure, &api.MembershipRequest{}) })
		all.Go(func() { ask(200, api.ChangewatchCountPathsProcedure, nil) }) // a flood, whose cost is not known
		all.Wait()
	})
}

func TestAnImportTakesWhatIsLeftAndStillEndsInTime(t *testing.T) {
	const steps, large = 8, 1 << 20
	for name, c := range map[string]struct {
		bytes               int
		here, leader, takes time.Duration
		want                time.Duration
	}{
		"cores to spare": {bytes: large, takes: 50 * time.Millisecond, want: 800 * time.Millisecond},
		"busy here":      {bytes: large, here: time.Second, takes: 50 * time.Millisecond, want: 3600 * time.Millisecond},
		"a busy leader":  {bytes: large, leader: time.Second, takes: 50 * time.Millisecond, want: 3600 * time.Millisecond},
		"very slow":      {bytes: large, here: time.Second, takes: 2 * time.Second, want: restsFor + 12*time.Second},
		"a few routes":   {bytes: 1000, here: time.Second, takes: 50 * time.Millisecond, want: 400 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			d, began := New(1), time.Now()
			d.adjust(c.here)
			turn, err := d.Import(t.Context(), c.bytes)
			for i := 0; i < steps && err == nil; i++ {
				err = turn.Step(t.Context(), 0, func() (time.Duration, error) {
					time.Sleep(c.takes)
					return c.leader, nil
				})
			}
			if time.Since(began) != c.want || err != nil {
				t.Errorf("%s: it took %v, want %v: %v", name, time.Since(began), c.want, err)
			}
		})
	}
}

func TestABusyServerTakesOneImportAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New(1)
		d.adjust(time.Second)
		first, err := d.Import(t.Context(), 1<<20)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := d.Import(t.Context(), 1<<20); connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("a second got %v", err)
		}
		time.AfterFunc(time.Second, first.End)
		if _, err := d.Import(t.Context(), 1<<20); err != nil {
			t.Errorf("once the first had ended: %v", err)
		}
	})
}

// A read takes a core for a millisecond, after waiting for a quorum.
func TestWaitingForAQuorumTakesNoTurn(t *testing.T) {
	const quorum, work, callers = 30 * time.Millisecond, time.Millisecond, 200
	synctest.Test(t, func(t *testing.T) {
		d := New(2 * lightBurst)
		waitsFor(d, time.Second, 5*time.Second, true)
		var working atomic.Int64
		serve := d.WrapUnary(func(ctx context.Context, _ connect.AnyRequest) (connect.AnyResponse, error) {
			if err := Aside(ctx, func() error { time.Sleep(quorum); return nil }); err != nil {
				return nil, err
			}
			defer working.Add(-1)
			if n := working.Add(1); n > 1 {
				t.Errorf("%d reads are at work in a lane for one", n)
			}
			time.Sleep(work)
			return connect.NewResponse(&api.Ack{}), nil
		})
		var all sync.WaitGroup
		var refused atomic.Int64
		began, ask := time.Now(), func() {
			if _, err := serve(t.Context(), request{spec: read(api.ChangewatchListPathsProcedure)}); err != nil {
				refused.Add(1)
			}
		}
		for range callers {
			all.Go(ask)
		}
		if all.Wait(); refused.Load() > 0 || time.Since(began) != quorum+callers*work {
			t.Errorf("%d were refused, and the rest took %v", refused.Load(), time.Since(began))
		}
		// More than the core can take are still refused in time.
		began = time.Now()
		for range 10 * callers {
			all.Go(ask)
		}
		if all.Wait(); refused.Load() < 4*callers || time.Since(began) > quorum+readQueueFor+work {
			t.Errorf("of a flood, %d were refused after %v", refused.Load(), time.Since(began))
		}
	})
}

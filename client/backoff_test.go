package client_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
)

var calls = map[string]func(context.Context, *client.Client) error{
	"read": func(ctx context.Context, c *client.Client) error {
		_, err := c.GetRoute(ctx, &api.GetRouteRequest{})
		return err
	},
	"write": func(ctx context.Context, c *client.Client) error {
		_, err := c.SetPaused(ctx, &api.SetPausedRequest{})
		return err
	},
	"stream": func(ctx context.Context, c *client.Client) (err error) {
		for _, err = range c.Paths(ctx, &api.ListPathsRequest{}) {
		}
		return err
	},
}

func TestACallThatIsPastALimitWaitsItsTurn(t *testing.T) {
	const forever = 24 * time.Hour
	for name, c := range map[string]struct {
		first, second, deadline, takes time.Duration
		fails                          bool
	}{
		"another server has room":  {first: forever, deadline: forever},
		"room after two minutes":   {first: 2 * time.Minute, second: forever, deadline: forever, takes: 2 * time.Minute},
		"never any room":           {first: forever, second: forever, deadline: forever, takes: 3 * time.Minute, fails: true},
		"the caller gives up soon": {first: forever, second: forever, deadline: 5 * time.Second, takes: 5 * time.Second, fails: true},
	} {
		for kind, call := range calls {
			t.Run(name+"/"+kind, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					a, b := &fake{name: "a", fullFor: c.first}, &fake{name: "b", fullFor: c.second}
					ctx, cancel := context.WithTimeout(t.Context(), c.deadline)
					defer cancel()
					start := time.Now()
					err := call(ctx, cluster(t, a, b))
					if c.fails != (err != nil) || c.fails && ctx.Err() == nil && connect.CodeOf(err) != connect.CodeResourceExhausted {
						t.Errorf("got error %v", err)
					}
					if took := time.Since(start); took < c.takes || took > c.takes+2*time.Second {
						t.Errorf("it took %v of virtual time, want %v", took, c.takes)
					}
					if n := a.requests.Load() + b.requests.Load(); float64(n) > 20+4*c.takes.Seconds() {
						t.Errorf("it made %d requests", n)
					}
				})
			})
		}
	}
}

func TestAWatcherSoonHearsThatThereIsNoRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		for _, err := range cluster(t, &fake{name: "full", fullFor: time.Hour}).Watch(t.Context(), &api.WatchEventsRequest{}) {
			if took := time.Since(start); connect.CodeOf(err) != connect.CodeResourceExhausted || took.Truncate(2*time.Second) != 30*time.Second {
				t.Errorf("got %v after %v of virtual time", err, took)
			}
		}
	})
}

func TestARefusedReadStaysWithTheServersThatHoldItsPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cluster(t, &fake{name: "first", holders: "a:1,b:1"}, &fake{name: "a", fullFor: time.Minute}, &fake{name: "b", fullFor: 5 * time.Second})
		for _, want := range []string{"first", "b"} {
			if res, err := c.GetRoute(t.Context(), &api.GetRouteRequest{VantagePoint: "ams"}); err != nil || res.GetVantagePoint() != want {
				t.Errorf("it was answered by %v (%v), want %s", res, err, want)
			}
		}
	})
}

func TestARefusedReadWaitsInOneQueueAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := &fake{name: "a", delay: time.Second, fullFor: time.Minute}, &fake{name: "b", delay: time.Second, fullFor: time.Minute}
		err := calls["read"](t.Context(), cluster(t, a, b))
		if n := a.requests.Load() + b.requests.Load(); err != nil || n > 45 {
			t.Errorf("it made %d requests in a minute: %v", n, err)
		}
	})
}

func TestRetriesAddLittleToAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, seconds = 130, 30
		full := &fake{name: "full", fullFor: time.Hour}
		c := cluster(t, full)
		ctx, cancel := context.WithCancel(t.Context())
		var reads sync.WaitGroup
		for range perSecond * seconds {
			reads.Go(func() { _ = calls["read"](ctx, c) }) // all are refused
			time.Sleep(time.Second / perSecond)
		}
		if n := full.requests.Load(); n > perSecond*seconds*6/5 {
			t.Errorf("%d reads made %d requests", perSecond*seconds, n)
		}
		cancel()
		reads.Wait()
	})
}

func TestSomeDozensOfReadsAllWaitForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cluster(t, &fake{name: "a", fullFor: time.Minute})
		var reads sync.WaitGroup
		for range 64 {
			reads.Go(func() {
				if err := calls["read"](t.Context(), c); err != nil {
					t.Error(err)
				}
			})
		}
		reads.Wait()
	})
}

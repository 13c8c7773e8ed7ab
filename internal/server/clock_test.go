package server_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

const tenDays = 10 * 24 * time.Hour

func offBy(d time.Duration) func(*server.Config) {
	return func(cfg *server.Config) { cfg.WallClock = func() time.Time { return time.Now().Add(d) } }
}

// distant makes each connection take as long as a handshake with another continent.
func distant(cfg *server.Config) {
	cfg.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(400 * time.Millisecond)
		return (&net.Dialer{}).DialContext(ctx, network, address)
	}
}

// wantRightTime has an entry dated, so that a wrong clock would last, and then asks each server for the time.
func wantRightTime(t *testing.T, c *servertest.Cluster) {
	t.Helper()
	c.AwaitReady()
	for _, address := range c.Addresses {
		ack, err := c.Dial(address).SetPaused(t.Context(), &api.SetPausedRequest{Paused: true})
		if off := time.Until(ack.GetAsOf().AsTime()); err != nil || off.Abs() > time.Hour {
			t.Fatalf("the clock of %s is off by %v (%v)", address, off, err)
		}
	}
}

func TestOneWrongWallClockDoesNotMoveTheClusters(t *testing.T) {
	for name, off := range map[string]time.Duration{"ahead": tenDays, "behind": -tenDays} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := servertest.Plan(t, 3, server.Config{Shards: 1})
			c.Configure(0, offBy(off))
			for i := range 3 { // the wrong one has nobody to ask, when the cluster is founded
				c.Run(i)
			}
			wantRightTime(t, c)

			c.Stop(0)
			c.Configure(0, distant)
			c.Run(0)
			wantRightTime(t, c)

			for i := range 3 {
				c.Stop(i)
			}
			for i := range 3 { // and after all were down
				c.Run(i)
			}
			wantRightTime(t, c)
		})
	}
}

func TestALoneServersWrongWallClockNeedsACallerToAgree(t *testing.T) {
	t.Parallel()
	c := servertest.Plan(t, 1, server.Config{Shards: 1})
	c.Configure(0, offBy(tenDays))
	for range 2 {
		c.Run(0)
		wantRightTime(t, c)
		c.Stop(0)
	}
}

func TestALoneServerDatesNothingBeforeItsFirstCaller(t *testing.T) {
	t.Parallel()
	c := servertest.Plan(t, 1, server.Config{Shards: 1})
	c.Configure(0, offBy(tenDays))
	c.Run(0)
	time.Sleep(2 * time.Second) // it elects itself meanwhile
	wantRightTime(t, c)
}

func TestAServerThatRestartsWithAWrongClockTakesTheTimeFromOneThatRan(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 2, server.Config{Shards: 1})
	servertest.Await(t, "the latest version", func() bool {
		return must(c.Dial(c.Addresses[1]).GetStatus(t.Context(), &api.GetStatusRequest{})).GetClusterVersion() == replica.LatestVersion
	})
	c.Stop(0)
	time.Sleep(3 * time.Second)
	c.Configure(0, offBy(-tenDays))
	c.Run(0)
	servertest.Await(t, "an answer", func() bool {
		asked := time.Now()
		res, err := c.Latest.ListExclusions(t.Context(), &api.ListExclusionsRequest{})
		if early := asked.Sub(res.GetAsOf().AsTime()); err == nil && early > 2*time.Second {
			t.Errorf("it is dated %v before the call", early)
		}
		return err == nil
	})
}

func TestServersThatAllRestartFarAheadKeepTheRightTime(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{Shards: 1, KeyFile: newKeyFile(t)})
	wantRightTime(t, c)
	for i := range 3 {
		c.Stop(i)
		c.Configure(i, offBy(365*24*time.Hour))
	}
	for i := range 3 {
		c.Run(i)
	}
	servertest.Await(t, "a refusal of a caller that tells no time", func() bool {
		_, err := c.Latest.ListExclusions(t.Context(), &api.ListExclusionsRequest{})
		if err == nil {
			t.Fatal("it answers")
		}
		return strings.Contains(err.Error(), "a machine whose clock is right")
	})
	wantRightTime(t, c)
}

package server_test

import (
	"context"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestAServerThatStartsAheadDoesNotMoveTheClusterClock(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3, server.Config{})
	c.Stop(2)
	cfg := c.Config(2)
	cfg.WallClock = func() time.Time { return time.Now().Add(24 * time.Hour) }
	s, err := server.Open(cfg)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- s.Run(ctx) }()
	c.AwaitReady()
	status, err := s.GetStatus(ctx, &api.GetStatusRequest{})
	if off := time.Until(status.GetAsOf().AsTime()); err != nil || off.Abs() > time.Hour {
		t.Errorf("its clock is off by %v (%v)", off, err)
	}
	stop()
	if err := <-done; err != nil {
		t.Error(err)
	}
}

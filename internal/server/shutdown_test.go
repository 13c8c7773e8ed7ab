package server

import (
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"changewatch.dev/changewatch/api"
)

func TestAFullDiskEndsTheServerThoughItsLocksStayHeld(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(Config{Dir: "data", Listener: listener, Shards: 1, Log: slog.New(slog.DiscardHandler), fs: fs})
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- s.Run(t.Context()) }()

	// This is a query that waits behind an entry whose write will never return.
	s.replicas.closing.RLock()
	defer s.replicas.closing.RUnlock()
	full.Store(true)
	go func() { _, _ = s.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}) }()
	select {
	case err := <-ended:
		if s.Node().Err() == nil || !errors.Is(err, s.Node().Err()) {
			t.Errorf("it ended with %v", err)
		}
	case <-time.After(90 * time.Second):
		t.Error("it is still running")
	}
}

package disk

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A flush starts a new log, as Pebble does by itself on a quiet server. It panics if that fails.
func TestPebbleIsNeverToldThatTheDiskIsFull(t *testing.T) {
	var full atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	failed := make(chan error, 1)
	d, err := Open(fs, "data", slog.New(slog.DiscardHandler), func(err error) { failed <- err })
	must(t, err)
	full.Store(true)
	go func() { _ = d.db.Flush() }()
	if err := <-failed; !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("it failed with %v", err)
	}
}

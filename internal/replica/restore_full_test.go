package replica_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/replica/core"
)

// milestone is an empty part of a file, which is called when the reading gets there.
type milestone func()

func (m milestone) Read([]byte) (int, error) {
	m()
	return 0, io.EOF
}

func TestADiskThatFillsWhileTheBackupIsBeingReadEndsTheRestoreWithNoPanic(t *testing.T) {
	old := newCluster(t, 1, "a")
	old.limits = core.DefaultLimits // so that all stays in the log, which a restore writes without waiting
	old.start("a")
	padding := make([]byte, 100<<10)
	for range 36 {
		_, _ = rand.Read(padding) // never fails
		old.words.Store(0)        // so that each entry overwrites one row
		old.await("an entry commits", func() bool { return old.try(replica.Shard(0), string(padding)) })
	}
	file := backup(old, "a")

	var full atomic.Bool
	reading, returned, readOn := make(chan struct{}), make(chan struct{}), make(chan struct{})
	cfg := newCluster(t, 1, "x").config("x")
	cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			<-reading
			return syscall.ENOSPC
		}
		return nil
	}))
	// Pebble does wait for the disk when a memtable is full, which is at about 1,800 and 3,800 KiB.
	kib := func(from, to int) io.Reader { return bytes.NewReader(file[from<<10 : to<<10]) }
	err := replica.Restore(cfg, io.MultiReader(
		kib(0, 2300), milestone(func() { full.Store(true) }),
		kib(2300, 2800), milestone(func() { close(reading); <-returned }),
		kib(2800, 3100), milestone(func() { close(readOn) }),
	))
	if close(returned); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("it ended with %v", err)
	}
	<-readOn
}

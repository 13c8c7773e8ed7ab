package replica_test

import (
	"bytes"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica"
)

func TestADirectoryFromAnEarlierRestoreIsNotServed(t *testing.T) {
	old := started(t, 1, "a")
	file := backup(old, "a")
	c := newCluster(t, 1, "x", "y", "z")
	restore := func() (lineage uint64) {
		for name := range c.disks {
			c.disks[name] = vfs.NewMem()
		}
		c.must(replica.Restore(c.config("x"), bytes.NewReader(file)))
		c.start("x", "y", "z")
		c.settle()
		lineage, _ = c.servers()["x"].Lineage()
		c.must(c.stop("z"))
		return lineage
	}
	first := restore()
	leftover := c.disks["z"]
	c.must(c.stop("x"))
	c.must(c.stop("y"))
	if restore() == first {
		t.Error("the first restore's credentials hold in the second")
	}
	c.disks["z"] = leftover
	c.start("z")
	c.wantAloof("z", "belongs to another cluster")
}

func TestSalvageGivesTheShardsThatAServerHeldAndNamesTheRest(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, "a", "b")
	c.replicas = 1
	c.start("a", "b")
	c.write(3)
	c.settle()
	c.check()
	lacked := replica.Shard(slices.IndexFunc([]int{0, 1}, func(i int) bool { return !c.servers()["a"].Group(replica.Shard(i)).Hosted() }))

	var file, log bytes.Buffer
	c.must(replica.Salvage(replica.Config{Dir: c.config("a").Dir, FS: c.copyDisk("a"), Log: slog.New(slog.NewTextHandler(&log, nil))}, &file))
	if strings.Count(log.String(), "lacks a shard") != 1 || !strings.Contains(log.String(), lacked.String()) {
		t.Errorf("it lacks %v, and said: %s", lacked, &log)
	}
	maps.DeleteFunc(c.acked, func(id replica.GroupID, _ []string) bool { return id == lacked })
	restoreAndCheck(c, file.Bytes())
}

// unlockable is a disk on which no lock file can be made.
type unlockable struct {
	vfs.FS
	err error
}

func (fs unlockable) Lock(string) (io.Closer, error) { return nil, fs.err }

func TestARestoreThatEndsBeforeItsFirstRowFoundsNoEmptyCluster(t *testing.T) {
	file, c := backup(started(t, 1, "a"), "a"), newCluster(t, 1, "x")
	cfg := c.config("x")
	cfg.FS = unlockable{cfg.FS, syscall.EIO}
	if replica.Restore(cfg, bytes.NewReader(file)) == nil {
		t.Fatal("the restore went on")
	}
	c.disks["x"] = c.copyDisk("x")
	if _, err := c.open("x"); err == nil || !strings.Contains(err.Error(), "did not finish") {
		t.Errorf("opening it gave %v", err)
	}
}

func TestAReadOnlyDiskCanBeSalvaged(t *testing.T) {
	c := started(t, 1, "a")
	c.write(3)
	var file bytes.Buffer
	c.must(replica.Salvage(replica.Config{Dir: c.config("a").Dir, FS: unlockable{c.copyDisk("a"), syscall.EROFS}}, &file))
	restoreAndCheck(c, file.Bytes())
}

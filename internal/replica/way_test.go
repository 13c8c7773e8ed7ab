package replica_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"changewatch.dev/changewatch/internal/replica"
)

func TestOneCutLinkStopsNothing(t *testing.T) {
	for name, cut := range map[string]func(from, to string) bool{
		"both ways": func(from, to string) bool { return from != "c" && to != "c" },
		"one way":   func(from, to string) bool { return from == "a" && to == "b" },
	} {
		t.Run(name, func(t *testing.T) {
			c := started(t, 3, "a", "b", "c")
			c.settle()
			c.cut(cut)
			c.write(20)
			c.check() // at a and b too, whoever leads

			c.must(c.stop("b"))
			c.disks["b"] = vfs.NewMem()
			c.start("b")
			c.write(20)
			c.check()

			c.cut(nil)
			c.await("the link is used again", func() bool {
				relay, _ := c.servers()["a"].Way("b")
				return relay == ""
			})
			c.write(1)
			c.check()
		})
	}
}

func TestAServerWithASlowDiskLeadsNothingUntilItRecovers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, "a", "b", "c")
	var slow atomic.Bool
	c.disks["a"] = errorfs.Wrap(c.disks["a"], errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slow.Load() && op.Kind == errorfs.OpFileSyncData {
			time.Sleep(400 * time.Millisecond)
		}
		return nil
	}))
	c.start("a", "b", "c")
	stop := c.load()
	leads := func() bool {
		return slices.ContainsFunc(c.servers()["b"].Status().Groups, func(g replica.GroupStatus) bool { return g.Leader == "a" || g.Leader == "" })
	}
	c.settle()
	c.await("a leads", leads)
	slow.Store(true)
	c.await("a leads nothing", func() bool { return !leads() })
	slow.Store(false)
	c.await("a leads again", leads)
	stop()
	c.check()
}

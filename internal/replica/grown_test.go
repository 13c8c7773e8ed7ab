package replica_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica"
)

// A joiner's settings name one other server, and nothing keeps them up to date when that one leaves.
func TestAWipedServerRejoinsThoughItsOnlyPeerHasLeft(t *testing.T) {
	c := started(t, 1, "a", "b", "c", "d")
	c.change(func(n *replica.Node) error { return n.RemoveServer(t.Context(), "a") })
	c.await("a has left", func() bool {
		return len(c.servers()["b"].Status().Servers) == 3 && len(c.servers()["c"].Status().Servers) == 3
	})
	c.must(c.stop("a"))
	c.settle()
	c.write(2)
	c.must(c.stop("d"))
	c.disks["d"] = vfs.NewMem()
	c.alone([]string{"a", "d"}, func() { c.start("d") })
	c.settle()
	c.check()
}

func TestAServerThatLedAloneOnAnOldDiskStaysOut(t *testing.T) {
	c := started(t, 1, "a")
	old := c.copyDisk("a")
	for _, name := range []string{"b", "c"} {
		c.listen(name)
		c.start(name)
		c.change(func(n *replica.Node) error { return n.AddServer(t.Context(), name, c.peers[name]) })
	}
	c.settle()
	if !c.servers()["a"].Status().Unlisted || c.servers()["b"].Status().Unlisted {
		t.Error("just the first server lacks peers, and should say so")
	}
	c.must(c.stop("a"))

	c.disks["a"] = old
	c.cut(func(_, to string) bool { return to == "a" })
	c.alone([]string{"a"}, func() { c.start("a") })
	c.await("a leads alone", func() bool { return c.servers()["a"].Group(replica.Catalog).Term() != 0 })
	c.cut(nil)
	awaitStop := func() {
		c.await("a stops", func() bool { return c.servers()["a"].Err() != nil })
		if err := c.stop("a"); !strings.Contains(err.Error(), "before its cluster grew") {
			t.Fatalf("it stopped with %v", err)
		}
	}
	awaitStop()

	c.disks["a"] = c.copyDisk("a")
	c.start("a") // with all its peers, so that it does not lead alone again
	awaitStop()
}

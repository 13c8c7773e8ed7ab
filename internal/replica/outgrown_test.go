package replica_test

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica"
)

// partedPair grows a cluster from a and b to five. Those two then run by themselves, on what disk gives them, until the others call.
func partedPair(t *testing.T, disk func(old vfs.FS) vfs.FS, wantCause string) *cluster {
	pair := []string{"a", "b"}
	c := started(t, 1, pair...)
	old := map[string]vfs.FS{"a": c.copyDisk("a"), "b": c.copyDisk("b")}
	for _, name := range []string{"c", "d", "e"} {
		c.listen(name)
		c.start(name)
		c.change(func(n *replica.Node) error { return n.AddServer(t.Context(), name, c.peers[name]) })
	}
	c.settle()
	c.write(3)
	c.check()
	for _, name := range pair {
		c.must(c.stop(name))
		c.disks[name] = disk(old[name])
	}
	inPair := func(name string) bool { return name == "a" || name == "b" }
	c.cut(func(from, to string) bool { return inPair(from) != inPair(to) })
	c.alone(pair, func() { c.start(pair...) })
	c.await("the pair is ready", func() bool { return c.servers()["a"].Status().Ready && c.servers()["b"].Status().Ready })
	c.await("the pair commits", func() bool {
		a, b := c.servers()["a"].Status().Groups[replica.Catalog], c.servers()["b"].Status().Groups[replica.Catalog]
		return a.Applied == b.Applied && c.servers()[a.Leader] != nil && c.servers()[a.Leader].Group(replica.Catalog).Term() != 0
	})
	c.cut(nil)
	for _, name := range pair {
		c.await(name+" stops", func() bool { return c.servers()[name].Err() != nil })
		if err := c.stop(name); !strings.Contains(err.Error(), wantCause) {
			t.Fatalf("%s stopped with %v", name, err)
		}
	}
	c.write(3)
	c.check()
	return c
}

func TestAPairThatLedOnOldDisksStaysOut(t *testing.T) {
	c := partedPair(t, func(old vfs.FS) vfs.FS { return old }, "before its cluster grew")
	c.disks["a"] = c.copyDisk("a")
	if _, err := c.open("a"); err == nil || !strings.Contains(err.Error(), "before its cluster grew") {
		t.Errorf("starting again gave %v", err)
	}
}

func TestAPairThatFoundsAClusterOfItsOwnIsStopped(t *testing.T) {
	partedPair(t, func(vfs.FS) vfs.FS { return vfs.NewMem() }, "another cluster is running")
}

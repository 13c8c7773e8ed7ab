package replica_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/replica/core"
)

// alone runs f with the cluster's servers told of just these.
func (c *cluster) alone(names []string, f func()) {
	all := c.peers
	c.peers = maps.Clone(all)
	maps.DeleteFunc(c.peers, func(name, _ string) bool { return !slices.Contains(names, name) })
	f()
	c.peers = all
}

// wantAloof waits for a server to give some advice, and wants it to take no part meanwhile.
func (c *cluster) wantAloof(name, advice string) {
	c.t.Helper()
	s := c.servers()[name]
	for began := time.Now(); time.Since(began) < time.Second || !strings.Contains(s.Status().Advice, advice); time.Sleep(10 * time.Millisecond) {
		if s.Status().Ready || s.Group(replica.Catalog).Term() != 0 || time.Since(began) > patience {
			c.t.Fatalf("%s has status %+v", name, s.Status())
		}
	}
}

func TestAnotherClustersDirectoryIsNotServed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "a", "b", "c")
	c.alone([]string{"c"}, func() { c.start("c") })
	c.await("the other cluster commits", func() bool { return c.try(replica.Catalog, "") })
	c.must(c.stop("c"))
	foreign := c.disks["c"]
	clear(c.acked)

	c.disks["c"] = vfs.NewMem()
	c.start("a", "b", "c")
	c.write(3)
	c.settle()
	own := c.disks["c"]
	for _, name := range []string{"a", "b", "c"} {
		c.must(c.stop(name))
	}

	c.disks["c"] = foreign
	c.start("c")
	c.wantAloof("c", "has never had a, b")
	c.disks["a"] = vfs.NewMem() // which must not be filled from c
	c.start("a", "b")
	c.wantAloof("c", "belongs to another cluster")
	c.servers()["c"].Trust()
	c.wantAloof("c", "belongs to another cluster")

	c.must(c.stop("c"))
	c.disks["c"] = own
	c.start("c")
	c.settle()
	c.check()
}

func TestAMemberThatFoundsAClusterOfItsOwnIsStopped(t *testing.T) {
	c := started(t, 1, "a", "b", "c")
	c.must(c.stop("c"))
	c.disks["c"] = vfs.NewMem()
	c.cut(func(_, to string) bool { return to == "c" })
	c.alone([]string{"c"}, func() { c.start("c") })
	c.await("c founds a cluster", func() bool { return c.servers()["c"].Status().Cluster != 0 })
	c.cut(nil)
	c.await("c stops", func() bool { return c.servers()["c"].Err() != nil })
	if err := c.stop("c"); !strings.Contains(err.Error(), "another cluster is running") {
		t.Errorf("it stopped with %v", err)
	}
}

func TestALoneServerGrowsWithItsNewPeersAlreadyListed(t *testing.T) {
	c := started(t, 1, "a")
	c.must(c.stop("a"))
	c.listen("b")
	c.start("a", "b")
	c.change(func(n *replica.Node) error { return n.AddServer(t.Context(), "b", c.peers["b"]) })
	c.settle()
	c.check()
}

// Raft turns a change of members into an empty entry until a new leader has applied what it inherited.
func TestAChangeOfServersIsNotLostToANewLeadersBacklog(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "a")
	c.limits = core.DefaultLimits
	c.start("a")
	c.write(3)
	c.must(c.stop("a"))
	c.applying.Lock()
	c.start("a")
	a := c.servers()["a"]
	c.await("a leads", func() bool { return a.Status().Groups[replica.Catalog].Phase == core.Leading })
	time.AfterFunc(300*time.Millisecond, c.applying.Unlock)
	c.must(a.AddServer(t.Context(), "b", "http://b.invalid:1"))
	if servers := a.Status().Servers; len(servers) != 2 {
		t.Errorf("the change was acknowledged, and the servers are %+v", servers)
	}
}

func TestADeposedLeaderDoesNotConfirmAChangeFromItsOldRoster(t *testing.T) {
	c := started(t, 1, "a", "b", "c")
	a := c.servers()["a"]
	c.await("a leads", func() bool { return a.Group(replica.Catalog).Term() != 0 })
	c.cut(func(from, to string) bool { return from == "a" || to == "a" })
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if err := a.AddServer(ctx, "b", c.peers["b"]); err == nil {
		t.Error("a change was confirmed without a majority")
	}
}

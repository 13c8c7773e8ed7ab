package replica_test

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/replica/roster"
)

func TestReplicasThatTheThirdVersionLeftDifferentComeToAgree(t *testing.T) {
	names, id := []string{"a", "b", "c"}, replica.Shard(0)
	c := newCluster(t, 1, names...)
	c.version = roster.ThirdVersion
	c.start(names...)
	c.settle()
	c.write(3)
	for name, s := range c.servers() {
		s.lists[id].stray.Store(new("only at " + name))
	}
	strays := func() (all []string) {
		for _, s := range c.servers() {
			s.Group(id).RLock()
			saved, err := s.lists[id].rows.Get([]byte("stray"))
			s.Group(id).RUnlock()
			c.must(err)
			all = append(all, string(saved))
		}
		return slices.Compact(slices.Sorted(slices.Values(all)))
	}
	stop := c.load()
	c.await("the replicas differ", func() bool { return len(strays()) == len(names) && strays()[0] != "" })

	c.version = roster.FourthVersion
	for _, name := range names {
		c.must(c.stop(name))
		c.start(name)
		c.settle()
	}
	c.await("the replicas agree", func() bool { return len(strays()) == 1 })
	stop()
	c.check()
}

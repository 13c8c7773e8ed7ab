//go:build knownissues

package chaos

import (
	"testing"
	"time"
)

// Only a server that is next in line keeps a shard's atlas, and any other must draw it before it gives orders.
func TestWhoTakesOverBesideASlowServerWasNextInLine(t *testing.T) {
	s := busy(t, 3, 0)
	const shard = 1
	leader := func() int {
		for i, server := range s.servers {
			if server.life.node.Term(shard) != 0 {
				return i
			}
		}
		panic("the shard has no leader")
	}
	s.runFor(10 * time.Second)
	s.servers[leader()].life.slow = true
	s.runFor(10 * time.Second)
	var next []bool
	for _, server := range s.servers {
		next = append(next, server.life.node.Next(shard))
	}
	s.servers[leader()].life.slow = true
	s.runFor(5 * time.Second)
	if heir := leader(); !next[heir] {
		t.Errorf("server %d took over, though those that were next in line are %v", heir, next)
	}
}

package chaos

import (
	"testing"
	"time"
)

func TestAServerThatNeverCameUpHoldsBackOnlyLiveLeavers(t *testing.T) {
	s := newScript(t)
	first, dead, live := s.servers[0], s.servers[3], s.servers[4]
	absent := s.addServer()
	s.await("the absent server is listed", s.enrol)
	dead.crash()
	dead.removed, live.removed = true, true
	holds := func(server *server) int {
		for _, status := range first.life.node.Status().Servers {
			if status.Name == server.name {
				return status.Holds
			}
		}
		return 0
	}
	s.await("the dead server has left", func() bool { s.enrol(); return holds(dead) == 0 })
	if s.runFor(10 * time.Second); holds(live) != s.shards+1 {
		t.Errorf("a good copy went before its successor had come: the leaver holds %d groups", holds(live))
	}
	absent.start()
	s.await("the live one has left", s.enrol)
	s.end()
}

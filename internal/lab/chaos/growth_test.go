package chaos

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
)

func TestAShardStartsThoughAServerIsLostAsItIsAdded(t *testing.T) {
	s := newSim(Plain, 1, 2, nil)
	s.firstShards = 1
	s.found(3)
	s.runFor(8 * time.Second)
	l, lost := s.leaders(roster.Catalog)[0], s.servers[2]
	setShards := func(shards int) error {
		_, err := l.node.ChangeRoster(func(r *roster.Roster) (*roster.Roster, error) { return l.node.SetShards(r, shards) })
		return err
	}
	lost.crash()
	check(setShards(2))
	if s.runFor(3 * time.Second); len(s.leaders(2)) != 1 || !l.node.Status().Ready {
		t.Errorf("the status is %+v", l.node.Status())
	}
	if err := setShards(2); err != nil {
		t.Errorf("asking again: %v", err)
	}
	s.runFor(time.Second)
	if err := setShards(3); !strings.Contains(fmt.Sprint(err), "start or remove "+lost.name) {
		t.Errorf("asking for more: %v", err)
	}
}

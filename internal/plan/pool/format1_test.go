package pool_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/store/event"
)

func TestAnEventOfFormat1WithNoLeadIsFollowedToItsEnd(t *testing.T) {
	moved := event.Sighting{VP: "ams", Dest: addr(91), Old: via(11, 21, 22, 24, 91), New: via(11, 21, 23, 24, 91)}
	for sites, example := range []event.Sighting{{}, moved} {
		d := newDesk()
		d.log[1] = &event.Event{ID: 1, Round: 1, Status: event.Open, Began: d.now, Opened: d.now, Example: example}
		d.Pool = pool.New(config, []*event.Event{d.log[1]}, 1, d.now)
		d.look(0, 4, 0, 1)
		if d.want(t, 1, event.Open); len(cause.SitesOf(d.log[1])) != sites {
			t.Errorf("its sites are %v, want %d", cause.SitesOf(d.log[1]), sites)
		}
		d.look(4, 0, 0, 1)
		d.want(t, 1, event.Undone)
	}
}

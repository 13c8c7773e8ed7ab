package pool

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/event"
)

func TestTwoSessionsOfOneBorderAreOneEventThoughTheSmallerWasShownFirst(t *testing.T) {
	const dawn = route.Time(1_000_000)
	p := New(Config{Shards: 1, ASOf: routetest.ASOf}, nil, 0, dawn)
	p.traffic[cause.Mark{Border: atlas.BorderOf(2, 4)}] = 20_000
	session := func(id event.ID, hop byte, moved int, at route.Time) *file {
		site := cause.NewSite(cause.Cell{Hop: routetest.Numbered(hop)}, at)
		site.Paths, site.Moved, site.First = 2*moved, moved, belief.Count{Moved: 6, Stayed: 6}
		old, next, place := routetest.Via(11, 21, hop, 45, 91), routetest.Via(11, 21, 51, 91), cause.NewPlace(site)
		for range 8 {
			place.Add(&cause.Change{Sighting: event.Sighting{Dest: old.Last(), At: at, Old: old, New: next}, Zone: route.Diff(old, next)[0]}, p.cfg.ASOf)
		}
		f := p.newFile(event.Event{ID: id, Round: 1, Status: event.Open, FirstSeen: at, Began: at, Opened: at.Add(3 * time.Second)})
		p.grow(at, f, place)
		p.divide(at, f)
		return f
	}
	first, second := session(1, 41, 4000, dawn), session(2, 42, 5000, dawn.Add(5*time.Second))
	if p.merge(dawn.Add(9*time.Second), second); first.Status != event.Open || second.Into != first.ID {
		t.Errorf("the first is %s and the second %s", first.Status, second.Status)
	}
}

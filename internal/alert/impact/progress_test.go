package impact

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

func TestACourseStaysSmallAndKeepsItsShape(t *testing.T) {
	var c course
	e, now := &api.Event{}, route.Time(1000)
	for e.Round = 1; e.Round <= 10; e.Round++ {
		e.BeganAt, e.ClosedAt = wire.Stamp(now), nil
		for s := range uint32(300) {
			now += 1000
			e.Tally = &api.Tally{Reported: min(s+1, 3) * 1_000_000, States: map[string]uint32{"changed": s * 10_000}}
			c.add(now, e)
		}
		if e.ClosedAt = wire.Stamp(now); !c.add(now, e) || c.add(now+1000, e) {
			t.Fatal("a round's end must be noted once")
		}
		now += 60_000
	}
	if len(c.Points) > mostPoints || !slices.IsSortedFunc(c.Points, func(a, b point) int { return int(a.At - b.At) }) {
		t.Fatalf("%d points: %v", len(c.Points), c.Points)
	}
	for round := range uint32(10) {
		began := 1000 + route.Time(round)*360_000
		for _, want := range []point{{At: began, Round: round + 1}, {At: began + 300_000, Round: round + 1, Reported: 3e6, Verified: 2.99e6, Closed: true}} {
			if !slices.Contains(c.Points, want) {
				t.Errorf("%+v was thinned away", want)
			}
		}
		if !slices.ContainsFunc(c.Points, func(p point) bool { return p.At == began+3000 && p.Reported == 3e6 }) {
			t.Errorf("round %d has lost the moment at which all was found", round+1)
		}
	}
}

func TestOnlyGrowthThatFollowsALullAndLastsIsAStage(t *testing.T) {
	var c course
	for _, p := range [][2]uint32{{0, 0}, {5, 50}, {12, 100}, {60, 150}, {62, 400}, {100, 900}, {105, 400}, {150, 420}} {
		c.Points = append(c.Points, point{At: route.Time(1000 * p[0]), Round: 1, Reported: p[1]})
	}
	all := 420.0
	if got, want := c.stages(1), []digest.Stage{{At: 60_000, Share: 1 - 100/all}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

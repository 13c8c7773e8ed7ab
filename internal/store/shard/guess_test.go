package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

func refused(hops string) route.Route { return routetest.Ending(hops, route.Unreachable) }

func refusalOf(old, next string) []detour.Detour {
	d, _ := detour.Traced("", reached(old), refused(next), nil)
	return []detour.Detour{d}
}

func (f *fixture) checkIn(manner probe.Manner, dest string, ttl uint8, hop string, at int) {
	f.result(probe.Result{Dest: addr(dest), At: second(at), TTL: ttl, Hop: addr(hop), Manner: manner})
}

// newRoute returns the new route of a path in event 1.
func (f *fixture) newRoute(dest string) (s Served) {
	l, err := f.Ledger(1, 1)
	f.ok(err)
	f.ok(f.EventPaths(EventView{Ledger: l}, f.VP("vp"), []routeset.Dest{f.dest(dest)}, func(p EventPath) { s = p.New }))
	return s
}

func TestARefusedCheckOutranksTheOtherPathsDetour(t *testing.T) {
	f, _ := failB(t)
	f.checkIn(probe.Refused, "w", 2, "A", 12)
	f.checkIn(probe.Refused, "z", 3, "E", 12)
	f.restart()
	f.update(EventUpdate{ID: 1, Round: 1, Moves: []Move{f.moves(ledger.Changed, "w z")}})
	for range 2 {
		for dest, hops := range map[string]string{"w": "A", "z": "A E"} {
			if s := f.newRoute(dest); s.Evidence != Predicted || !s.Route.Equal(refused(hops)) {
				t.Errorf("%s was refused after %s, and is served %v", dest, hops, s.Route)
			}
		}
		f.update(EventUpdate{ID: 1, Round: 1, Close: event.Undone})
		f.restart()
	}
}

func TestNoPredictionContradictsThePathsCheck(t *testing.T) {
	for name, c := range map[string]struct {
		ways   []detour.Detour
		manner probe.Manner
		ttl    uint8
		hop    string
	}{
		"it came back to a hop":          {detourOf("A B C y", "A E C y"), probe.Unsaid, 2, "A"},
		"it got past the others' break":  {refusalOf("A B C y", "A"), probe.Admitted, 2, "E"},
		"the refusing hop let it run on": {refusalOf("A B C y", "A"), probe.Admitted, 2, "A"},
	} {
		f := newFixture(t)
		f.load("vp", "A B C x")
		f.checkIn(c.manner, "x", c.ttl, c.hop, 11)
		f.update(EventUpdate{ID: 1, Round: 1, Began: second(10), Detours: c.ways, Moves: []Move{f.moves(ledger.Changed, "x")}})
		if s := f.newRoute("x"); s.Evidence != NotKnown {
			t.Errorf("%s, and is served %v", name, s.Route)
		}
	}
}

func TestAPathGetsNoPredictionWhileItsLikesFareDifferently(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C F x", "A B C G y", "A B C H z", "A B C H w")
	f.checkIn(probe.Admitted, "w", 2, "E", 11)
	f.update(EventUpdate{
		ID: 1, Round: 1, Began: second(10), Detours: append(refusalOf("A B C F u", "A"), detourOf("A B C G v", "A E C G v")...),
		Moves: []Move{f.moves(ledger.InferredChanged, "x y z"), f.moves(ledger.Changed, "w")},
	})
	f.want(f.served(&event.Event{ID: 1, Round: 1}),
		"inferred_changed: A B C F x > A?; inferred_changed: A B C G y > A E C G y?; inferred_changed: A B C H z > -; changed: A B C H w > A E C H w?")
}

package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestASiteThatComesLaterRevisesNoOldRoute(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	broken := reached("A")
	broken.Stop = route.Unreachable
	cut, _ := detour.Traced("", reached("A B C y"), broken, nil)
	f.update(EventUpdate{ID: 1, Round: 1, Began: second(10), Detours: []detour.Detour{cut}, Moves: []Move{f.moves(ledger.InferredChanged, "x")}})
	c := f.trace("A E C x", 52).Change
	f.decide(Decisions{
		Fates:  []Fate{{c.Key, InEvent, 2}},
		Events: []EventUpdate{{ID: 2, Round: 1, Began: second(51), Moves: []Move{f.moves(ledger.Changed, "x")}}},
	})
	before := f.attached()
	f.update(EventUpdate{ID: 2, Round: 1, Began: second(51), Left: reached("B").Hops})
	f.want(len(before), "1")
	for path, now := range f.attached() {
		f.want(now, before[path])
	}
}

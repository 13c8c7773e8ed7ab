package shard

import (
	"fmt"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestAPathIsPresumedBackUntilItsOwnProbeSpeaks(t *testing.T) {
	f, dests := newFixture(t), []string{"x", "y", "z"}
	for i := range smallestBatch {
		dests = append(dests, fmt.Sprint("198.18.0.", i))
	}
	var routes []string
	for _, d := range dests {
		routes = append(routes, "A B C "+d)
	}
	f.load("vp", routes[1:]...)
	f.apply(Entry{Now: second(300)})
	f.loadAt(298, "vp", routes[0]) // so late that only its history says that it is no detour
	f.update(EventUpdate{ID: 1, Round: 1, Left: reached("B").Hops, Moves: []Move{f.moves(ledger.InferredChanged, strings.Join(dests, " "))}})
	f.undo(1, 1, 360)
	presumed := func() (names []string) {
		for _, d := range dests[:3] {
			if p, ok := f.VP("vp").Presumed(f.dest(d), f.Now()); ok && p.MostAway == 40_000 && f.VP("vp").Staleness(f.dest(d), f.Now()) != Fresh {
				names = append(names, d)
			}
		}
		return names
	}
	f.check("x", 1, "A", 361)
	f.want(presumed(), "[]")

	word := Presume{Presumption: Presumption{Event: 1, Round: 1, Checked: 100, MostAway: 40_000}}
	f.decide(Decisions{Presume: []Presume{word}})
	f.restart()
	f.want(presumed(), "[x y z]")
	f.check("x", 1, "A", 362)
	f.check("y", 2, "B", 362)
	f.check("z", 2, "D", 362)
	f.want(presumed(), "[x]")

	word.Except = []route.VP{"vp"}
	f.decide(Decisions{Presume: []Presume{word}})
	f.want(presumed(), "[]")
}

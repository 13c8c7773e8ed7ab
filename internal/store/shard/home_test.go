package shard

import (
	"fmt"
	"testing"

	"changewatch.dev/changewatch/internal/store/ledger"
)

func (f *fixture) home(name string) string {
	r, ok := f.Home(f.Event(2), f.VP("vp"), f.dest(name))
	return fmt.Sprint(ok, " ", spell(r))
}

// followWith has a second event take x off a hop while the first is open.
func (f *fixture) followWith(hop, onto string) {
	c := f.trace(onto, 20).Change
	f.decide(Decisions{Fates: []Fate{{c.Key, InEvent, 2}}, Events: []EventUpdate{{
		ID: 2, Round: 1, Began: second(20), Left: reached(hop).Hops, Moves: []Move{f.moves(ledger.Changed, "x")},
	}}})
}

func TestAPathThatADetourBroughtToAnEventHasAHomeOnceThatIsUndone(t *testing.T) {
	f, _ := failB(t)
	f.followWith("E", "A F C x")
	f.want(f.home("x"), "false ")
	f.undo(1, 1, 30)
	f.want(f.home("x"), "true A B C x")
}

func TestAnEventsOwnDetourIsNoHomeHoweverLongAnotherLinkFlaps(t *testing.T) {
	f, _ := failB(t)
	f.followWith("C", "A E G x")
	f.undo(1, 1, 30)
	for i := range 2 * longestCourse {
		f.trace([]string{"A B G x", "A E G x"}[i%2], 40+5*i)
		f.want(f.home("x"), "false ")
	}
}

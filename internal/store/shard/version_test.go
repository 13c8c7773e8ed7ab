package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/replica/roster"
)

func TestAVersionHoldsFromItsFirstEntryOn(t *testing.T) {
	f := newFixture(t)
	f.apply(Entry{Version: roster.FirstVersion})
	f.restart()
	f.want([]bool{f.Follows(roster.FirstVersion), f.Follows(roster.SecondVersion)}, "[true false]")
	f.apply(Entry{Version: roster.SecondVersion})
	f.apply(Entry{Version: roster.FirstVersion})
	f.restart()
	f.want(f.Follows(roster.SecondVersion), "true")
}

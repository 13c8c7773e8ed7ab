package routeset

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestOnlyPathsWithNeighboursTakeAPage(t *testing.T) {
	for stride, pages := range map[int]int{1: 4, pageSize: 0} {
		var dests []Dest
		one, all := New(NewTable()), New(NewTable())
		for i := range 4 * pageSize {
			dests = append(dests, Dest(i*stride))
			one.Refresh(dests[i], 1, Probed)
		}
		all.stamps.reserve(slices.Values(dests))
		if got, reserved := len(one.stamps.paged.pages), len(all.stamps.paged.pages); got != pages || reserved != pages {
			t.Errorf("paths %d apart take %d pages one by one and %d at once, want %d", stride, got, reserved, pages)
		}
	}
}

func TestStampsAndTheirLoansKeepEveryTimeAsPagesComeIntoUse(t *testing.T) {
	r, s, want := rand.New(rand.NewPCG(1, 1)), New(NewTable()), map[Dest]stamp{}
	draw := func() Dest { return Dest(r.IntN(pageSize << r.IntN(10))) } // crowded at the low end
	for round := range 50 {
		lent, then := s.lend(), maps.Clone(want)
		for i := range 200 {
			if d := draw(); i%5 == 0 {
				s.setStamp(d, stamp{})
				delete(want, d)
			} else {
				want[d] = newStamp(route.Time(1+r.IntN(100)), 200, Probed)
				s.setStamp(d, want[d])
			}
		}
		if round%7 == 0 {
			s.stamps.reserve(slices.Values(slices.Repeat([]Dest{draw()}, pageWorth)))
		}
		dests := slices.Sorted(maps.Keys(then))
		for i, st := range lent.read(Bitmap(dests), nil) {
			if st != then[dests[i]] {
				t.Fatalf("round %d: the loan has %v for %d, want %v", round, st, dests[i], then[dests[i]])
			}
		}
		lent.end()
		late := slices.DeleteFunc(slices.Sorted(maps.Keys(want)), func(d Dest) bool { return want[d].measured() <= 50 })
		if !slices.Equal(s.MeasuredAfter(50), late) {
			t.Fatalf("round %d: other paths were measured late than were set", round)
		}
		for d := range Dest(pageSize << 9) {
			if got := s.stamps.get(d); got != want[d] {
				t.Fatalf("round %d: %d has %v, want %v", round, d, got, want[d])
			}
		}
	}
}

package belief

import (
	"math/rand/v2"
	"testing"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/store/routeset"
)

func TestPackedCellsGiveTheNearestOfAllSamples(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	draw := func() Sample {
		origin := rng.IntN(1 + rng.IntN(40))
		class := atlas.Class{Origin: atlas.Origin(origin), Alike: routeset.Dest(10*origin + rng.IntN(6))}
		return Sample{Row: Row{rng.Uint32N(8), rng.Uint32N(5)}, Class: class, Moved: rng.IntN(3) == 0}
	}
	var packed cells
	var all []Sample
	for range 3000 {
		s := draw()
		var counts [nearnesses]Count
		for _, o := range all {
			switch {
			case o.Class.Origin != s.Class.Origin || o.Row.leg != s.Row.leg:
			case o.Class != s.Class:
				counts[SameLegAndOrigin].Add(o.Moved)
			case o.Row != s.Row:
				counts[SameLegAndAlike].Add(o.Moved)
			default:
				counts[Twin].Add(o.Moved)
			}
		}
		want := Twin
		for want > SameProvider && counts[want].Total() == 0 {
			want--
		}
		if got, count := nearest(packed.of(s.Class.Origin), s.Row, s.Class.Alike); got != want || count != counts[want] {
			t.Fatalf("after %d samples %+v has %v at nearness %d, want %v at %d", len(all), s, count, got, counts[want], want)
		}
		all = append(all, s)
		packed.add(s.Row, s.Class, s.Moved)
	}
}

func TestRecordsAddUpByWitnessLegAndSource(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var rs records
	counts := map[standing]Count{}
	for range 3000 {
		w := witness{Nearness(rng.IntN(2)), lean(rng.IntN(2)), rank(rng.IntN(ranks))}
		s := standing{w, lean(rng.IntN(int(leans))), lean(rng.IntN(int(leans)))}
		var want [3]Count
		for o, c := range counts {
			for i, like := range [...]bool{true, o.leg == s.leg, o.source == s.source} {
				if like && o.witness == w {
					want[i] = want[i].Plus(c)
				}
			}
		}
		if all, byLeg, bySource := rs.like(s); [3]Count{all, byLeg, bySource} != want || rs.of(s.key()) != counts[s] {
			t.Fatalf("%+v has %v, and its likes %v, %v and %v. Want %v and %v", s, rs.of(s.key()), all, byLeg, bySource, counts[s], want)
		}
		c, moved := counts[s], rng.IntN(2) == 0
		c.Add(moved)
		counts[s] = c
		rs.add(s.key(), moved)
	}
}

func TestClassesKeepTheirNumbersAsTheyGrowMany(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var ns numbers
	plain := map[routeset.Dest]classNumber{}
	for n := range classNumber(3 * fewClasses) {
		d := routeset.Dest(rng.IntN(100 + 4*int(n)))
		if ns.of(d) != plain[d] {
			t.Fatalf("of %d classes, that of destination %d has the number %d, want %d", len(plain), d, ns.of(d), plain[d])
		}
		plain[d] = n + 1
		ns.set(d, n+1)
	}
}

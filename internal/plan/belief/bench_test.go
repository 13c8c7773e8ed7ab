package belief_test

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"changewatch.dev/changewatch/internal/plan/alike"
	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// BenchmarkHearing has a shard take in all the samples of a large event, at 20 sites.
func BenchmarkHearing(b *testing.B) {
	const samples = 400_000
	live := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	before := live()
	var models [20]*belief.Model
	for b.Loop() {
		rng := rand.New(rand.NewPCG(1, 2))
		word := belief.NewWord(func(c atlas.Class) []alike.Upstream {
			return []alike.Upstream{alike.UpstreamOf(0, route.ASN(c.Origin%500), 1), alike.UpstreamOf(0, route.ASN(500+c.Origin%30), 2)}
		})
		for i := range models {
			models[i] = belief.New(word, belief.Count{})
		}
		for range samples {
			m, n := models[rng.IntN(1+rng.IntN(len(models)))], rng.IntN(1+rng.IntN(35_000))
			class := atlas.Class{Origin: atlas.Origin(1 + n/2), Alike: routeset.Dest(7 * n)}
			m.Add(belief.Sample{Row: m.Row(belief.Source(rng.IntN(400)), belief.Leg(n/2%200*4+rng.IntN(4))), Class: class, Moved: n/2%5 == 0, Fair: true})
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*samples), "ns/sample")
	b.ReportMetric((live()-before)/samples, "live-B/sample")
	runtime.KeepAlive(&models)
}

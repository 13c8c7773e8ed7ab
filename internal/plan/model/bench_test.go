package model_test

import (
	"iter"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"testing"

	"changewatch.dev/changewatch/internal/plan/model"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/codec"
)

// fan is one shard at full size. Its routes are worked out and not stored, so that only the model is timed.
// Each has 14 hops, and one in 16 crosses the core link at TTL 7.
type fan struct{}

const fanVPs, fanDests, coreTTL = 25, 250_000, 7

func fanHop(ttl, n uint32) route.Addr {
	return route.AddrOf(netip.AddrFrom4([4]byte{240 + byte(ttl), byte(n >> 16), byte(n >> 8), byte(n)}))
}

func (fan) First(id model.PathID, buf []route.Addr) model.Trace {
	v, d := id.VP, id.Dest
	for ttl, n := range [...]uint32{v, v, v, v / 2, v / 4, v / 8, d % 16, d % 64, d % 256, d % 256, d % 4096, d % 4096, d % 16384, d} {
		buf = append(buf, fanHop(uint32(ttl+1), n))
	}
	return model.Trace{Route: route.Route{Hops: buf, Stop: route.Reached}, At: timeOf("0"), Imported: true}
}

func (fan) Fold(model.PathID, model.Trace) {}

func (fan) Describe(id model.PathID) (route.VP, model.Class) {
	return route.VP("abcdefghijklmnopqrstuvwxy"[id.VP : id.VP+1]), model.Class{Origin: id.Dest % 16384, Dest: id.Dest}
}

func (fan) Through(int, route.Addr) iter.Seq[model.PathID] { return func(func(model.PathID) bool) {} }

func drawPath(rng *rand.Rand, moved bool) model.PathID {
	id := model.PathID{VP: rng.Uint32N(fanVPs), Dest: rng.Uint32N(fanDests) | 1}
	if moved {
		id.Dest &^= 15
	}
	return id
}

// failure returns a shard whose core link has been down for a minute, and a function that gives it another second's facts.
func failure() (c *model.Cluster, now *route.Time, second func()) {
	origins, rng := &asn.Table{}, rand.New(rand.NewPCG(1, 1))
	for ttl := range uint32(16) {
		origins.Add(netip.PrefixFrom(fanHop(ttl, 0).IP(), 8), route.ASN(1+ttl/3))
	}
	c, now = model.NewCluster(1, fan{}, origins), new(timeOf("1"))
	second = func() {
		*now += 1000
		for i := range 250 {
			id := drawPath(rng, true)
			t := model.Trace{Route: fan{}.First(id, nil).Route, At: *now}
			if t.Hops[coreTTL-1] = fanHop(coreTTL, 16); i < 16 {
				c.Shards[0].AddTrace(id, t)
			} else {
				c.Shards[0].AddCheck(id, model.Check{At: *now, TTL: coreTTL, Hop: t.Hops[coreTTL-1]})
			}
		}
	}
	for range 60 {
		second()
	}
	c.Settle(*now)
	return c, now, second
}

func liveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// Run it with -benchtime 15000000x for the 35 minutes that a shard keeps.
func BenchmarkConfirmation(b *testing.B) {
	c, now, _ := failure()
	rng, buf, before := rand.New(rand.NewPCG(2, 2)), make([]route.Addr, 0, route.MaxHops), liveBytes()
	for b.Loop() {
		id, ttl := drawPath(rng, false), 1+rng.IntN(14)
		c.Shards[0].AddCheck(id, model.Check{At: *now, TTL: uint8(ttl), Hop: fan{}.First(id, buf).Hops[ttl-1]})
	}
	b.ReportMetric((liveBytes()-before)/float64(b.N), "B/check")
	runtime.KeepAlive(c)
}

func BenchmarkRouteAt(b *testing.B) {
	c, now, _ := failure()
	for _, test := range []struct {
		name    string
		crosses bool
		without []model.Link
	}{{"untouched", false, nil}, {"predicted", true, nil}, {"without", true, []model.Link{{Hop: fanHop(coreTTL, 0)}}}} {
		b.Run(test.name, func(b *testing.B) {
			var p model.Path
			for rng := rand.New(rand.NewPCG(3, 3)); b.Loop(); {
				c.Shards[0].Path(drawPath(rng, test.crosses), &p)
				if a := c.Board.RouteAt(&p, *now, test.without...); (len(a.By) > 0) != (test.crosses && test.without == nil) {
					b.Fatalf("a path is on %v", a.Route)
				}
			}
		})
	}
}

func BenchmarkMovedBy(b *testing.B) {
	c, now, _ := failure()
	var p model.Path
	for rng := rand.New(rand.NewPCG(3, 3)); b.Loop(); {
		if c.Shards[0].Path(drawPath(rng, true), &p); len(c.Board.MovedBy(&p, *now)) != 1 {
			b.Fatal("a path has not moved")
		}
	}
}

// Its cost grows with the age of the switch, so run it with -benchtime 60x.
func BenchmarkSecondOfAFailure(b *testing.B) {
	c, now, second := failure()
	sent, logged := 0, 0
	c.Overhear = func(reports []model.Report, news model.News) {
		sent, logged = sent+len(must(codec.Marshal(reports))), logged+len(must(codec.Marshal(news)))
	}
	for b.Loop() {
		second()
		c.Settle(*now)
	}
	b.ReportMetric(float64(sent)/float64(b.N), "sent-B/op")
	b.ReportMetric(float64(logged)/float64(b.N), "logged-B/op")
}

package pace

import (
	"changewatch.dev/changewatch/internal/route"
)

// Loads holds each shard's latest report of its Cap. The zero value is ready to use.
type Loads struct{ shards []reported }

type reported struct {
	at    route.Time
	rates map[route.Addr]float32
}

// Exchange takes in a shard's report, and returns what the others send to each of its routers.
func (ls *Loads) Exchange(now route.Time, shard int, loads []Load) (others []float32) {
	if len(loads) == 0 {
		return nil
	}
	for len(ls.shards) <= shard {
		ls.shards = append(ls.shards, reported{})
	}
	own := reported{now, map[route.Addr]float32{}}
	ls.shards[shard], others = reported{}, make([]float32, len(loads))
	for i, l := range loads {
		for _, hop := range l.Hops {
			own.rates[hop] = l.Rate
		}
		for _, s := range ls.shards {
			var rate float32
			for _, hop := range l.Hops {
				rate = max(rate, s.rates[hop])
			}
			if now.Sub(s.at) < 3*reportEvery {
				others[i] += rate
			}
		}
	}
	ls.shards[shard] = own
	return others
}

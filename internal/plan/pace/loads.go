package pace

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Loads holds each shard's latest report of its Cap. The zero value is ready to use.
type Loads struct {
	shards []reported
	// byHop has all the reports. Looking each hop up in each of them would grow with the square of the shards.
	byHop map[route.Addr]*senders
}

type reported struct {
	at   route.Time
	hops []*senders
}

type senders struct {
	hop route.Addr
	all []sender
}

type sender struct {
	shard int32
	rate  float32
}

// Exchange takes in a shard's report, and returns what the others send to each of its routers.
func (ls *Loads) Exchange(now route.Time, shard int, loads []Load) (others []float32) {
	if len(loads) == 0 {
		return nil
	}
	if ls.byHop == nil {
		ls.byHop = map[route.Addr]*senders{}
	}
	for len(ls.shards) <= shard {
		ls.shards = append(ls.shards, reported{})
	}
	var left []*senders
	for i, old := range ls.shards {
		if i == shard || now.Sub(old.at) >= 3*reportEvery {
			for _, to := range old.hops {
				to.all = slices.DeleteFunc(to.all, func(s sender) bool { return int(s.shard) == i })
			}
			left, ls.shards[i] = append(left, old.hops...), reported{}
		}
	}
	own := reported{now, make([]*senders, 0, len(loads))}
	others, rates := make([]float32, len(loads)), make([]float32, len(ls.shards))
	for i, l := range loads {
		clear(rates)
		for _, hop := range l.Hops {
			to := ls.byHop[hop]
			if to == nil {
				to = &senders{hop: hop}
				ls.byHop[hop] = to
			}
			for _, s := range to.all {
				rates[s.shard] = max(rates[s.shard], s.rate)
			}
			if n := len(to.all) - 1; n >= 0 && int(to.all[n].shard) == shard { // a new atlas has given the hop to another router
				to.all = to.all[:n]
			}
			to.all, own.hops = append(to.all, sender{int32(shard), l.Rate}), append(own.hops, to)
		}
		rates[shard] = 0
		var sum float32
		for _, rate := range rates {
			sum += rate
		}
		others[i] = sum
	}
	ls.shards[shard] = own
	for _, to := range left {
		if len(to.all) == 0 {
			delete(ls.byHop, to.hop)
		}
	}
	return others
}

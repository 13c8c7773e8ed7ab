package rival

import (
	"hash/fnv"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

const (
	// A rank's share of its zone counts for so many probes, and its chance for so many at each vantage point.
	shareWeight, rankWeight = 2, 8
	// enoughHits settles a rank's chance, so that shards stop telling each other of it.
	enoughHits = 100
)

// tally counts probes, and those of them that found a change.
type tally struct{ Probes, Hits int }

// A probe misses or hits, and a trace may show that a hit was none.
var miss, hit, mistake = tally{1, 0}, tally{1, 1}, tally{0, -1}

func (t *tally) add(more tally) { t.Probes, t.Hits = t.Probes+more.Probes, t.Hits+more.Hits }

// rate begins at a prior that counts for so many probes.
func (t tally) rate(prior, weight float64) float64 {
	return (float64(t.Hits) + weight*prior) / (float64(t.Probes) + weight)
}

// rankID is the same in every shard.
type rankID struct {
	Event event.ID
	Pass  int
	Hops  uint64
}

// rank is the paths that cross a whole zone, or one hop of it. One with no hops is of kin.
type rank struct {
	id rankID
	// crossed holds the hops that they cross, and hops those of them that are on the zone's old side.
	crossed, hops []route.Addr
	// share is that of its zone which they cross or, if it is more, that of the event's zones which have the hop.
	share float64
	// all is what its probes have shown in all shards.
	all *tally
	// waiting counts this shard's probes under way, and found its hits.
	waiting, found int
}

func (q *inquiry) newRank(crossed, hops []route.Addr, share float64) *rank {
	sum := fnv.New64a()
	for _, hop := range crossed {
		sum.Write(hop[:])
	}
	id := rankID{q.ID, q.pass, sum.Sum64()}
	return &rank{id: id, crossed: crossed, hops: hops, share: share, all: q.tally(id)}
}

func (q *inquiry) tally(id rankID) *tally {
	if q.tallies[id] == nil {
		q.tallies[id] = &tally{}
	}
	return q.tallies[id]
}

// open reports whether a rank may have one more probe under way. It starts slowly, since most zones reach into the core,
// and all vantage points would spend their budgets there before the first reply was in.
func (r *rank) open() bool {
	return r.waiting < 2+2*r.found+r.all.Probes/32
}

// queue holds one vantage point's paths of a rank that are still to be probed.
type queue struct {
	*rank
	q *inquiry
	// paths is nil until its turn first comes. again holds those on which a probe has been unclear.
	paths *roaring.Bitmap
	again roaring.Bitmap
	own   tally
	// out counts its probes under way. Until resting, the hop that it last aimed at has no turn.
	out     int
	resting route.Time
	// dropped says that it has left its vantage point's queues for good.
	dropped bool
}

func (own *queue) done() bool { return own.paths != nil && own.paths.IsEmpty() }

// chance begins at the share of the zone crossed, and moves to the share of probes that found a change, here or anywhere.
func (own *queue) chance() float64 {
	return own.own.rate(own.all.rate(own.share, shareWeight), rankWeight)
}

// news is what a shard's probes have added to a rank's tally, or the destination of a changed path that they have found.
type news struct {
	Rank rankID
	More tally
	Dest route.Addr
}

// count takes in the result of one of a queue's probes.
func (p *planner) count(own *queue, more tally) {
	own.found += more.Hits
	own.own.add(more)
	if own.all.add(more); own.all.Hits < enoughHits {
		i, known := p.newsAt[own.id]
		if !known {
			i, p.newsAt[own.id], p.news = len(p.news), len(p.news), append(p.news, news{Rank: own.id})
		}
		p.news[i].More.add(more)
	}
}

// tellTallies returns the news for the other shards, or nil.
func (p *planner) tellTallies() []byte {
	if len(p.news) == 0 {
		return nil
	}
	encoded, _ := codec.Marshal(p.news) // plain data always encodes
	p.news = p.news[:0]
	clear(p.newsAt)
	return encoded
}

func (p *planner) hearTallies(encoded []byte) {
	var all []news
	_ = codec.Unmarshal(encoded, &all) // without them it only probes more
	for _, n := range all {
		switch i, known := p.inquiryOf(n.Rank.Event); {
		case !known:
		case n.Dest.Answers():
			p.hearKin(p.inquiries[i], n.Dest)
		case n.Rank.Pass >= p.inquiries[i].pass:
			p.inquiries[i].tally(n.Rank).add(n.More)
		}
	}
}

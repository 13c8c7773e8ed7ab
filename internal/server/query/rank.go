package query

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/room"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// load is some paths, with the sum of their destinations' weights.
type load struct {
	_      struct{} `cbor:",toarray"`
	Paths  uint32
	Weight float64
}

// loads adds up paths by something that they have in common.
type loads map[string]load

func (l loads) add(key string, more load) {
	l[key] = load{Paths: l[key].Paths + more.Paths, Weight: l[key].Weight + more.Weight}
}

// victims are an event's reported paths at one shard.
type victims struct {
	VPs, Origins, Labels loads
}

type victimsQuestion struct {
	Round  round
	Filter filter
	known  profiles
}

// A ranking holds about so many bytes for each destination, and for each of its labels.
const rankedDest, rankedLabel = 256, 400

// roomToRank waits for the memory to rank so many paths at most.
func (a *answer) roomToRank(paths int) (done func(), err error) {
	var dests, labels int
	for index := range a.store.Shards() {
		_ = a.store.Shard(index, func(s *shard.State) error { // one that is elsewhere has much the same destinations
			dests = max(dests, s.Table().Dests())
			return nil
		})
	}
	a.store.Catalog(func(c *catalog.State) {
		const sampled = 16
		common := c.Common()
		for i := range min(sampled, len(common)) {
			labels = max(labels, len(c.Labels(common[i*len(common)/min(sampled, len(common))])))
		}
		dests = max(dests, len(common))
	})
	return room.Work(a.ctx, int64(min(paths, dests))*int64(rankedDest+labels*rankedLabel))
}

// rank fills in who is affected most.
func (a *answer) rank(e *event.Event, f filter, top int, res *api.GetEventResponse) error {
	paths := math.MaxInt // it reads the destinations that a filter leaves out too
	if f.anyDest() {
		paths = int(res.GetEvent().GetTally().GetReported())
	}
	done, err := a.roomToRank(paths)
	if err != nil {
		return err
	}
	defer done()
	parts, err := victimsOp.askAll(a, a.shardsOf(f.VP), &victimsQuestion{Round: roundOf(e), Filter: f})
	if err != nil {
		return err
	}
	rankAll(parts, top, res)
	return nil
}

func rankAll(parts []*victims, top int, res *api.GetEventResponse) {
	ranked := func(of func(*victims) loads, fold func(string) string) (shares []*api.Share) {
		byKey := map[string]*api.Share{}
		for _, part := range parts {
			for name, l := range of(part) {
				key := fold(name)
				share := byKey[key]
				if share == nil {
					share = &api.Share{Name: name}
					byKey[key], shares = share, append(shares, share)
				}
				share.Name, share.Paths, share.Weight = min(share.GetName(), name), share.GetPaths()+l.Paths, share.GetWeight()+l.Weight
			}
		}
		slices.SortFunc(shares, func(a, b *api.Share) int {
			if order := cmp.Or(cmp.Compare(b.GetWeight(), a.GetWeight()), cmp.Compare(b.GetPaths(), a.GetPaths())); order != 0 {
				return order
			}
			return cmp.Compare(fold(a.GetName()), fold(b.GetName()))
		})
		return shares
	}
	exactly := func(name string) string { return name }
	vps := ranked(func(v *victims) loads { return v.VPs }, exactly)
	for _, vp := range vps {
		res.Weight += vp.GetWeight()
	}
	origins := ranked(func(v *victims) loads { return v.Origins }, exactly)
	labels := ranked(func(v *victims) loads { return v.Labels }, wire.FoldLabel)
	res.TopVantagePoints, res.TopOrigins, res.TopLabels = vps, origins, labels
	wire.CutRankings(res, top)
}

// victimsOp takes time for the event's paths alone, however many destinations the shard has.
var victimsOp = newOp("ranking", func(r *read, q *victimsQuestion) (*victims, error) {
	sets, from := map[route.VP]*roaring.Bitmap{}, r.sources(q.Filter)
	var addrs []route.Addr
	var dests destSets
	var err error
	rest := q.Filter
	if rest.StandIn != nil { // a destination alone does not tell whether it passes
		if dests, err = r.matching(rest); err != nil {
			return nil, err
		}
		rest = filter{}
	}
	err = r.step(func(s *shard.State) error {
		l, err := ledgerOf(s, q.Round, s.Ledger)
		for vp, account := range l.Accounts() {
			if account.Counts().Reported() > 0 && from(vp.Name) {
				sets[vp.Name] = dests.at(vp).narrow(account.In(ledger.Changed, ledger.InferredChanged))
			}
		}
		_, addrs = s.Table().Numbered()
		return cmp.Or(err, q.Round.keptBy(s))
	})
	if err != nil {
		return nil, err
	}
	return r.victimsAmong(sets, addrs, rest, &q.known)
})

func (q *victimsQuestion) sumUp(v *victims) { q.known.sumUp(v) }

// victimsAmong adds up those of some paths that pass a filter: by vantage point in its result, and otherwise in known.
// addrs are the shard's destinations.
func (r *read) victimsAmong(sets map[route.VP]*roaring.Bitmap, addrs []route.Addr, f filter, known *profiles) (*victims, error) {
	v, hit := &victims{loads{}, loads{}, loads{}}, roaring.FastOr(slices.Collect(maps.Values(sets))...)
	atOnce := min(hit.GetCardinality(), destsAtOnce)
	each, buf, paths := make([]profile, atOnce), make([]uint32, atOnce), make([]uint32, atOnce)
	for rest := hit.ManyIterator(); ; {
		dests := buf[:rest.NextMany(buf)]
		if len(dests) == 0 {
			return v, nil
		}
		each, err := known.of(each[:0], r, f, dests, addrs)
		if err == nil {
			err = r.work(func() error {
				spread(dests, each, sets, paths, v.VPs)
				return nil
			})
		}
		if err != nil {
			return nil, err
		}
		known.count(each, paths[:len(dests)])
	}
}

// spread counts the paths to each of some destinations, and adds them up by vantage point.
func spread(dests []uint32, each []profile, sets map[route.VP]*roaring.Bitmap, paths []uint32, byVP loads) {
	clear(paths)
	for vp, set := range sets {
		var sum load
		i, rest := 0, set.Iterator()
		for rest.AdvanceIfNeeded(dests[0]); rest.HasNext(); {
			d := rest.Next()
			if d > dests[len(dests)-1] {
				break
			}
			for dests[i] < d {
				i++
			}
			if each[i].kind != 0 {
				paths[i], sum.Paths, sum.Weight = paths[i]+1, sum.Paths+1, sum.Weight+each[i].weight
			}
		}
		if sum.Paths > 0 {
			byVP.add(string(vp), sum)
		}
	}
}

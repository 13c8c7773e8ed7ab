package rival

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

const (
	// beside is how many destinations on either side of a changed path's are its kin.
	beside = 3
	// mostTold bounds the destinations of one event that a shard tells the others of. They find a large event's themselves.
	mostTold = 200
)

// kin ranks some of the paths that cross an event's zones ahead of the rest: those to a destination that has changed
// at another vantage point, and those to the addresses beside it. The published method has no such step.
type kin struct {
	// dests holds the destinations of changed paths, and fresh those that have no queues yet.
	dests, fresh roaring.Bitmap
	// found and beside hold each vantage point's changed paths, and the neighbours that have no queue yet.
	found, beside map[*vantage]*roaring.Bitmap
	queues        map[kinQueue]*queue
}

type kinQueue struct {
	v    *vantage
	rank uint64
}

// The ranks of kin are named by numbers that no hash of hops is likely to be.
const sameDest, nextDest = 1, 2

func setAt(sets *map[*vantage]*roaring.Bitmap, v *vantage) *roaring.Bitmap {
	if *sets == nil {
		*sets = map[*vantage]*roaring.Bitmap{}
	}
	if (*sets)[v] == nil {
		(*sets)[v] = roaring.New()
	}
	return (*sets)[v]
}

// noteKin takes in a changed path.
func (p *planner) noteKin(q *inquiry, v *vantage, d routeset.Dest) {
	if !p.fansOut {
		return
	}
	if setAt(&q.kin.found, v).CheckedAdd(uint32(d)) {
		p.addBeside(setAt(&q.kin.beside, v), d)
	}
	if q.kin.add(d) && q.kin.dests.GetCardinality() <= mostTold {
		p.news = append(p.news, news{Rank: rankID{Event: q.ID}, Dest: p.state.Table().Addr(d)})
	}
}

func (p *planner) addBeside(set *roaring.Bitmap, d routeset.Dest) {
	set.AddRange(uint64(max(int(d)-beside, 0)), uint64(min(int(d)+beside+1, p.state.Table().Dests())))
}

func (p *planner) hearKin(q *inquiry, dest route.Addr) {
	if d, known := p.state.Table().DestOf(dest); known {
		q.kin.add(d)
	}
}

func (k *kin) add(d routeset.Dest) bool {
	return k.dests.CheckedAdd(uint32(d)) && k.fresh.CheckedAdd(uint32(d))
}

// startKinOver has all kin queued again.
func (p *planner) startKinOver(k *kin) {
	k.fresh.Or(&k.dests)
	for v, found := range k.found {
		for d := range routeset.Dests(found) {
			p.addBeside(setAt(&k.beside, v), d)
		}
	}
}

// queueKin adds the kin that are new to their queues.
func (p *planner) queueKin(q *inquiry) {
	k := &q.kin
	for i := 0; i < len(p.vantages) && (len(k.beside) > 0 || !k.fresh.IsEmpty()); i++ {
		v := p.vantages[i]
		q.queueKin(v, sameDest, &k.fresh)
		q.queueKin(v, nextDest, k.beside[v])
	}
	k.fresh.Clear()
	clear(k.beside)
}

func (q *inquiry) queueKin(v *vantage, name uint64, paths *roaring.Bitmap) {
	if paths == nil || paths.IsEmpty() {
		return
	}
	id, key := rankID{q.ID, q.pass, name}, kinQueue{v, name}
	if q.ranks[id] == nil {
		q.ranks[id] = &rank{id: id, share: sure / 2, all: q.tally(id)}
	}
	own := q.kin.queues[key]
	if own == nil || own.dropped || own.id != id {
		next := &queue{rank: q.ranks[id], q: q, paths: roaring.New()}
		if own != nil && own.id == id {
			next.own = own.own
		}
		own, q.kin.queues[key] = next, next
		v.enqueue(own)
	}
	own.paths.Or(paths)
}

package plan

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// origin numbers the ASes that own the shard's destinations. A destination in no known AS has one to itself.
type origin uint32

// originIndex groups destinations by origin AS, the unit in which routing policy moves them.
type originIndex struct {
	of    []origin
	as    []route.ASN
	dests [][]routeset.Dest
	byAS  map[route.ASN]origin
	// barred lists the excluded ones among the first vetted destinations.
	barred  []routeset.Dest
	vetted  int
	checked route.Time
}

func (x *originIndex) update(now route.Time, p *Planner) {
	if now.Sub(x.checked) > time.Second && x.outOfDate(p) {
		*x, p.owners = originIndex{}, nil
		for _, q := range p.inquiries.live {
			q.forgetNotes()
		}
	}
	if now.Sub(x.checked) > time.Second {
		x.checked = now
	}
	if x.byAS == nil {
		x.byAS = map[route.ASN]origin{}
	}
	for d := routeset.Dest(len(x.of)); int(d) < p.table.Dests(); d++ {
		as := p.cfg.ASOf(p.table.Addr(d))
		o, ok := x.byAS[as]
		if !ok {
			o = origin(len(x.as))
			x.as, x.dests = append(x.as, as), append(x.dests, nil)
			if as != 0 {
				x.byAS[as] = o
			}
		}
		x.of, x.dests[o] = append(x.of, o), append(x.dests[o], d)
	}
	for ; x.vetted < len(x.of); x.vetted++ {
		if d := routeset.Dest(x.vetted); p.excluded(p.table.Addr(d)) {
			x.barred = append(x.barred, d)
		}
	}
}

// outOfDate spot-checks the index against the prefix-to-AS table, which an operator can replace at any time.
func (x *originIndex) outOfDate(p *Planner) bool {
	for range min(len(x.of), 64) {
		d := p.rng.IntN(len(x.of))
		if p.cfg.ASOf(p.table.Addr(routeset.Dest(d))) != x.as[x.of[d]] {
			return true
		}
	}
	return false
}

// asOf returns the AS of a destination, or zero.
func (x *originIndex) asOf(d routeset.Dest) route.ASN {
	if int(d) >= len(x.of) {
		return 0
	}
	return x.as[x.of[d]]
}

// hopOwners holds the AS of each of the shard's hops, since looking them up is slow.
type hopOwners []route.ASN

func (o *hopOwners) of(p *Planner, id routeset.HopID) route.ASN {
	if int(id) >= len(*o) {
		o.extend(p)
	}
	return (*o)[id]
}

func (o *hopOwners) extend(p *Planner) {
	for id := len(*o); id < p.table.Hops(); id++ {
		if *o = append(*o, 0); id > 0 {
			(*o)[id] = p.cfg.ASOf(p.table.Hop(routeset.HopID(id)))
		}
	}
}

// hops returns the known hops of an AS.
func (o *hopOwners) hops(p *Planner, as route.ASN) (hops []routeset.HopID) {
	o.extend(p)
	for id, owner := range *o {
		if owner == as {
			hops = append(hops, routeset.HopID(id))
		}
	}
	p.work += uint64(len(*o) / 16)
	return hops
}

func (p *Planner) asOf(a route.Addr) route.ASN {
	if id, ok := p.table.HopID(a); ok {
		return p.owners.of(p, id)
	}
	return p.cfg.ASOf(a)
}

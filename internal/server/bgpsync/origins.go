package bgpsync

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// withdrawal is a prefix that has left the table, and holds destinations that are not the sync's.
type withdrawal struct {
	Prefix netip.Prefix `cbor:"1,keyasint"`
	Since  route.Time   `cbor:"2,keyasint"`
}

// claim is how well an announcement shows whose some space is.
type claim int

const (
	// steering is an own route that is too long to announce, such as a black hole's.
	steering claim = iota
	stranger
	operator
	customer
)

func (p *plan) claimOf(prefix netip.Prefix, origin route.ASN) claim {
	switch {
	case p.customers[origin] != "":
		return customer
	case !slices.Contains(p.own, origin):
		return stranger
	case prefix.Bits() > longest(prefix):
		return steering
	}
	return operator
}

// heir returns the AS of a withdrawn prefix: the same, so that an outage stays its own, unless the announced prefix around it has a better claim.
func (p *plan) heir(prefix netip.Prefix, origin route.ASN) route.ASN {
	for holder, owner := range p.routes.Supernets(prefix) {
		if e, _ := p.formerOf(holder); e.Withdrawn != 0 {
			continue
		}
		if p.claimOf(holder, owner) > p.claimOf(prefix, origin) {
			return owner
		}
		break
	}
	return origin
}

// holdOrigins keeps the withdrawn prefixes of others' destinations.
func (p *plan) holdOrigins() {
	withdrawn := map[netip.Prefix]bool{}
	note := func(addr route.Addr) {
		prefix, listed := p.origins.PrefixOf(addr)
		if l, ours := p.listed[addr]; !listed || ours && !l.shared {
			return
		}
		origin, _ := p.origins.Get(prefix)
		if holder, _, covered := p.routes.LookupPrefixLPM(prefix); covered && holder != prefix && p.heir(prefix, origin) == origin {
			withdrawn[prefix] = true
		}
	}
	if p.stored == nil { // no origin is from a table yet
		return
	}
	for _, addr := range p.common {
		note(addr)
	}
	for addr := range p.replies { // those of single vantage points too
		note(addr)
	}
	since := map[netip.Prefix]route.Time{}
	for _, w := range p.Held {
		since[w.Prefix] = w.Since
	}
	for _, e := range p.Entries {
		if e.Withdrawn != 0 {
			since[e.Prefix] = e.Withdrawn
		}
	}
	for _, prefix := range slices.SortedFunc(maps.Keys(withdrawn), netip.Prefix.Compare) {
		w := withdrawal{prefix, cmp.Or(since[prefix], p.now)}
		origin, _ := p.origins.Get(prefix)
		if p.now.Sub(w.Since) < p.keep() && !p.unannounced(prefix, origin) {
			p.routes.Insert(prefix, origin)
			p.next.Held = append(p.next.Held, w)
		}
	}
}

// holds reports whether a prefix is kept for its origin alone.
func (p *plan) holds(prefix netip.Prefix) bool {
	_, held := slices.BinarySearchFunc(p.next.Held, prefix, func(w withdrawal, prefix netip.Prefix) int { return w.Prefix.Compare(prefix) })
	return held
}

// ownSpace reports whether a prefix is the operator's, which a table may not show.
func (p *plan) ownSpace(prefix netip.Prefix, origin route.ASN) bool {
	return !public(prefix) || slices.Contains(p.own, origin)
}

// unannounced reports whether an origin is of own space that no sync brought, and so none may take.
func (p *plan) unannounced(prefix netip.Prefix, origin route.ASN) bool {
	if !p.ownSpace(prefix, origin) {
		return false
	}
	_, synced := slices.BinarySearchFunc(p.Own, prefix, netip.Prefix.Compare)
	return !synced || p.Load != p.load
}

// intrudes reports whether a stranger's route would take own space that was loaded, and that no later table would give back.
func (p *plan) intrudes(prefix netip.Prefix, origin route.ASN) bool {
	holder, listed := p.origins.PrefixOf(route.AddrOf(prefix.Addr()))
	if _, itself := p.origins.Get(prefix); itself {
		holder = prefix
	}
	owner, _ := p.origins.Get(holder)
	if !listed || holder.Bits() > prefix.Bits() || !p.unannounced(holder, owner) || p.claimOf(prefix, origin) != stranger {
		return false
	}
	_, _, covered := p.routes.LookupPrefixLPM(holder)
	return holder == prefix || !covered
}

// mergeOrigins keeps what the table says nothing of, and the own space that the operator has listed.
func (p *plan) mergeOrigins() {
	p.nextOrigins, p.next.Load = &asn.Table{}, p.load
	for prefix, origin := range p.origins.All() {
		if holder, _, covered := p.routes.LookupPrefixLPM(prefix); !covered || p.unannounced(prefix, origin) {
			p.nextOrigins.Add(prefix, origin)
		} else if holder != prefix {
			p.summary.OriginsChanged++
		}
		if p.ownSpace(prefix, origin) && !p.unannounced(prefix, origin) { // even if it goes, since this sync may be cut short
			p.next.Own = append(p.next.Own, prefix)
		}
	}
	for prefix, origin := range p.routes.All() {
		if p.intrudes(prefix, origin) {
			continue
		}
		p.nextOrigins.Add(prefix, origin)
		was, listed := p.origins.Get(prefix)
		if !listed || was != origin {
			p.summary.OriginsChanged++
		}
		if p.ownSpace(prefix, origin) && (!listed || !p.ownSpace(prefix, was)) {
			p.next.Own = append(p.next.Own, prefix)
		}
	}
	p.nextOrigins.KeepFurther(p.origins)
	slices.SortFunc(p.next.Own, netip.Prefix.Compare)
}

package bgpsync

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// plan is what one sync is to change.
type plan struct {
	cluster
	space
	req *api.SyncDestinationsRequest
	// former has the places of the Entries whose prefixes are in the table, or have only lately left it.
	former    map[netip.Prefix]int
	traffic   map[netip.Prefix]float64
	own       []route.ASN
	customers map[route.ASN]string

	next        record
	nextOrigins *asn.Table
	// adding is spelt out only a part at a time, since a request takes 500 bytes a row.
	adding  []rowAt
	summary *api.SyncDestinationsResponse
}

// rowAt names a row of one of the next record's entries.
type rowAt struct{ entry, row int32 }

func (p *plan) formerOf(prefix netip.Prefix) (e entry, tracked bool) {
	i, tracked := p.former[prefix]
	if tracked {
		e = p.Entries[i]
	}
	return e, tracked
}

// keep is how long a withdrawn prefix stays.
func (p *plan) keep() time.Duration {
	if p.req.GetKeep() == nil {
		return defaultKeep
	}
	return p.req.GetKeep().AsDuration()
}

func newPlan(ctx context.Context, c cluster, table *asn.Table, req *api.SyncDestinationsRequest) (*plan, error) {
	p := &plan{cluster: c, req: req, customers: map[route.ASN]string{}}
	p.summary = &api.SyncDestinationsResponse{AsOf: wire.Stamp(c.now), InTable: uint32(table.Len())}
	p.next.Cap = cmp.Or(int(req.GetMaxPrefixes()), c.Cap, defaultCap)
	if p.next.Cap > largestCap || req.GetKeep().AsDuration() < 0 {
		return nil, refuse(connect.CodeInvalidArgument, "the cap may be %d prefixes at most, and the time to keep them must not be negative", largestCap)
	}
	for _, n := range c.networks {
		switch as := route.ASN(n.GetAsn()); n.GetRelation() {
		case api.Relation_RELATION_OWN:
			p.own = append(p.own, as)
		case api.Relation_RELATION_CUSTOMER:
			p.customers[as] = cmp.Or(n.GetName(), fmt.Sprint("AS", as))
		}
	}
	if err := p.takeTable(table); err != nil {
		return nil, err
	}
	if err := p.weigh(); err != nil {
		return nil, err
	}
	for _, step := range []func(){p.holdOrigins, p.mergeOrigins, p.choose, p.tryOthers, p.listChanges} {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		step()
	}
	return p, nil
}

// takeTable refuses one that looks like a router which is still starting, or a dump that was cut short.
func (p *plan) takeTable(table *asn.Table) error {
	for prefix, origin := range table.All() {
		// Another network's private prefix says nothing of the routers that have those addresses here.
		if prefix.Bits() >= shortest && (public(prefix) || origin == 0 || slices.Contains(p.own, origin)) {
			known, listed := p.origins.Get(prefix)
			disputed := p.disputed != nil && p.disputed(prefix) // it would be expected from now on, and its alert would close
			if origin = cmp.Or(origin, cmp.Or(p.own...), known); origin == asn.Unread || disputed {
				origin = known
			}
			if listed || !disputed {
				p.routes.Insert(prefix, origin)
			}
		}
		if prefix.Bits() >= shortest {
			p.next.Sizes[prefix.Addr().BitLen()/128]++
		}
	}
	if p.summary.Unfit = uint32(table.Len() - p.routes.Size()); p.routes.Size() == 0 {
		return refuse(connect.CodeFailedPrecondition, "the table is empty, so nothing was changed")
	}
	for family, name := range []string{"IPv4", "IPv6"} {
		if was, is := p.Sizes[family], p.next.Sizes[family]; 5*is < 4*was && !p.req.GetAllowShrink() {
			return refuse(connect.CodeFailedPrecondition, "the table has %d %s prefixes and had %d, so nothing was changed: if that is right, give --allow-shrink", is, name, was)
		}
	}
	p.former = make(map[netip.Prefix]int, len(p.Entries))
	for i := range p.Entries {
		e := &p.Entries[i]
		if _, announced := p.routes.Get(e.Prefix); announced {
			e.Withdrawn = 0
		} else if e.Withdrawn = cmp.Or(e.Withdrawn, p.now); p.now.Sub(e.Withdrawn) < p.keep() {
			p.routes.Insert(e.Prefix, p.heir(e.Prefix, p.origins.Of(e.Target)))
		} else {
			continue
		}
		p.former[e.Prefix] = i
	}
	return nil
}

// weigh gives each row of traffic to the longest prefix that holds it. With none, those within it share it.
func (p *plan) weigh() error {
	p.traffic = map[netip.Prefix]float64{}
	stray := 0
	// The rows of a prefix are summed first, since it may hold the whole table.
	var prefixes []netip.Prefix
	type sum struct {
		amount float64
		rows   int
	}
	sums := map[netip.Prefix]sum{}
	for i, row := range p.req.GetTraffic() {
		prefix, err := wire.ParsePrefix(row.GetPrefix())
		if err != nil || !(row.GetAmount() >= 0 && row.GetAmount() < math.MaxFloat32) {
			return refuse(connect.CodeInvalidArgument, "row %d of the traffic needs a prefix, and an amount of zero or more", i+1)
		}
		prefix = prefix.Masked()
		s := sums[prefix]
		if sums[prefix] = (sum{s.amount + row.GetAmount(), s.rows + 1}); s.rows == 0 {
			prefixes = append(prefixes, prefix)
		}
	}
	for _, prefix := range prefixes {
		var takers []netip.Prefix
		if holder, held := p.holder(prefix); held {
			takers = append(takers, holder)
		} else if prefix.Bits() > 0 { // exporters write the default route for traffic of no known prefix
			takers = slices.DeleteFunc(slices.Collect(maps.Keys(maps.Collect(p.routes.Subnets(prefix)))), func(part netip.Prefix) bool { return !fit(part) })
		}
		s := sums[prefix]
		for _, taker := range takers {
			p.traffic[taker] += s.amount / float64(len(takers))
		}
		if len(takers) == 0 {
			stray += s.rows
		}
	}
	if stray > 0 && len(p.traffic) == 0 {
		return refuse(connect.CodeFailedPrecondition, "none of the traffic is for a prefix of the table, so nothing was changed")
	} else if stray > 0 {
		p.summary.Warnings = append(p.summary.Warnings, fmt.Sprintf("Rows of traffic that are for no prefix of the table: %d.", stray))
	}
	return nil
}

// borrowed is the Tried of a target that somebody else chose. No other is tried beside it, and it goes when they cease to want it.
const borrowed = len(hosts)

// candidate is a prefix with what ranks it under the cap.
type candidate struct {
	entry
	// Lower ones come first. nth counts its origin's prefixes.
	rank   int
	weight float64
	nth    int
}

// choose gives prefixes their targets, up to the cap: customers' first, then by weight, and then as many origins as can be.
func (p *plan) choose() {
	byHand := p.survey(p.cluster)
	all, ofOrigin := make([]candidate, 0, p.routes.Size()), map[route.ASN]int{}
	for prefix, origin := range p.routes.AllSorted() {
		if p.holds(prefix) {
			continue
		}
		if !fit(prefix) {
			p.summary.Unfit++
			continue
		}
		former, tracked := p.formerOf(prefix)
		if former.Tried == borrowed {
			former = entry{Withdrawn: former.Withdrawn}
		}
		e, theirs := p.place(prefix, former), byHand[prefix]
		// A customer's rules go by its label, so the address that somebody else has chosen becomes the sync's target too.
		shared := theirs.Answers() && p.customers[origin] != "" && p.usable(prefix, theirs)
		if shared {
			e = entry{Prefix: prefix, Target: theirs, Tried: borrowed, Withdrawn: e.Withdrawn}
		}
		switch leftOut := theirs.Answers() && !shared; {
		case e.Withdrawn != 0 && (leftOut || !e.Target.Answers()): // it is not in the table, and counts only as removed
		case leftOut:
			p.summary.ByHand++
		case !e.Target.Answers():
			p.summary.NoAddress++
		default:
			ofOrigin[origin]++
			c := candidate{e, 1 - min(len(p.customers[origin]), 1), p.traffic[prefix], ofOrigin[origin]}
			if tracked { // a newcomer's routes must be discovered everywhere, so it has to be clearly better
				c.weight, c.nth = 2*c.weight, c.nth-math.MaxInt32
			}
			if tracked && len(p.traffic) == 0 {
				c.weight, _ = catalog.ParseWeight(p.listed[e.Target].labels[catalog.WeightLabel])
			}
			if e.Withdrawn != 0 { // its traffic has stopped with the outage
				c.weight = math.MaxFloat64
			}
			all = append(all, c)
		}
	}
	if len(all) > p.next.Cap {
		slices.SortFunc(all, func(a, b candidate) int {
			return cmp.Or(a.rank-b.rank, cmp.Compare(b.weight, a.weight), a.nth-b.nth, a.Target.Compare(b.Target))
		})
		over := slices.DeleteFunc(all[p.next.Cap:], func(c candidate) bool { return c.Withdrawn != 0 })
		all, p.summary.OverCap = all[:p.next.Cap], uint32(len(over))
	}
	p.next.Entries = slices.Grow(p.next.Entries, len(all))
	for _, c := range all {
		p.next.Entries = append(p.next.Entries, c.entry)
	}
	slices.SortFunc(p.next.Entries, func(a, b entry) int { return a.Target.Compare(b.Target) })
}

// labelsOf returns those that the sync gives a prefix. Without traffic, it keeps its weight.
func (p *plan) labelsOf(e entry) map[string]string {
	labels := map[string]string{}
	if former, _ := p.formerOf(e.Prefix); former.Labels != nil {
		maps.Copy(labels, former.Labels)
	} else if old := p.listed[former.Target]; old.prefix == e.Prefix {
		maps.Copy(labels, old.labels)
	}
	delete(labels, catalog.CustomerLabel)
	if origin, _ := p.routes.Get(e.Prefix); p.customers[origin] != "" {
		labels[catalog.CustomerLabel] = p.customers[origin]
	}
	if len(p.traffic) > 0 && e.Withdrawn == 0 {
		labels[catalog.WeightLabel] = strconv.FormatFloat(p.traffic[e.Prefix], 'f', -1, 32)
	}
	return labels
}

// listChanges compares what the cluster is to have with what it has.
func (p *plan) listChanges() {
	const examples = 10
	s, staying := p.summary, make(map[route.Addr]bool, len(p.next.Entries))
	for i, e := range p.next.Entries {
		labels := p.labelsOf(e)
		switch former, tracked := p.formerOf(e.Prefix); {
		case !tracked:
			s.Added++
		case former.Target != e.Target:
			s.Moved, p.next.Entries[i].Labels = s.Moved+1, labels
		case !maps.Equal(labels, p.listed[e.Target].labels):
			s.Relabelled++
		}
		s.Withdrawn, s.OnTrial = s.Withdrawn+uint32(min(e.Withdrawn, 1)), s.OnTrial+uint32(len(e.rows())-1)
		for k, row := range e.rows() {
			addr := route.AddrOf(row.Addr())
			old, listed := p.listed[addr]
			if staying[addr] = true; old.prefix != e.Prefix || !maps.Equal(old.labels, labels) {
				p.adding = append(p.adding, rowAt{int32(i), int32(k)})
			}
			if !listed && len(s.FirstAdded) < examples {
				s.FirstAdded = append(s.FirstAdded, row.String())
			}
			labels = trialLabels()
		}
	}
	for _, addr := range slices.SortedFunc(maps.Keys(p.listed), route.Addr.Compare) {
		if row := netip.PrefixFrom(addr.IP(), p.listed[addr].prefix.Bits()); !staying[addr] {
			p.next.Going = append(p.next.Going, row)
		}
	}
	s.Tracked, s.FirstRemoved = uint32(len(p.next.Entries)), spell(p.next.Going[:min(len(p.next.Going), examples)])
	s.Removed = uint32(len(p.Entries)) + s.Added - s.Tracked
}

// trialLabels keep a prefix from counting twice.
func trialLabels() map[string]string { return map[string]string{catalog.WeightLabel: "0"} }

func spell(rows []netip.Prefix) (texts []string) {
	for _, row := range rows {
		texts = append(texts, row.String())
	}
	return texts
}

// changes yields the requests that carry the plan out. The last has the removals, and is made even if there are none.
func (p *plan) changes(yield func(*api.UpdateDestinationsRequest) bool) {
	const atOnce = 20_000
	req := &api.UpdateDestinationsRequest{}
	for _, at := range p.adding {
		if len(req.Add) == atOnce {
			if !yield(req) {
				return
			}
			req = &api.UpdateDestinationsRequest{}
		}
		e, labels := p.next.Entries[at.entry], trialLabels()
		if at.row == 0 {
			labels = p.labelsOf(e)
			if p.listed[e.Target].prefix == e.Prefix {
				delete(p.listed, e.Target) // or the labels that these replace would all be held to the end
			}
		}
		req.Add = append(req.Add, &api.Destination{Address: e.rows()[at.row].String(), Labels: labels})
	}
	req.Remove = spell(p.next.Going)
	yield(req)
}

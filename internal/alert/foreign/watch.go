// Package foreign tells the routes into customers' prefixes that are expected from those that are not.
// journal/foreign-routes.md has the reasons.
package foreign

import (
	"fmt"
	"iter"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/target"
)

// Watch is the prefixes of the customers that are tracked. It is not modified once it is made.
type Watch struct {
	// Owners has each with its origin.
	Owners  *asn.Table
	tenants map[netip.Prefix]*Victims
	// parts has those who have only an address or a part of their prefix, by that.
	parts   bart.Table[[]*Customer]
	dests   bart.Lite
	origins *asn.Table
	// networks are the ASes that the operator calls customers.
	networks map[route.ASN]bool
}

// Customer is those of a prefix's destinations that have the same labels.
type Customer struct {
	Prefix netip.Prefix      `cbor:"1,keyasint"`
	Origin route.ASN         `cbor:"2,keyasint"`
	Labels map[string]string `cbor:"3,keyasint,omitempty"`
	first  route.Addr
	// further are the prefix's other origins.
	further []route.ASN
	// everywhere says that all vantage points probe one of them.
	everywhere bool
}

// HasOrigin reports whether an AS is one of its prefix's origins.
func (c *Customer) HasOrigin(as route.ASN) bool {
	return as == c.Origin || slices.Contains(c.further, as)
}

// Victims are the customers whom a route affects, in order of address. Many routes may share them.
type Victims struct {
	All []*Customer
	// whole are those that stand for all of the prefix.
	whole []*Customer
}

// NewWatch takes the destinations that have the label customer, or one of some origins. Each stands for the prefix that is announced
// around it, or for its own if that is wider. One with no origin is left out, since nothing says what to expect.
func NewWatch(cat *catalog.State, customers map[route.ASN]bool) *Watch {
	w := &Watch{Owners: &asn.Table{}, tenants: map[netip.Prefix]*Victims{}, origins: cat.Origins(), networks: customers}
	if cat.Wanted() == nil {
		return w
	}
	type tenant struct {
		prefix netip.Prefix
		labels string
	}
	known := map[tenant]*Customer{}
	for addr, wants := range cat.Wanted().All() {
		labels, origin := cat.Labels(addr), w.origins.Of(addr)
		if origin == 0 || wants.Passing() {
			continue
		}
		prefix, _ := w.origins.PrefixOf(addr)
		if labels[catalog.CustomerLabel] == "" && !customers[origin] && !slices.ContainsFunc(w.origins.Further(prefix), func(as route.ASN) bool { return customers[as] }) {
			continue
		}
		part, listed := cat.Wanted().Owner(addr)
		if !listed {
			part = target.BareRow(addr).Prefix
		} else if _, owner, held := w.origins.Holder(part); part.Bits() < prefix.Bits() && (!held || owner == origin) {
			prefix = part
		}
		if w.tenants[prefix] == nil {
			w.tenants[prefix] = &Victims{}
		}
		its, key := w.tenants[prefix], tenant{prefix, fmt.Sprintf("%q", labels)}
		c := known[key]
		if c == nil {
			c = &Customer{Prefix: prefix, Origin: origin, Labels: labels, first: addr, further: w.origins.Further(prefix)}
			known[key], its.All = c, append(its.All, c)
		} else if addr.Compare(c.first) < 0 {
			c.first = addr
		}
		c.everywhere = c.everywhere || wants.Where().All
		if part.Bits() <= prefix.Bits() {
			its.whole = append(its.whole, c)
		} else {
			there, _ := w.parts.Get(part)
			w.parts.Insert(part, append(there, c))
		}
		w.dests.Insert(target.BareRow(addr).Prefix)
	}
	for prefix, its := range w.tenants {
		its.All = inOrder(its.All)
		w.Owners.Add(prefix, its.All[0].Origin)
	}
	return w
}

func inOrder(customers []*Customer) []*Customer {
	slices.SortFunc(customers, func(a, b *Customer) int { return a.first.Compare(b.first) })
	return slices.Compact(customers)
}

// Of returns the first customer of the prefix that is or holds another.
func (w *Watch) Of(prefix netip.Prefix) (Customer, bool) {
	holder, _, held := w.Owners.Holder(prefix)
	if !held {
		return Customer{}, false
	}
	return *w.tenants[holder].All[0], true
}

// victims returns those who have something in a part of a customer's prefix. If nobody is known to, it may be anyone's.
func (w *Watch) victims(part, holder netip.Prefix) *Victims {
	var there []*Customer
	for _, overlapping := range []iter.Seq2[netip.Prefix, []*Customer]{w.parts.Subnets(part), w.parts.Supernets(part)} {
		for _, some := range overlapping {
			there = append(there, some...)
		}
	}
	if there = slices.DeleteFunc(there, func(c *Customer) bool { return c.Prefix != holder }); len(there) == 0 {
		return w.tenants[holder]
	}
	return &Victims{All: inOrder(append(there, w.tenants[holder].whole...))}
}

// Tracked returns the first few of the customers' destinations in a prefix.
func (w *Watch) Tracked(prefix netip.Prefix) (addrs []route.Addr) {
	const most = 8
	for dest := range w.dests.Subnets(prefix) {
		if addrs = append(addrs, route.AddrOf(dest.Addr())); len(addrs) == most {
			break
		}
	}
	return addrs
}

// Target returns the address at which to probe a foreign route, or silence if it needs none or may have none.
// It takes no destination's place, so the customer's paths keep their history. Only the shards know which are imported.
func (s Stray) Target(cat *catalog.State, taken []route.Addr) route.Addr {
	const tries = 16
	if s.Prefix == s.Customer.Prefix || !slices.ContainsFunc(s.Victims.All, func(c *Customer) bool { return c.everywhere }) {
		return route.Silent
	}
	ip := s.Prefix.Addr()
	if !s.Prefix.IsSingleIP() {
		ip = ip.Next()
	}
	for n := 0; n < tries && s.Prefix.Contains(ip); n, ip = n+1, ip.Next() {
		addr := route.AddrOf(ip)
		// One that was removed keeps its labels for the sake of past reports.
		free := cat.Wanted().Wants(addr) == nil && len(cat.Labels(addr)) == 0 || cat.Wanted().Wants(addr).Passing() || cat.IsTarget(addr)
		if free && !cat.Rules().Excludes(addr) && !slices.Contains(taken, addr) {
			return addr
		}
	}
	return route.Silent
}

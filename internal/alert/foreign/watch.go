// Package foreign tells the routes into customers' prefixes that are expected from those that are not.
// journal/foreign-routes.md has the reasons.
package foreign

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/target"
)

// Watch is the prefixes of the customers that are tracked. It is not modified once it is made.
type Watch struct {
	// Owners has each with its origin.
	Owners    *asn.Table
	customers map[netip.Prefix]Customer
	dests     bart.Lite
	origins   *asn.Table
	// networks are the ASes that the operator calls customers.
	networks map[route.ASN]bool
}

// Customer is one of them.
type Customer struct {
	Prefix netip.Prefix `cbor:"1,keyasint"`
	Origin route.ASN    `cbor:"2,keyasint"`
	// Labels are those of its first destination.
	Labels map[string]string `cbor:"3,keyasint,omitempty"`
	first  route.Addr
	// everywhere says that all vantage points probe it.
	everywhere bool
}

// NewWatch takes the destinations that have the label customer, or one of some origins. Each stands for the prefix that is announced
// around it, or for its own if that is wider. One with no origin is left out, since nothing says what to expect.
func NewWatch(cat *catalog.State, customers map[route.ASN]bool) *Watch {
	w := &Watch{Owners: &asn.Table{}, customers: map[netip.Prefix]Customer{}, origins: cat.Origins(), networks: customers}
	if cat.Wanted() == nil {
		return w
	}
	for addr, wants := range cat.Wanted().All() {
		labels, origin := cat.Labels(addr), w.origins.Of(addr)
		if origin == 0 || labels[catalog.CustomerLabel] == "" && !customers[origin] || wants.Passing() {
			continue
		}
		prefix, _ := w.origins.PrefixOf(addr)
		if listed, is := cat.Wanted().Owner(addr); is && listed.Bits() < prefix.Bits() {
			if _, owner, held := w.origins.Holder(listed); !held || owner == origin {
				prefix = listed
			}
		}
		c, known := w.customers[prefix]
		if !known || addr.Compare(c.first) < 0 {
			c = Customer{prefix, origin, labels, addr, c.everywhere}
		}
		c.everywhere = c.everywhere || wants.Where().All
		w.customers[prefix] = c
		w.Owners.Add(prefix, c.Origin)
		w.dests.Insert(target.BareRow(addr).Prefix)
	}
	return w
}

// Of returns the customer's prefix that is or holds another.
func (w *Watch) Of(prefix netip.Prefix) (Customer, bool) {
	holder, _, held := w.Owners.Holder(prefix)
	return w.customers[holder], held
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
// It takes no destination's place, so the customer's paths keep their history.
func (s Stray) Target(cat *catalog.State, taken []route.Addr) route.Addr {
	const tries = 16
	if s.Prefix == s.Customer.Prefix || !s.Customer.everywhere {
		return route.Silent
	}
	ip := s.Prefix.Addr()
	if !s.Prefix.IsSingleIP() {
		ip = ip.Next()
	}
	for n := 0; n < tries && s.Prefix.Contains(ip); n, ip = n+1, ip.Next() {
		addr := route.AddrOf(ip)
		if wants := cat.Wanted().Wants(addr); (wants == nil || wants.Passing()) && !cat.Rules().Excludes(addr) && !slices.Contains(taken, addr) {
			return addr
		}
	}
	return route.Silent
}

// TargetLabels are the customer's, but it adds no weight.
func (c Customer) TargetLabels() map[string]string {
	labels := map[string]string{}
	maps.Copy(labels, c.Labels)
	if labels[catalog.WeightLabel] = "0"; wire.CheckLabels(labels) != nil { // they were as many as may be
		return c.Labels
	}
	return labels
}

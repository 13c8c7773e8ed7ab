package catalog

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// liftedKeptFor is as long as a prober can be away and keep its certificate.
const liftedKeptFor = 90 * 24 * time.Hour

// Lacking returns the networks of a prober's list that are not excluded, and were not lifted after that list was made.
func (r *Rules) Lacking(list *probe.Remembered) (lacking []netip.Prefix) {
	for _, p := range list.Excluded {
		if p = asn.Canonical(p); p.IsValid() && !r.lists(p) && r.Lifted[p] <= list.At {
			lacking = append(lacking, p)
		}
	}
	return lacking
}

func (r *Rules) lists(p netip.Prefix) bool {
	_, found := slices.BinarySearchFunc(r.Excluded, p, netip.Prefix.Compare)
	return found
}

// changeExclusions is for a copy of the rules that nobody else has yet.
func (r *Rules) changeExclusions(c *RuleChange) {
	add, lifted, at := c.Exclude, maps.Clone(r.Lifted), max(c.At, r.ExcludedAt+1)
	if c.Remembered != nil { // whose cluster's clock may have been ahead
		add, at = r.Lacking(c.Remembered), max(at, c.Remembered.At)
		r.Recovered, r.RecoveredAt = r.Recovered+len(add), c.At
	} else {
		r.Recovered, r.RecoveredAt = 0, 0
	}
	if c.At != 0 {
		if lifted == nil {
			lifted = map[netip.Prefix]route.Time{}
		}
		for _, p := range c.Allow {
			if p = asn.Canonical(p); p.IsValid() {
				lifted[p] = at
			}
		}
		maps.DeleteFunc(lifted, func(_ netip.Prefix, then route.Time) bool { return c.At.Sub(then) > liftedKeptFor })
		r.Lifted, r.ExcludedAt = lifted, at
	}
	r.Excluded, r.ExcludedVersion = editPrefixes(r.Excluded, add, c.Allow), r.Version
}

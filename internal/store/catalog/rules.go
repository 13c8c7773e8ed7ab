package catalog

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// Rules is what operators have decided about probing.
type Rules struct {
	// Version goes up with each change.
	Version uint64 `cbor:"1,keyasint"`
	// Budget is for vantage points that have none of their own. Zero means unset.
	Budget int  `cbor:"2,keyasint,omitempty"`
	Paused bool `cbor:"3,keyasint,omitempty"`
	// VPs holds those that an operator has named. A prober that merely connects is known to its shard alone.
	VPs map[route.VP]VantagePoint `cbor:"4,keyasint,omitempty"`
	// Excluded is sorted.
	Excluded []netip.Prefix `cbor:"5,keyasint,omitempty"`
	// ExcludedVersion is the Version at which Excluded last changed.
	ExcludedVersion uint64 `cbor:"6,keyasint,omitempty"`
	// ServersBudget is the one in the servers' configuration, which applies while Budget is unset.
	ServersBudget int `cbor:"7,keyasint,omitempty"`
	// ExcludedAt rises with each change of Excluded, and is no earlier than that. Lifted has its value at each network's removal.
	// They tell a prober's list that is out of date from one that a backup lacks.
	ExcludedAt route.Time                  `cbor:"40,keyasint,omitempty"`
	Lifted     map[netip.Prefix]route.Time `cbor:"41,keyasint,omitempty"`
	// Recovered counts the networks that came from probers since any other change of Excluded, the last of them at RecoveredAt.
	Recovered   int        `cbor:"42,keyasint,omitempty"`
	RecoveredAt route.Time `cbor:"43,keyasint,omitempty"`
	// Set dates Paused and Budget. RestrainedAt is when a pause or a budget last came from a prober, unless one has been set since.
	Set          Dates      `cbor:"44,keyasint,omitzero"`
	RestrainedAt route.Time `cbor:"45,keyasint,omitempty"`
	// Unclaimed are those of Excluded that came from probers, and that nobody has asked for since. It begins with the second cluster version.
	Unclaimed []netip.Prefix `cbor:"46,keyasint,omitempty"`

	excluded *bart.Lite
}

// VantagePoint is one vantage point's settings.
type VantagePoint struct {
	Budget int               `cbor:"1,keyasint,omitempty"`
	Paused bool              `cbor:"2,keyasint,omitempty"`
	Labels map[string]string `cbor:"3,keyasint,omitempty"`
	// Removed keeps a prober that is still running from bringing the vantage point back.
	Removed bool  `cbor:"4,keyasint,omitempty"`
	Set     Dates `cbor:"44,keyasint,omitzero"`
}

// RuleChange edits the rules. What is nil stays as it is.
type RuleChange struct {
	// VPs are the vantage points that Budget, Paused, Labels and Removed are about.
	// If there are none, Budget is the default and Paused is for the whole cluster.
	VPs    []route.VP `cbor:"1,keyasint,omitempty"`
	Budget *int       `cbor:"2,keyasint"`
	Paused *bool      `cbor:"3,keyasint"`
	// Labels are merged in, and an empty value removes its label.
	Labels  map[string]string `cbor:"4,keyasint,omitempty"`
	Removed *bool             `cbor:"5,keyasint"`
	// Exclude adds exclusions, after Allow has removed those that it names exactly.
	Exclude []netip.Prefix `cbor:"6,keyasint,omitempty"`
	Allow   []netip.Prefix `cbor:"7,keyasint,omitempty"`
	// ServersBudget is for the whole cluster, whatever VPs are.
	ServersBudget *int `cbor:"8,keyasint,omitempty"`
	// At dates a change of exclusions. Format 2 has none.
	At route.Time `cbor:"40,keyasint,omitempty"`
	// Remembered adds, in place of Exclude, what the rules are Lacking of it.
	Remembered *probe.Remembered `cbor:"41,keyasint,omitempty"`
	// FirstSet is when Paused or Budget was set in a lost cluster, if it comes from a prober's memory.
	FirstSet route.Time `cbor:"42,keyasint,omitempty"`
}

// Policy returns what applies to one vantage point, with fallback as the budget if the rules set none.
// It always has a budget, or a prober's own cap could raise it.
func (r *Rules) Policy(name route.VP, fallback int) probe.Policy {
	vp := r.VPs[name]
	p := probe.Policy{Version: r.Version, Paused: r.Pauses(name), Excluded: r.Excluded, ExcludedAt: r.ExcludedAt, Restraints: r.restraints(name)}
	for _, budget := range []int{probe.DefaultBudget, fallback, r.ServersBudget, r.Budget, vp.Budget} {
		if budget > 0 {
			p.Budget = budget
		}
	}
	return p
}

// Pauses reports whether a vantage point must send no probe.
func (r *Rules) Pauses(name route.VP) bool {
	vp := r.VPs[name]
	return r.Paused || vp.Paused || vp.Removed
}

// Excludes reports whether dest must get no probe.
func (r *Rules) Excludes(dest route.Addr) bool { return r.excluded.Contains(dest.IP()) }

func (r *Rules) indexed() *Rules {
	r.excluded = &bart.Lite{}
	for _, p := range r.Excluded {
		r.excluded.Insert(p)
	}
	return r
}

func (r *Rules) with(c *RuleChange) *Rules {
	next := *r
	next.Version++
	set(&next.ServersBudget, c.ServersBudget)
	if len(c.VPs) == 0 {
		set(&next.Budget, c.Budget)
		set(&next.Paused, c.Paused)
	} else {
		next.VPs = make(map[route.VP]VantagePoint, len(r.VPs))
		maps.Copy(next.VPs, r.VPs)
		for _, name := range c.VPs {
			next.VPs[name] = next.VPs[name].with(c)
		}
	}
	if len(c.Exclude)+len(c.Allow) == 0 && c.Remembered == nil {
		return &next
	}
	next.changeExclusions(c)
	return next.indexed()
}

func (v VantagePoint) with(c *RuleChange) VantagePoint {
	set(&v.Budget, c.Budget)
	set(&v.Paused, c.Paused)
	set(&v.Removed, c.Removed)
	if len(c.Labels) > 0 {
		labels := maps.Clone(c.Labels)
		for k, old := range v.Labels {
			if _, given := labels[k]; !given {
				labels[k] = old
			}
		}
		maps.DeleteFunc(labels, func(_, value string) bool { return value == "" })
		v.Labels = labels
	}
	return v
}

func set[T any](field, to *T) {
	if to != nil {
		*field = *to
	}
}

func editPrefixes(list, add, remove []netip.Prefix) []netip.Prefix {
	in := map[netip.Prefix]bool{}
	for _, p := range list {
		in[p] = true
	}
	for _, p := range remove {
		delete(in, asn.Canonical(p))
	}
	for _, p := range add {
		in[asn.Canonical(p)] = true
	}
	delete(in, netip.Prefix{})
	return slices.SortedFunc(maps.Keys(in), netip.Prefix.Compare)
}

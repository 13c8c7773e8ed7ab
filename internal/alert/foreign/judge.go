package foreign

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

const (
	// An upstream is remembered for keepUpstreams after it was last seen. That is noted again each noteEvery.
	keepUpstreams, noteEvery = 30 * 24 * time.Hour, 24 * time.Hour
	mostUpstreams            = 50_000
	// namedUpstreams is how many of those that are expected a notice gives.
	namedUpstreams = 8
)

// Expected is what the operator says of the prefixes of one AS.
type Expected struct {
	AS route.ASN `yaml:"as"`
	// Origins may announce them too, and parts of them.
	Origins []route.ASN `yaml:"origins"`
	// Upstreams are all that the AS has besides the operator. If they are unset, those that carry its known prefixes count.
	Upstreams []route.ASN `yaml:"upstreams"`
}

// Upstreams has when each was last noted to carry a known prefix of an origin.
type Upstreams map[asn.Ends]route.Time

// Stray is a route that is not expected.
type Stray struct {
	asn.Route `cbor:"1,keyasint"`
	// Customer is one of its Victims.
	Customer Customer `cbor:"2,keyasint"`
	Victims  *Victims `cbor:"-"`
	// Also are the further feeds that the survey found to have it.
	Also []asn.Feed `cbor:"-"`
}

// Stranger returns the AS that should not be on its path.
func (s Stray) Stranger() route.ASN {
	if s.Ends.Origin == s.Customer.Origin {
		return s.Ends.Upstream
	}
	return s.Ends.Origin
}

// Doubtful says that the rest of its feed's table may yet explain it.
func (s Stray) Doubtful() bool { return s.Early && s.Ends.Origin == s.Customer.Origin }

// Judge is all that decides whether a route is expected.
type Judge struct {
	*Watch
	Own      []route.ASN
	Expected map[route.ASN]Expected
	Learnt   Upstreams
}

// Survey returns the question for the servers. It asks again for the upstreams that are due to be noted.
func (j *Judge) Survey(now route.Time) *asn.Survey {
	q := &asn.Survey{Owners: j.Owners}
	for ends, noted := range j.Learnt {
		if now.Sub(noted) < noteEvery && j.Expected[ends.Origin].Upstreams == nil {
			q.Usual = append(q.Usual, ends)
		}
	}
	for as, e := range j.Expected {
		for _, upstream := range slices.Concat(e.Upstreams, j.Own) {
			q.Usual = append(q.Usual, asn.Ends{Origin: as, Upstream: upstream})
		}
	}
	return q
}

// known reports whether the origins have that very prefix, from that origin.
func (j *Judge) known(r asn.Route, c Customer) bool {
	origin, _ := j.origins.Get(r.Prefix)
	return origin == r.Ends.Origin || slices.Contains(j.origins.Further(r.Prefix), r.Ends.Origin) || r.Prefix == c.Prefix && r.Ends.Origin == c.Origin
}

// Learn takes in the upstreams that carry customers' known prefixes, and reports whether Learnt has changed.
// It passes over those that an alert names, or a hijacker could clear their name by taking more.
func (j *Judge) Learn(routes []asn.Route, accused func(route.ASN) bool, now route.Time) bool {
	was := j.Learnt
	j.Learnt = Upstreams{}
	for ends, noted := range was {
		if now.Sub(noted) < keepUpstreams {
			j.Learnt[ends] = noted
		}
	}
	for _, r := range routes {
		c, watched := j.Of(r.Prefix)
		noted, learnt := j.Learnt[r.Ends]
		if watched && r.Ends.Origin == c.Origin && r.Ends.Upstream != 0 && j.known(r, c) && j.Expected[c.Origin].Upstreams == nil &&
			(learnt && now.Sub(noted) >= noteEvery || !learnt && len(j.Learnt) < mostUpstreams && !accused(r.Ends.Upstream)) {
			j.Learnt[r.Ends] = now
		}
	}
	return !maps.Equal(was, j.Learnt)
}

// Strays returns each route that is not expected once, in order of prefix.
func (j *Judge) Strays(routes []asn.Route) (strays []Stray) {
	for _, r := range routes {
		if c, watched := j.Of(r.Prefix); watched && !j.expects(r, c) {
			if slices.Contains(j.Own, r.Ends.Upstream) { // FRR puts its own AS before the paths that it sends after policy
				r.Ends.Upstream = 0
			}
			strays = append(strays, Stray{Route: r, Customer: c})
		}
	}
	slices.SortStableFunc(strays, func(a, b Stray) int {
		if order := a.Compare(b); order != 0 || a.Early == b.Early {
			return order
		} else if a.Early {
			return 1
		}
		return -1
	})
	all := strays
	strays = nil
	for _, s := range all {
		if last := len(strays) - 1; last >= 0 && strays[last].Compare(s) == 0 {
			strays[last].Also = append(strays[last].Also, s.From)
		} else {
			strays = append(strays, s)
		}
	}
	for i, s := range strays {
		if i > 0 && s.Prefix == strays[i-1].Prefix {
			strays[i].Victims = strays[i-1].Victims
		} else {
			strays[i].Victims = j.victims(s.Prefix, s.Customer.Prefix)
		}
	}
	return strays
}

// Compare is zero for routes that take the same prefix to the same stranger.
func (s Stray) Compare(other Stray) int {
	return cmp.Or(s.Prefix.Compare(other.Prefix), cmp.Compare(s.Stranger(), other.Stranger()))
}

func (j *Judge) expects(r asn.Route, c Customer) bool {
	said := j.Expected[c.Origin]
	ours := func(as route.ASN) bool { return as == 0 || as == asn.Unread || slices.Contains(j.Own, as) }
	theirs := func(as route.ASN) bool {
		return c.HasOrigin(as) || slices.Contains(said.Origins, as)
	}
	switch origin, upstream := r.Ends.Origin, r.Ends.Upstream; {
	case origin == asn.Unread && upstream != 0 && !theirs(upstream): // a path that was read has it in place of a number of four bytes
		return slices.Max(slices.Concat(j.Own, said.Origins, []route.ASN{c.Origin})) > math.MaxUint16
	case origin != c.Origin:
		// The customer may have customers. So may we, but not every neighbour is one.
		behind := theirs(upstream) && !ours(upstream) || ours(c.Origin) && ours(upstream) && j.networks[origin]
		return ours(origin) || theirs(origin) || behind || j.known(r, c)
	case ours(upstream) || theirs(upstream):
		return true
	case said.Upstreams != nil:
		return slices.Contains(said.Upstreams, upstream)
	}
	// A known prefix by a new upstream looks just like a failover to a second provider.
	return j.known(r, c) || j.Learnt[r.Ends] != 0 || len(j.Learnt) >= mostUpstreams
}

// UpstreamsOf returns the first few that are expected of an origin.
func (j *Judge) UpstreamsOf(origin route.ASN) []route.ASN {
	all := slices.Clone(j.Expected[origin].Upstreams)
	for ends := range j.Learnt {
		if ends.Origin == origin && j.Expected[origin].Upstreams == nil && !slices.Contains(j.Own, ends.Upstream) {
			all = append(all, ends.Upstream)
		}
	}
	slices.Sort(all)
	return all[:min(len(all), namedUpstreams)]
}

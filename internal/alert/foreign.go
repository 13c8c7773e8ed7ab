package alert

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/foreign"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Alerts about foreign routes rest on BGP alone. journal/foreign-routes.md has the reasons.

const (
	// An alert keeps so many routes and strangers. Past the second, or as the last of mostWithoutEvent, it speaks for all further strangers.
	mostForeignRoutes, mostStrangers = 64, 128
	// A route that is not seen is given up once its peer, or its router, has been away for so long.
	peerAwaited, routerAwaited = 10 * time.Minute, 24 * time.Hour
)

// Foreign is what an alert about foreign routes keeps. It begins at cluster version 3.
type Foreign struct {
	Strangers []route.ASN `cbor:"1,keyasint,omitempty"`
	Rest      bool        `cbor:"2,keyasint,omitempty"`
	// Routes stand for all that it has, which were to so many Prefixes.
	Routes   []*ForeignRoute `cbor:"3,keyasint,omitempty"`
	Prefixes uint32          `cbor:"4,keyasint,omitempty"`
	// Customers are the most affected, and Told those that its webhooks last heard of.
	Customers []string `cbor:"5,keyasint,omitempty"`
	Told      []string `cbor:"6,keyasint,omitempty"`
	// ToldPrefixes is how many they heard of.
	ToldPrefixes uint32 `cbor:"7,keyasint,omitempty"`
	// GivenUp says that some route was never seen to go.
	GivenUp bool `cbor:"8,keyasint,omitempty"`
}

// ForeignRoute is one of them.
type ForeignRoute struct {
	Stray     foreign.Stray `cbor:"1,keyasint"`
	Upstreams []route.ASN   `cbor:"2,keyasint,omitempty"`
	// Target is probed for it, and Drawn are the customers' destinations that it takes.
	Target route.Addr   `cbor:"3,keyasint,omitzero"`
	Drawn  []route.Addr `cbor:"4,keyasint,omitempty"`
	// Gone is since when its feed has been whole without it, and Unseen since when the feed has been unable to say.
	Gone   route.Time `cbor:"5,keyasint,omitempty"`
	Unseen route.Time `cbor:"6,keyasint,omitempty"`
	// PeerDown is since when that has been because its router has no routes from the peer.
	PeerDown route.Time `cbor:"7,keyasint,omitempty"`
}

func (r *ForeignRoute) stands() bool { return r.Gone == 0 && r.PeerDown == 0 }

// Probed reports whether its target is wanted. That ends before the hold does: the customer may not answer there, which would pass for an outage.
func (r *ForeignRoute) Probed() bool { return r.Target.Answers() && r.stands() }

// Survey is what the routers had at one time.
type Survey struct {
	At route.Time
	*asn.Findings
	// Strays are in order. Since has from when this server has found each of their strangers without a break.
	Strays []foreign.Stray
	Since  map[route.ASN]route.Time
	// Detail fills in a route that an alert is to keep, given the targets that are taken.
	Detail func(r *ForeignRoute, taken []route.Addr)
}

func (r Rule) onForeignRoutes() bool { return r.MinForeignPrefixes > 0 }

func (r Rule) counts(s foreign.Stray, within netip.Prefix) bool {
	return (!within.IsValid() || within.Overlaps(s.Prefix)) && (r.AS == 0 || route.ASN(r.AS) == s.Customer.Origin) && wire.HasLabels(s.Customer.Labels, r.Labels)
}

// matchForeign returns the rules that some routes match, and the routes that those count.
func (c Config) matchForeign(strays []foreign.Stray) (rules []string, counted []foreign.Stray) {
	counts := make([]bool, len(strays))
	for _, rule := range c.ForeignRules() {
		within, _ := wire.ParsePrefix(rule.Prefix) // which is not valid if there is none
		its := slices.DeleteFunc(slices.Clone(strays), func(s foreign.Stray) bool { return !rule.counts(s, within) })
		if prefixesOf(its) >= rule.MinForeignPrefixes {
			rules = append(rules, rule.Name)
			for i, s := range strays {
				counts[i] = counts[i] || rule.counts(s, within)
			}
		}
	}
	for i, s := range strays {
		if counts[i] {
			counted = append(counted, s)
		}
	}
	return rules, counted
}

func prefixesOf(strays []foreign.Stray) (n uint32) {
	for i, s := range strays {
		if i == 0 || s.Prefix != strays[i-1].Prefix {
			n++
		}
	}
	return n
}

// FiringForeign returns the alerts about foreign routes that fire.
func (s *State) FiringForeign() []*Alert {
	if s == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.Alerts), func(a *Alert) bool { return a.Foreign == nil || a.Closed != 0 })
}

// Accuses reports whether a firing alert speaks for an AS.
func (s *State) Accuses(as route.ASN) bool {
	return slices.ContainsFunc(s.FiringForeign(), func(a *Alert) bool { return a.Foreign.Rest || slices.Contains(a.Foreign.Strangers, as) })
}

// ForeignRoutes returns those that firing alerts keep, the oldest alert's first.
func (s *State) ForeignRoutes() (routes []*ForeignRoute) {
	for _, a := range s.FiringForeign() {
		routes = append(routes, a.Foreign.Routes...)
	}
	return routes
}

// Diverted returns the destinations that lie in a more specific route which a router has accepted, each with its stranger.
func (s *State) Diverted() (strangers map[route.Addr]route.ASN) {
	for _, r := range s.ForeignRoutes() {
		if r.Stray.Accepted && r.stands() && r.Stray.Prefix != r.Stray.Customer.Prefix {
			if strangers == nil {
				strangers = map[route.Addr]route.ASN{}
			}
			for _, addr := range append(slices.Clip(r.Drawn), r.Target) {
				strangers[addr] = r.Stray.Stranger()
			}
		}
	}
	delete(strangers, route.Silent)
	return strangers
}

// Disputed returns a test for those of the customers' prefixes that may have a route which a rule counts. Strays lack those of routers that are away.
func (s *State) Disputed(cfg Config, strays []foreign.Stray) func(netip.Prefix) bool {
	named := map[netip.Prefix]bool{}
	_, counted := cfg.matchForeign(strays)
	for _, stray := range counted {
		named[stray.Prefix] = true
	}
	for _, a := range s.FiringForeign() {
		if len(a.Foreign.Routes) == mostForeignRoutes {
			return func(netip.Prefix) bool { return true }
		}
		for _, r := range a.Foreign.Routes {
			named[r.Stray.Prefix] = true
		}
	}
	return func(prefix netip.Prefix) bool { return named[prefix] }
}

// FollowForeign takes in a Survey. A stranger has one alert at a time, and those that come within a minute share it.
func (s *State) FollowForeign(cfg Config, survey *Survey) {
	if survey.At < s.Surveyed { // another server has seen more
		return
	}
	before, _ := s.Encode() // whoever stores the state hears of a failure
	firing, claims := s.FiringForeign(), map[route.ASN]*Alert{}
	var open *Alert
	for _, a := range firing {
		for _, as := range a.Foreign.Strangers {
			claims[as] = a
		}
		if a.Foreign.Rest || survey.At.Sub(a.Opened) < pagedLately {
			open = a
		}
	}
	own := map[*Alert][]foreign.Stray{}
	untold := func(stray foreign.Stray) bool { return claims[stray.Stranger()] == nil }
	_, news := cfg.matchForeign(slices.DeleteFunc(slices.Clone(survey.Strays), func(stray foreign.Stray) bool { return !untold(stray) || stray.Doubtful() }))
	if slices.ContainsFunc(news, func(stray foreign.Stray) bool { return survey.At.Sub(survey.Since[stray.Stranger()]) >= cfg.Waits() }) {
		if open == nil {
			open = &Alert{ID: s.freeID(survey.At), Opened: survey.At, Foreign: &Foreign{Rest: len(firing)+1 >= mostWithoutEvent}}
			s.Alerts, firing = append(s.Alerts, open), append(firing, open)
		}
		for _, stray := range news {
			if f := open.Foreign; untold(stray) && len(f.Strangers) < mostStrangers {
				f.Strangers, claims[stray.Stranger()] = including(f.Strangers, stray.Stranger()), open
			} else if untold(stray) {
				f.Rest = true
			}
		}
	}
	for _, stray := range survey.Strays {
		if a := claims[stray.Stranger()]; a != nil {
			own[a] = append(own[a], stray)
		} else if open != nil && open.Foreign.Rest {
			own[open] = append(own[open], stray)
		}
	}
	for _, a := range firing {
		s.followForeign(cfg, survey, a, own[a])
	}
	if after, _ := s.Encode(); !slices.Equal(before, after) {
		s.Surveyed = survey.At
	}
}

func (s *State) followForeign(cfg Config, survey *Survey, a *Alert, strays []foreign.Stray) {
	f, now := a.Foreign, survey.At
	left := slices.DeleteFunc(slices.Clone(f.Routes), func(r *ForeignRoute) bool { return f.isOver(r, cfg, survey, strays) })
	strays = slices.DeleteFunc(slices.Clone(strays), func(stray foreign.Stray) bool { return stray.Doubtful() && !keeps(left, stray) })
	rules, counted := cfg.matchForeign(strays)
	if len(left)+len(counted) == 0 {
		s.close(cfg, now, a)
		return
	}
	f.Routes = left
	customers := byCustomer(counted)
	s.keepForeign(survey, f, customers)
	// While a feed cannot say, nothing is counted off.
	if n := prefixesOf(counted); n > f.Prefixes || n > 0 && !slices.ContainsFunc(left, func(r *ForeignRoute) bool { return r.Unseen != 0 }) {
		f.Prefixes, f.Customers = n, nil
		for _, its := range customers[:min(len(customers), namedCustomers)] {
			f.Customers = append(f.Customers, customerName(its[0].Customer))
		}
	}
	if a.Description.Is == nil {
		a.describeForeign(now)
	}
	told := a.Told.At
	behind := s.widen(cfg, now, a, rules, a.Description.Is)
	spread := f.Prefixes >= 2*f.ToldPrefixes || slices.ContainsFunc(f.Customers, func(name string) bool { return !slices.Contains(f.Told, name) })
	if a.Told.At == told && spread && now.Sub(told) >= updateEvery {
		s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_UPDATED, a.To)
	} else if len(behind) > 0 {
		s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_UPDATED, behind)
	}
	if a.Told.At != told {
		f.Told, f.ToldPrefixes = f.Customers, f.Prefixes
	}
	a.notePostings(cfg, now)
}

// isOver keeps up with a route. Only a feed that had it, and is whole, can show that it has gone.
func (f *Foreign) isOver(r *ForeignRoute, cfg Config, survey *Survey, strays []foreign.Stray) bool {
	now, from := survey.At, r.Stray.From
	if i, seen := slices.BinarySearchFunc(strays, r.Stray, foreign.Stray.Compare); seen {
		r.Stray.Route, r.Gone, r.Unseen, r.PeerDown = strays[i].Route, 0, 0, 0
		return false
	}
	if slices.Contains(survey.Whole, from) {
		r.Gone, r.Unseen, r.PeerDown = cmp.Or(r.Gone, now), 0, 0
		return now.Sub(r.Gone) >= cfg.hold()
	}
	// Each kind of absence is timed by itself, or a router that was long away would be given up as its first peer comes back.
	peerDown := slices.Contains(survey.Routers, from.Router) && !slices.Contains(survey.Partial, from)
	if r.Gone, r.Unseen = 0, cmp.Or(r.Unseen, now); peerDown {
		r.PeerDown = cmp.Or(r.PeerDown, now)
		return now.Sub(r.PeerDown) >= peerAwaited
	}
	r.PeerDown = 0
	lost := now.Sub(r.Unseen) >= routerAwaited
	f.GivenUp = f.GivenUp || lost
	return lost
}

func keeps(routes []*ForeignRoute, stray foreign.Stray) bool {
	return slices.ContainsFunc(routes, func(r *ForeignRoute) bool { return r.Stray.Compare(stray) == 0 })
}

// keepForeign fills an alert's routes, with the customers in turn.
func (s *State) keepForeign(survey *Survey, f *Foreign, customers [][]foreign.Stray) {
	var taken []route.Addr
	for _, r := range s.ForeignRoutes() {
		taken = append(taken, r.Target)
	}
	for turn := range mostForeignRoutes {
		for _, its := range customers {
			if len(f.Routes) == mostForeignRoutes {
				return
			} else if turn < len(its) && !keeps(f.Routes, its[turn]) {
				r := &ForeignRoute{Stray: its[turn]}
				survey.Detail(r, taken)
				f.Routes, taken = append(f.Routes, r), append(taken, r.Target)
			}
		}
	}
}

// byCustomer has the one with the most routes first.
func byCustomer(strays []foreign.Stray) [][]foreign.Stray {
	all := map[string][]foreign.Stray{}
	for _, s := range strays {
		name := customerName(s.Customer)
		all[name] = append(all[name], s)
	}
	return slices.SortedFunc(maps.Values(all), func(a, b []foreign.Stray) int { return cmp.Or(len(b)-len(a), a[0].Compare(b[0])) })
}

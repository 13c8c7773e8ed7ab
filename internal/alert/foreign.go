package alert

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/foreign"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// Alerts about foreign routes rest on BGP alone. journal/foreign-routes.md has the reasons.

const (
	// An alert keeps so many routes and strangers. Past the second, or as the last of mostWithoutEvent, it speaks for all further strangers.
	mostForeignRoutes, mostStrangers = 64, 128
	// It keeps further routes as witnesses for the victims that have none yet, up to mostKeptRoutes, and then only for rules.
	mostKeptRoutes = 512
	// victimsEvery spaces the updates that tell of a further victim or stranger.
	victimsEvery = 15 * time.Second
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
	// Customers are the victims of the first few routes. Key 6 had those that release 0.5.0 had told of.
	Customers []string `cbor:"5,keyasint,omitempty"`
	// ToldPrefixes is how many its webhooks heard of, or fewer if some have gone since.
	ToldPrefixes uint32 `cbor:"7,keyasint,omitempty"`
	// GivenUp says that some route was never seen to go.
	GivenUp bool `cbor:"8,keyasint,omitempty"`
	// Cleared are the last few victims whose routes have all gone, and Lost those for whom a router has not said. Owed says that webhooks have yet to hear.
	Cleared []string `cbor:"9,keyasint,omitempty"`
	Lost    []string `cbor:"10,keyasint,omitempty"`
	Owed    bool     `cbor:"11,keyasint,omitempty"`
}

// ForeignRoute is one of them, for one of its victims.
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
	// Since is when its feed was first seen to have it.
	Since route.Time `cbor:"8,keyasint,omitempty"`
	// Rules are those that it holds firing.
	Rules []string `cbor:"9,keyasint,omitempty"`
	// Untold says that no notice has yet listed a route of its stranger to its victim.
	Untold bool `cbor:"10,keyasint,omitempty"`
	// Others are the further feeds that have it, or had it and have not said since. Release 0.5.0 drops them.
	Others []OtherFeed `cbor:"11,keyasint,omitempty"`
}

func (r *ForeignRoute) victim() string { return customerName(r.Stray.Customer) }

func (r *ForeignRoute) seen() bool { return r.Gone == 0 && r.Unseen == 0 }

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
	// Mixed says that a server of the last release may still lead, which would never fire a rule again.
	Mixed bool
}

func (r Rule) onForeignRoutes() bool { return r.MinForeignPrefixes > 0 }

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
	for _, stray := range cfg.charge(strays) {
		named[stray.Prefix] = true
	}
	for _, a := range s.FiringForeign() {
		if len(a.Foreign.Routes) >= mostForeignRoutes {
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
	kept := map[hijack]bool{}
	for _, r := range s.ForeignRoutes() {
		kept[hijackOf(r.Stray)] = true
	}
	charges := cfg.charge(slices.DeleteFunc(slices.Clone(survey.Strays), func(stray foreign.Stray) bool { return stray.Doubtful() && !kept[hijackOf(stray)] }))
	untold := func(c charge) bool { return claims[c.Stranger()] == nil }
	news := slices.DeleteFunc(slices.Clone(charges), func(c charge) bool { return !untold(c) })
	if slices.ContainsFunc(news, func(c charge) bool { return survey.At.Sub(survey.Since[c.Stranger()]) >= cfg.Waits() }) {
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
	own := map[*Alert][]charge{}
	for _, stray := range charges {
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

// followForeign compares what is foreign now with what an alert has told. Each rule and victim is held by the routes that are kept for it.
func (s *State) followForeign(cfg Config, survey *Survey, a *Alert, charges []charge) {
	f, now := a.Foreign, survey.At
	var left, over []*ForeignRoute
	for _, r := range f.Routes {
		if r.Rules == nil { // release 0.5.0 kept it
			r.Rules = slices.Clone(a.Rules)
		}
		if r.isOver(cfg, survey, max(mostOtherFeeds/len(f.Routes), leastOtherFeeds)) {
			over, f.GivenUp = append(over, r), f.GivenUp || r.stands()
		} else {
			left = append(left, r)
		}
	}
	if len(left)+len(charges) == 0 {
		s.close(cfg, now, a)
		return
	}
	keptAll := f.Prefixes <= prefixesOf(nil, f.Routes)
	f.Routes = left
	s.keepForeign(survey, f, charges)
	f.release(over)
	// Routes that are not kept are counted off only while every feed can say.
	if n := prefixesOf(charges, f.Routes); keptAll || n > f.Prefixes || len(charges) > 0 && !slices.ContainsFunc(left, func(r *ForeignRoute) bool { return r.Unseen != 0 }) {
		f.Prefixes, f.ToldPrefixes = n, min(n, f.ToldPrefixes)
	}
	var held []string
	for _, r := range f.Routes {
		for _, rule := range r.Rules {
			held = including(held, rule)
		}
	}
	f.putNewsFirst(slices.DeleteFunc(slices.Clone(held), a.firesUnder))
	if a.Description.Is == nil {
		a.describeForeign(now)
	}
	told := a.Told.At
	behind := a.turnRules(cfg, survey, held)
	for _, name := range s.widen(cfg, now, a, held, a.Description.Is) {
		behind = including(behind, name)
	}
	if a.Told.At == told && f.hasNews(now.Sub(told)) {
		s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_UPDATED, a.To)
	} else if len(behind) > 0 {
		s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_UPDATED, behind)
	}
	if a.Told.At != told {
		f.ToldPrefixes, f.Owed = f.Prefixes, false
		for _, r := range f.listed() {
			r.Untold = false
		}
	}
	a.notePostings(cfg, now)
}

// isOver keeps up with a route. Only the feeds that had it, and are whole, can show that it has gone. It keeps so many others.
func (r *ForeignRoute) isOver(cfg Config, survey *Survey, others int) bool {
	now := survey.At
	if i, seen := slices.BinarySearchFunc(survey.Strays, r.Stray, foreign.Stray.Compare); seen {
		if r.noteOthers(survey, survey.Strays[i], others); !r.seen() || r.Stray.From != survey.Strays[i].From {
			r.Since = now
		}
		r.Stray.Route, r.Gone, r.Unseen, r.PeerDown = survey.Strays[i].Route, 0, 0, 0
		return false
	}
	r.passToOther(survey)
	// Each kind of absence is timed by itself, or a router that was long away would be given up as its first peer comes back.
	switch survey.Lacking(r.Stray.From, now.Sub(r.Since)) {
	case asn.Withdrawn:
		r.Gone, r.Unseen, r.PeerDown = cmp.Or(r.Gone, now), 0, 0
		return now.Sub(r.Gone) >= cfg.hold()
	case asn.PeerDown:
		r.Gone, r.Unseen, r.PeerDown = 0, cmp.Or(r.Unseen, now), cmp.Or(r.PeerDown, now)
		return now.Sub(r.PeerDown) >= peerAwaited
	default:
		r.Gone, r.Unseen, r.PeerDown = 0, cmp.Or(r.Unseen, now), 0
		return now.Sub(r.Unseen) >= routerAwaited
	}
}

// turnRules ends the rules that no route holds, and fires again those that one does. It returns the webhooks that must hear of that.
func (a *Alert) turnRules(cfg Config, survey *Survey, held []string) (to []string) {
	for _, name := range a.Rules {
		switch p, holds := a.Postings[name], slices.Contains(held, name); {
		case holds && p.Ended != 0:
			p.From, p.Ended, p.Past = survey.At, 0, nil
			a.Postings[name] = p
			for _, receiver := range p.To {
				a.owe(receiver, survey.At)
			}
		case !holds && p.Ended == 0 && !survey.Mixed:
			p.Ended = survey.At
			a.Postings[name] = p
		default:
			continue
		}
		for _, rule := range cfg.ForeignRules() {
			for _, receiver := range a.To {
				if rule.Name == name && rule.Tells(receiver) {
					to = including(to, receiver)
				}
			}
		}
	}
	return to
}

// hasNews reports whether the webhooks, which last heard some time ago, are due an update.
func (f *Foreign) hasNews(ago time.Duration) bool {
	return ago >= updateEvery && (f.Owed || f.Prefixes >= 2*f.ToldPrefixes) ||
		ago >= victimsEvery && slices.ContainsFunc(f.Routes, func(r *ForeignRoute) bool { return r.Untold })
}

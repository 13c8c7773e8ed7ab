package alert

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"changewatch.dev/changewatch/internal/alert/foreign"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/wire"
)

// This file finds whom foreign routes affect under which rules, and keeps a witness for each.

// hijack is the same for routes that take one prefix to one stranger.
type hijack struct {
	prefix   netip.Prefix
	stranger route.ASN
}

func hijackOf(s foreign.Stray) hijack { return hijack{s.Prefix, s.Stranger()} }

// charge is a route with the rules that match it.
type charge struct {
	foreign.Stray
	cases []*ruleCase
}

// ruleCase is a rule, and those of some routes' victims that it is about. The routes into one prefix mostly share it.
type ruleCase struct {
	rule    string
	victims []*foreign.Customer
}

// charge returns the routes that some rule matches, in their order.
func (c Config) charge(strays []foreign.Stray) []charge {
	all := make([]charge, len(strays))
	for _, rule := range c.ForeignRules() {
		within, _ := wire.ParsePrefix(rule.Prefix) // which is not valid if there is none
		cases, prefixes := map[*foreign.Victims]*ruleCase{}, uint32(0)
		var counted []int
		for i, s := range strays {
			if within.IsValid() && !within.Overlaps(s.Prefix) {
				continue
			}
			if cases[s.Victims] == nil {
				cases[s.Victims] = &ruleCase{rule.Name, slices.DeleteFunc(slices.Clone(s.Victims.All), func(v *foreign.Customer) bool {
					return rule.AS != 0 && !v.HasOrigin(route.ASN(rule.AS)) || !wire.HasLabels(v.Labels, rule.Labels)
				})}
			}
			if len(cases[s.Victims].victims) > 0 {
				if len(counted) == 0 || strays[counted[len(counted)-1]].Prefix != s.Prefix {
					prefixes++
				}
				counted = append(counted, i)
			}
		}
		for _, i := range counted {
			if prefixes >= rule.MinForeignPrefixes {
				all[i] = charge{strays[i], append(all[i].cases, cases[strays[i].Victims])}
			}
		}
	}
	return slices.DeleteFunc(all, func(c charge) bool { return c.cases == nil })
}

func prefixesOf(charges []charge, routes []*ForeignRoute) uint32 {
	all := map[netip.Prefix]bool{}
	for _, c := range charges {
		all[c.Prefix] = true
	}
	for _, r := range routes {
		all[r.Stray.Prefix] = true
	}
	return uint32(len(all))
}

// harm is what one feed shows of one victim under one rule.
type harm struct {
	victim *foreign.Customer
	name   string
	rule   string
	// strays may be shared with other victims.
	strays []foreign.Stray
}

// harms has those with the most routes first.
func harms(charges []charge) (all []harm) {
	type key struct {
		*ruleCase
		feed asn.Feed
	}
	var order []key
	strays, routes := map[key][]foreign.Stray{}, map[string]int{}
	for _, c := range charges {
		for _, its := range c.cases {
			k := key{its, c.From}
			if strays[k] = append(strays[k], c.Stray); len(strays[k]) == 1 {
				order = append(order, k)
			}
		}
	}
	for _, k := range order {
		for _, victim := range k.victims {
			h := harm{victim, customerName(*victim), k.rule, strays[k]}
			all, routes[h.name] = append(all, h), routes[h.name]+len(h.strays)
		}
	}
	slices.SortStableFunc(all, func(a, b harm) int { return routes[b.name] - routes[a.name] })
	return all
}

// keepForeign gives each victim under each rule a witness in each feed, since only that feed can show its end.
// It then fills the alert's routes, with the victims in turn.
func (s *State) keepForeign(survey *Survey, f *Foreign, charges []charge) {
	type ground struct {
		victim, rule string
		feed         asn.Feed
	}
	type wrong struct {
		hijack
		victim string
	}
	kept, witnessed, known := map[wrong]*ForeignRoute{}, map[ground]bool{}, map[wrong]bool{}
	detailed, targets := map[hijack]*ForeignRoute{}, map[route.Addr]bool{}
	for _, r := range s.ForeignRoutes() {
		targets[r.Target] = true
	}
	delete(targets, route.Silent)
	note := func(r *ForeignRoute) {
		h := hijackOf(r.Stray)
		kept[wrong{h, r.victim()}], detailed[h], known[wrong{hijack{stranger: h.stranger}, r.victim()}] = r, r, true
		for _, rule := range r.Rules {
			if r.seen() {
				witnessed[ground{r.victim(), rule, r.Stray.From}], witnessed[ground{"", rule, r.Stray.From}] = true, true
			}
		}
	}
	keep := func(h harm, stray foreign.Stray, room bool) {
		r := kept[wrong{hijackOf(stray), h.name}]
		if r == nil && !room {
			return
		} else if r == nil {
			stray.Customer = *h.victim
			r = &ForeignRoute{Stray: stray, Since: survey.At, Untold: !known[wrong{hijack{stranger: stray.Stranger()}, h.name}]}
			r.noteOthers(survey, stray, leastOtherFeeds)
			if twin := detailed[hijackOf(stray)]; twin != nil {
				r.Upstreams, r.Target, r.Drawn = twin.Upstreams, twin.Target, twin.Drawn
			} else if survey.Detail(r, slices.Collect(maps.Keys(targets))); r.Target.Answers() {
				targets[r.Target] = true
			}
			f.Routes = append(f.Routes, r)
		}
		r.Rules = including(r.Rules, h.rule)
		note(r)
	}
	for _, r := range f.Routes {
		note(r)
	}
	all := harms(charges)
	for _, h := range all {
		if feed := h.strays[0].From; !witnessed[ground{h.name, h.rule, feed}] {
			keep(h, h.strays[0], len(f.Routes) < mostKeptRoutes || !witnessed[ground{"", h.rule, feed}] && len(f.Routes) < 2*mostKeptRoutes)
		}
	}
	for turn := 0; turn < mostForeignRoutes && len(all) > 0; turn++ {
		for _, h := range all {
			keep(h, h.strays[turn], len(f.Routes) < mostForeignRoutes)
		}
		all = slices.DeleteFunc(all, func(h harm) bool { return len(h.strays) == turn+1 })
	}
}

// release notes the victims who have lost their last route, and forgets that of those who have one again.
func (f *Foreign) release(over []*ForeignRoute) {
	const remembered = 32
	held := map[string]bool{}
	for _, r := range f.Routes {
		held[r.victim()] = true
	}
	for _, r := range over {
		if r.stands() {
			f.Lost = including(f.Lost, r.victim())
		} else {
			f.Cleared = including(f.Cleared, r.victim())
		}
		f.Owed = f.Owed || !held[r.victim()]
	}
	f.Cleared = slices.DeleteFunc(f.Cleared, func(name string) bool { return held[name] || slices.Contains(f.Lost, name) })
	f.Cleared, f.Lost = f.Cleared[max(len(f.Cleared)-remembered, 0):], f.Lost[max(len(f.Lost)-remembered, 0):]
}

// putNewsFirst has a notice list a route of each rule that is about to fire, and then those that are untold.
func (f *Foreign) putNewsFirst(rules []string) {
	rank := map[*ForeignRoute]int{}
	for _, r := range f.Routes {
		before := len(rules)
		if rules = slices.DeleteFunc(rules, func(rule string) bool { return slices.Contains(r.Rules, rule) }); len(rules) < before {
			rank[r] = 2
		} else if r.Untold {
			rank[r] = 1
		}
	}
	slices.SortStableFunc(f.Routes, func(a, b *ForeignRoute) int { return cmp.Compare(rank[b], rank[a]) })
	f.Customers = nil
	for _, r := range f.Routes {
		if len(f.Customers) < namedCustomers && !slices.Contains(f.Customers, r.victim()) {
			f.Customers = append(f.Customers, r.victim())
		}
	}
}

// listed returns the routes that a notice has.
func (f *Foreign) listed() []*ForeignRoute { return f.Routes[:min(len(f.Routes), mostForeignRoutes)] }

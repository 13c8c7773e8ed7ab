package network

import (
	"fmt"
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

func (g *internet) describe(c *change) string {
	name := func(a asID) string { return fmt.Sprintf("AS%d", g.systems[a].asn) }
	where := "in " + name(c.scope[0])
	if len(c.scope) > 1 {
		where = "between " + name(c.scope[0]) + " and " + name(c.scope[1])
	}
	switch {
	case c.router != noRouter:
		return "a router " + where
	case c.pair[0] != noAS:
		return "the sessions " + where
	default:
		l := g.linksOf(c)[0]
		return fmt.Sprintf("the link %s - %s %s", g.addrOf(l.into(l.a), false), g.addrOf(l.into(l.b), false), where)
	}
}

// linksOf returns the links at which a change happens, those that events add among them.
func (g *internet) linksOf(c *change) (links []link) {
	var ids []linkID
	switch {
	case len(c.added) > 0:
		return c.added
	case c.router != noRouter:
		ids = g.linksAt()[c.router]
	case c.pair[0] != noAS:
		ids = g.sessionOf(c.pair).links
	default:
		return []link{c.link}
	}
	for _, id := range ids {
		links = append(links, g.links[id])
	}
	for _, e := range g.timeline.episodes {
		for _, l := range e.added {
			if l.a == c.router || l.b == c.router || pairOf(g.asOf(l.a), g.asOf(l.b)) == c.pair {
				links = append(links, l)
			}
		}
	}
	return links
}

// cause returns the addresses that rightly locate an episode.
func (g *internet) cause(e *episode) []route.Addr {
	own := map[iface]bool{}
	for _, l := range g.linksOf(e.change) {
		for _, r := range [2]routerID{l.a, l.b} {
			if e.router == noRouter || e.router == r {
				own[l.into(r)] = true
			}
		}
	}
	return g.namesOf(e, own)
}

// ends returns the addresses that rightly name each end of an episode's link, if it has one.
func (g *internet) ends(e *episode) (ends [][]route.Addr) {
	if e.router != noRouter || e.pair[0] != noAS {
		return nil
	}
	l := g.linksOf(e.change)[0]
	for _, r := range [2]routerID{l.a, l.b} {
		own := map[iface]bool{l.into(r): true}
		for _, other := range g.linksOf(&change{router: r, pair: e.pair}) {
			own[other.into(r)] = true
		}
		ends = append(ends, g.namesOf(e, own))
	}
	return ends
}

// namesOf returns the addresses of some interfaces, and of the hops next to them where an episode's paths cannot see them.
func (g *internet) namesOf(e *episode, own map[iface]bool) (addrs []route.Addr) {
	all := maps.Clone(own)
	paths, _ := e.Affected.sample(10_000)
	var out trail
	for _, p := range paths {
		for _, m := range [2]moment{before(e.Occurrence), after(e.Occurrence)} {
			t := g.tripAt(m, p.vp, p.dest)
			t.walk(route.MaxHops, &out)
			g.addBeside(out.steps(), own, all)
		}
	}
	for _, i := range slices.Sorted(maps.Keys(all)) {
		addrs = append(addrs, g.addrOf(i, false), g.addrOf(i, true))
	}
	return addrs
}

// addBeside adds to all the answering hops on either side of each step that is one of own but cannot be seen.
func (g *internet) addBeside(steps []step, own, all map[iface]bool) {
	shows := func(s step) bool { return !s.hidden && g.routers[s.router].traits&silent == 0 }
	for i, s := range steps {
		if shows(s) || !own[s.arrive] {
			continue
		}
		for _, way := range [2]int{-1, 1} {
			for j := i; j >= 0 && j < len(steps); j += way {
				if shows(steps[j]) {
					all[steps[j].arrive] = true
					break
				}
			}
		}
	}
}

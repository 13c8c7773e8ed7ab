package network

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
)

// What is wrong with feeds.
const (
	latestUpdate = 5 * time.Second
	sessionsDown = 0.02
	updatesLost  = 0.005
	// A router explores another path on the way to so many of its changes, and for so many of others' that leave its own alone.
	exploredOnTheWay, exploredInVain = 0.3, 0.01
	// perUpdate prefixes of either family fit a BGP message.
	perUpdate = 200
)

// Feeds is what routers say by BGP. A router knows only its own best path, which it chooses for no source in particular.
type Feeds struct {
	Speakers []Speaker
	// Updates are in the order of their arrival.
	Updates []Update

	net     *internet
	parcels []*parcel
}

// Speaker is a router that has a feed.
type Speaker struct {
	AS route.ASN
	// ID is its IPv4 address, and Sessions has its BGP sessions with the customers that have vantage points.
	ID       route.Addr
	Sessions []Session
	// VPs are those whose first router it is.
	VPs []int
	// Down says that it never connects.
	Down bool

	router routerID
}

// Router returns what a server learns of it.
func (s *Speaker) Router() bestpath.Router {
	r := bestpath.Router{AS: s.AS, Addrs: []route.Addr{s.ID}, Chosen: true}
	for _, session := range s.Sessions {
		r.Addrs = append(r.Addrs, session.Own)
	}
	return r
}

// Session is one with a neighbour, by its two ends.
type Session struct {
	Own, Peer route.Addr
	AS        route.ASN
}

// Update is one message. Its prefixes are of one family.
type Update struct {
	At       time.Duration
	Speaker  int
	Prefixes []netip.Prefix
	Way      bestpath.Way
}

// parcel is some destinations that BGP treats alike throughout.
type parcel struct {
	dest     int
	prefixes []netip.Prefix
	// stirred says that some path to one of them changes.
	stirred bool
}

// Feeds works out the scenario's, which may take seconds. It returns nil if there are none.
func (n *Network) Feeds() *Feeds {
	whole, vpOf := n.fabric, func(vp int) int { return vp }
	if part, ok := whole.(*partView); ok {
		whole, vpOf = part.fabric, part.vp
	}
	g, generated := whole.(*internet)
	if which := n.Scenario.Network.Feeds; !generated || which != scenario.OwnFeeds && which != scenario.HomeFeeds {
		return nil
	}
	f := &Feeds{net: g}
	for vp := range n.VPs {
		f.addSpeakers(vp, g.sources[vpOf(vp)], n.Scenario.Network.Feeds)
	}
	f.sortIntoParcels(n)
	stirred := slices.DeleteFunc(slices.Clone(f.parcels), func(b *parcel) bool { return !b.stirred })
	updates := make([][]Update, len(stirred))
	cores.Each(len(stirred), func(i int) { updates[i] = f.updatesOf(stirred[i], n.Scenario.Duration) })
	f.Updates = slices.Concat(updates...)
	slices.SortStableFunc(f.Updates, func(a, b Update) int { return cmp.Compare(a.At, b.At) })
	return f
}

// addSpeakers adds a vantage point's first router, or under HomeFeeds the provider's routers that its packets may come to first.
func (f *Feeds) addSpeakers(vp int, from source, which scenario.Feeds) {
	g := f.net
	speaker := func(r routerID, at iface) *Speaker {
		i := slices.IndexFunc(f.Speakers, func(s Speaker) bool { return s.router == r })
		if i < 0 {
			down := unit(hash(g.seed, saltFeeds, uint64(r), 0)) < sessionsDown
			i, f.Speakers = len(f.Speakers), append(f.Speakers, Speaker{AS: g.systems[g.asOf(r)].asn, ID: g.addrOf(at, false), Down: down, router: r})
		}
		return &f.Speakers[i]
	}
	if which == scenario.OwnFeeds || g.asOf(from.router) == g.home {
		s := speaker(from.router, from.gateway)
		s.VPs = append(s.VPs, vp)
		return
	}
	for _, n := range g.calm.views[g.asOf(from.router)].neighbours {
		for i := 0; n.as == g.home && i < len(n.exits); i++ {
			e := n.exits[i]
			for _, v6 := range []bool{false, true} {
				s, session := speaker(e.to, e.arrive), Session{g.addrOf(e.arrive, v6), g.addrOf(e.arrive^1, v6), g.systems[g.asOf(from.router)].asn}
				if !slices.Contains(s.Sessions, session) {
					s.Sessions = append(s.Sessions, session)
				}
			}
		}
	}
}

func (f *Feeds) sortIntoParcels(n *Network) {
	g, stirred := f.net, newPaths(1)[0]
	for _, o := range n.Occurrences {
		for _, dests := range o.Affected {
			stirred.Or(dests)
		}
	}
	type key struct {
		group groupID
		v6    bool
		hits  uint64
		alone int
	}
	for _, dests := range g.destsOf {
		open := map[key]*parcel{}
		for _, dest := range dests {
			d := &g.dests[dest]
			k := key{group: d.group, v6: d.v6, alone: -1}
			for _, e := range g.timeline.episodes {
				if k.hits = mix(k.hits); e.hits(int(dest), d.as) {
					k.hits++
				}
			}
			if len(d.moves) > 0 {
				k.alone = int(dest)
			}
			if open[k] == nil || len(open[k].prefixes) == perUpdate {
				open[k] = &parcel{dest: int(dest)}
				f.parcels = append(f.parcels, open[k])
			}
			b := open[k]
			b.prefixes, b.stirred = append(b.prefixes, ownPrefix(n.Dests, int(dest))), b.stirred || len(d.moves) > 0 || stirred.Contains(uint32(dest))
		}
	}
}

// Table yields what a speaker sends if it connects at a time. Unless it is whole, it has only the prefixes that may change.
func (f *Feeds) Table(speaker int, at time.Duration, whole bool, yield func([]netip.Prefix, bestpath.Way)) {
	for _, b := range f.parcels {
		if b.stirred || whole {
			if w := f.net.wayAt(f.Speakers[speaker].router, b.dest, at-1, 0); !w.Withdrawn {
				yield(b.prefixes, w)
			}
		}
	}
}

// updatesOf returns all speakers' updates of one parcel.
func (f *Feeds) updatesOf(b *parcel, end time.Duration) (updates []Update) {
	g, d := f.net, newDice(f.net.seed, saltFeeds, uint64(b.dest)+1)
	for i, s := range f.Speakers {
		if s.Down {
			continue
		}
		last := -g.start.Warmup - 1
		was := g.wayAt(s.router, b.dest, last, 0)
		send := func(at time.Duration, w bestpath.Way) {
			if last = max(at, last+time.Millisecond); !d.chance(updatesLost) && last < end {
				updates = append(updates, Update{last, i, b.prefixes, w})
			}
		}
		for _, at := range g.switches(s.router, b.dest, end) {
			is, explores := g.wayAt(s.router, b.dest, at, 0), exploredOnTheWay
			if is.Equal(&was) {
				explores = exploredInVain
			}
			late, detoured := time.Duration(d.Float64()*float64(latestUpdate)), false
			// It tries another of the paths that it had heard before, which may be gone too.
			if d.chance(explores) {
				other := g.wayAt(s.router, b.dest, at-1, policy(d.Uint64()|1))
				if detoured = !other.Equal(&was) && !other.Equal(&is); detoured {
					send(at+time.Duration(d.Float64()*float64(late)), other)
				}
			}
			if detoured || !is.Equal(&was) {
				send(at+late, is)
			}
			was = is
		}
	}
	return updates
}

// switches returns the times, in order, at which a router's route to a destination may change.
func (g *internet) switches(r routerID, dest int, end time.Duration) (times []time.Duration) {
	d := &g.dests[dest]
	for _, m := range d.moves {
		times = append(times, m.at)
	}
	for _, e := range g.timeline.episodes {
		within := effect{internet: g, change: e.change}
		if e.Kind != scenario.Blackhole && e.hits(dest, d.as) && within.scopeAbove(g.asOf(r))|within.scopeAbove(d.as) == wholeScope {
			from, until := e.knownSpan(r)
			times = append(times, from, until)
		}
	}
	slices.Sort(times)
	return slices.DeleteFunc(times, func(t time.Duration) bool { return t >= end })
}

// wayAt returns a router's best route by what it knows at a time, or with a policy some other that it may have heard.
func (g *internet) wayAt(r routerID, dest int, at time.Duration, p policy) (way bestpath.Way) {
	t, d := g.tripAt(moment{at: at}, 0, dest), &g.dests[dest]
	for w := t.worldOf(r); g.asOf(r) != d.as; {
		l := t.plan(w, r, p)
		if l.out == nil || len(way.Path) == route.MaxHops {
			return bestpath.Way{Withdrawn: true}
		}
		if r = l.out.to; len(way.Path) == 0 {
			way.Next = g.addrOf(l.out.arrive, d.v6)
		}
		way.Path = append(way.Path, g.systems[g.asOf(r)].asn)
	}
	return way
}

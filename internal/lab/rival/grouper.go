package rival

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

const (
	// mostZones bounds an event, which is logged whole.
	mostZones = 1000
	// mostMail bounds what waits for a shard that has stopped calling.
	mostMail = 256
	// undoVotes is how many changed paths in a row must be back for an event to be undone.
	undoVotes   = 8
	maxSuspects = 5
)

// zone is what matters of a change zone: its answering hops, old and new.
type zone struct {
	Branch, Join route.Addr
	Left, Joined []route.Addr
	// Tried says that it has passed a whole trial. Only such a zone draws others into its event, or an event would
	// grow from one stale import to the next.
	Tried bool
}

func zoneOf(z route.Zone) zone {
	// A private address is another router at each vantage point.
	return zone{Branch: z.Branch, Join: z.Join, Left: slices.DeleteFunc(z.Left(), route.Addr.Local), Joined: z.Joined()}
}

// whole returns all the hops of a zone's old route, from its branch to its join.
func (z zone) whole() []route.Addr {
	return slices.Compact(slices.DeleteFunc(slices.Concat([]route.Addr{z.Branch}, z.Left, []route.Addr{z.Join}), func(hop route.Addr) bool { return !hop.Answers() || hop.Local() }))
}

func zonesOf(e *event.Event) (zones []zone) {
	_ = codec.Unmarshal(e.Evidence, &zones) // another strategy's event has none
	return zones
}

// young reports whether routers may still be converging on an event.
func young(e *event.Event, now route.Time) bool { return now.Sub(e.Began) < 45*time.Second }

// aim returns the first TTL at which a route crosses one of the hops, or 0.
func aim(r route.Route, hops []route.Addr) int {
	return 1 + slices.IndexFunc(r.Hops, func(hop route.Addr) bool { return slices.Contains(hops, hop) })
}

func overlap(a, b []route.Addr) bool { return aim(route.Route{Hops: a}, b) > 0 }

// report is what a shard tells the grouper.
type report struct {
	Sightings []sighting
	Votes     []vote
	// Tallies is passed on to the shards other than Shard.
	Shard   int
	Tallies []byte
}

// sighting is a zone of a known event, or one that has passed its trial, with its change.
type sighting struct {
	zone
	Of      event.ID
	Example event.Sighting
}

// vote says whether a changed path is back.
type vote struct {
	Event event.ID
	Back  bool
}

// grouper makes one event of the zones that share an old hop and come close together. An event that happens again is a new one.
type grouper struct {
	lastID event.ID
	open   []*group
	// mail holds the tallies that wait for each shard.
	mail map[int][][]byte
}

type group struct {
	event.Event
	zones []zone
	// back counts the latest votes in a row for an undo.
	back  int
	dirty bool
}

func (*method) NewGrouper(recent []*event.Event, lastID event.ID) lead.Grouper {
	g := &grouper{lastID: lastID, mail: map[int][][]byte{}}
	for _, e := range recent {
		if e.Status.Live() {
			g.open = append(g.open, &group{Event: *e, zones: zonesOf(e)})
		}
	}
	return g
}

func (g *grouper) Exchange(now route.Time, r *lead.Report) *lead.News {
	var said report
	if codec.Unmarshal(r.Other, &said) != nil {
		return &lead.News{} // from a server that was started with another strategy
	}
	for _, s := range said.Sightings {
		i := slices.IndexFunc(g.open, func(e *group) bool {
			return e.ID == s.Of || s.Of == 0 && young(&e.Event, now) && slices.ContainsFunc(e.zones, func(z zone) bool { return z.Tried && overlap(z.Left, s.Left) })
		})
		if i < 0 && s.Of == 0 {
			g.lastID, i = g.lastID+1, len(g.open)
			g.open = append(g.open, &group{Event: event.Event{
				ID: g.lastID, Status: event.Open, Round: 1, FirstSeen: s.Example.At, Began: s.Example.At, Opened: now, Example: s.Example,
			}})
		}
		if i >= 0 {
			g.open[i].add(s.zone)
		}
	}
	for _, v := range said.Votes {
		if i := slices.IndexFunc(g.open, func(e *group) bool { return e.ID == v.Event }); i >= 0 {
			if g.open[i].back++; !v.Back {
				g.open[i].back = 0
			}
		}
	}
	for shard, waiting := range g.mail {
		if shard != said.Shard && said.Tallies != nil && len(waiting) < mostMail {
			g.mail[shard] = append(waiting, said.Tallies)
		}
	}
	news := &lead.News{Other: g.mail[said.Shard]}
	g.mail[said.Shard] = nil
	return news
}

func (e *group) add(z zone) {
	if len(e.zones) >= mostZones && !z.Tried {
		return
	}
	news := z.Tried || slices.ContainsFunc(z.Joined, func(hop route.Addr) bool {
		return !slices.ContainsFunc(e.zones, func(known zone) bool { return slices.Contains(known.Joined, hop) })
	})
	for _, hop := range z.Left {
		news = news || !slices.ContainsFunc(e.zones, func(known zone) bool { return slices.Contains(known.Left, hop) })
		if z.Tried && !slices.ContainsFunc(e.Leads, func(l event.Lead) bool { return l.Hop == hop }) {
			e.Leads = append(slices.Clip(e.Leads), event.Lead{Hop: hop})
		}
	}
	if news {
		e.zones, e.dirty = append(e.zones, z), true
	}
}

func (g *grouper) Decide(now route.Time) (changed []*event.Event) {
	g.open = slices.DeleteFunc(g.open, func(e *group) bool {
		switch {
		case e.back >= undoVotes:
			e.Status, e.Closed = event.Undone, now
		case now.Sub(e.Began) > event.SettleAfter:
			e.Status, e.Closed = event.Settled, now
		case !e.dirty:
			return false
		}
		snapshot := e.Event
		snapshot.Suspects, e.dirty = suspects(e.zones), false
		snapshot.Evidence, _ = codec.Marshal(e.zones) // plain data always encodes
		changed = append(changed, &snapshot)
		return e.Closed != 0
	})
	return changed
}

// suspects returns the hops that most zones have in common, as traceroute empathy does.
func suspects(zones []zone) (hops []route.Addr) {
	votes := map[route.Addr]int{}
	for _, z := range zones {
		for _, hop := range slices.Concat(z.Left, z.Joined, []route.Addr{z.Branch}) {
			if votes[hop]++; votes[hop] == 1 && hop.Answers() {
				hops = append(hops, hop)
			}
		}
	}
	slices.SortStableFunc(hops, func(a, b route.Addr) int { return votes[b] - votes[a] })
	return hops[:min(len(hops), maxSuspects)]
}

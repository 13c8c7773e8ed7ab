package eval

import (
	"net/netip"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Upset is a fault of the cluster, or an operator's act. Each is about one path: its shard, prober, route or destination.
type Upset struct {
	Kind UpsetKind
	// At and For are multiples of the step, 50 ms.
	At, For  time.Duration
	VP, Dest int
}

// UpsetKind says what an Upset does while it lasts.
type UpsetKind int

// The kinds of upset.
const (
	// Election leaves the shard without a leader, and PoolElection the catalog. A new one takes over at the end.
	Election UpsetKind = iota
	PoolElection
	// Stall keeps the shard's planner from working while results go on being saved, as on a busy server.
	Stall
	// Cut loses the prober's calls.
	Cut
	// Import brings the vantage point's true routes at that moment, and Newcomer brings them under a name that has no prober.
	Import
	Newcomer
	// Pause, Exclude and Remove stop the probing of the vantage point, and of the destination with its neighbours.
	Pause
	Exclude
	Remove
	// Hint names a hop, a link or the destination. Request asks for a trace, and Explain for the planner's reasons.
	Hint
	Request
	Explain

	UpsetKinds
)

// neighbours is how many destinations Remove hits.
const neighbours = 64

// suffers reports whether an upset of a kind is in force for one of the vantage points.
func (r *Run) suffers(kind UpsetKind, at time.Duration, vps ...*vantagePoint) bool {
	return slices.ContainsFunc(r.cfg.Upsets, func(u Upset) bool {
		return u.Kind == kind && u.At <= at && at < u.At+u.For && slices.Contains(vps, r.vps[u.VP])
	})
}

// upset begins and ends the upsets that are due. No shard may be at work.
func (r *Run) upset() error {
	for _, u := range r.cfg.Upsets {
		if u.At == r.now {
			r.begin(u)
		}
		if u.At+u.For == r.now {
			if err := r.end(u); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Run) memberOf(vp route.VP) *member { return r.cluster.members[shard.Of(vp, r.cfg.Shards)] }

func (r *Run) begin(u Upset) {
	name := r.net.VPs[u.VP].Name
	m := r.memberOf(name)
	d, _ := m.state.Table().DestOf(r.net.Dests[u.Dest])
	switch u.Kind {
	case Import:
		r.importAs(name, u.VP)
	case Newcomer:
		r.importAs(name+"-twin", u.VP)
	case Pause, Exclude, Remove:
		r.forbid(u, true)
	case Hint:
		r.cluster.catalog.Do(&catalog.Entry{Now: r.clusterTime(), Hints: []event.Hint{r.hintOf(u)}})
	case Request:
		m.leader.Trace(r.clusterTime(), m.state.VP(name), d, 0)
	case Explain:
		r.tap(m.index, "reasons", m.leader.Planner().Why(m.state.VP(name), d))
	}
}

func (r *Run) end(u Upset) error {
	switch c := r.cluster; u.Kind {
	case Election:
		return r.elect(r.memberOf(r.net.VPs[u.VP].Name))
	case PoolElection:
		c.pool = lead.NewPool(r.cfg.Strategy, r.cfg.Shards, c.catalog, r.clusterTime())
	case Pause, Exclude, Remove:
		r.forbid(u, false)
	}
	return nil
}

func (r *Run) importAs(name route.VP, vp int) {
	routes := routepack.NewEncoder(name, true)
	for dest, addr := range r.net.Dests {
		if way := r.net.RouteAt(r.now, vp, dest).Route; len(way.Hops) > 0 {
			routes.Add(addr, way, r.clusterTime())
		}
	}
	m := r.memberOf(name)
	for _, pack := range routes.Packs() {
		m.state.Do(&shard.Entry{Now: r.clusterTime(), Pack: pack}, m.rows)
	}
}

func (r *Run) forbid(u Upset, on bool) {
	vps, entry := []route.VP{r.net.VPs[u.VP].Name}, &catalog.Entry{Now: r.clusterTime()}
	switch around := []netip.Prefix{r.rangeOf(u.Dest)}; {
	case u.Kind == Pause:
		entry.Rules = &catalog.RuleChange{VPs: vps, Paused: &on}
	case u.Kind == Exclude && on:
		entry.Rules = &catalog.RuleChange{Exclude: around, At: entry.Now}
	case u.Kind == Exclude:
		entry.Rules = &catalog.RuleChange{Allow: around, At: entry.Now}
	default:
		dests := r.net.Dests[u.Dest:min(u.Dest+neighbours, len(r.net.Dests))]
		if entry.Edit = (&edit.Edit{Add: dests}); on {
			entry.Edit = &edit.Edit{Remove: dests}
		}
	}
	r.cluster.catalog.Do(entry)
}

func (r *Run) rangeOf(dest int) netip.Prefix {
	ip := r.net.Dests[dest].IP()
	return netip.PrefixFrom(ip, ip.BitLen()-8).Masked()
}

// hintOf takes the kinds of hint by turns.
func (r *Run) hintOf(u Upset) event.Hint {
	hops := slices.DeleteFunc(slices.Clone(r.net.RouteAt(-r.net.Scenario.Start.Warmup, u.VP, u.Dest).Hops), func(a route.Addr) bool { return !a.Answers() })
	switch mid := len(hops) / 2; {
	case u.Dest%4 == 0 || len(hops) < 2:
		return event.Hint{Prefix: r.rangeOf(u.Dest).String()}
	case u.Dest%4 == 1:
		return event.Hint{AS: r.cluster.catalog.Origins().Of(hops[mid])}
	default:
		return event.Hint{Hops: hops[mid-u.Dest%2 : mid+1]}
	}
}

package igp

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

const (
	// together is for how long after a link has left others count as leaving with it. A loss is not judged sooner.
	together = 4 * time.Second
	// doubtedFor is several rounds of a reflector's updates, or the time in which a router's adjacencies come up.
	doubtedFor = 30 * time.Second
	// newsFor is for how long it can still open an event, as when the catalog has had no leader.
	newsFor = 10 * time.Minute
	// noticedWithin is a dead interval or a hold time: for so long a link can be dead before it leaves.
	noticedWithin = time.Minute
	// mostCrossings bounds an event at about a MiB.
	mostCrossings = 25_000
)

// Loss is one fault that took links out of the topology: a link, a port on a LAN, or a router.
type Loss struct {
	Links     []string
	After, At route.Time
	Cause     event.Cause
	spot      Spot
	// due is when it can be judged.
	due route.Time
	// before is the present topology with its links, and all that have left since.
	before *Map
}

// cut is the links that left together, by their faults.
type cut struct {
	losses []*Loss
	spot   Spot
	// last is when the last of them left.
	last route.Time
}

// cuts returns, oldest first, those that have a link which left since a time.
func (m *Map) cuts(since route.Time) (cuts []cut) {
	for first, end := 0, 0; first < len(m.Gone); first = end {
		for end < len(m.Gone) && m.Gone[end].At.Sub(m.Gone[first].At) < together {
			end++
		}
		if m.Gone[end-1].At < since {
			continue
		}
		c, wait := cut{m.group(first, end), Spot{}, m.Gone[end-1].At}, together
		if slices.ContainsFunc(m.Gone[first:end], func(d Departure) bool { return d.Doubted }) {
			wait = doubtedFor
		}
		for _, l := range c.losses {
			l.due = l.At.Add(wait)
			maps.Copy(c.spot, l.spot)
		}
		cuts = append(cuts, c)
	}
	return cuts
}

// Losses returns those that are news, and can be judged.
func (m *Map) Losses(now route.Time) (losses []*Loss) {
	for _, c := range m.cuts(now.Add(-newsFor)) {
		if now >= c.losses[0].due {
			losses = append(losses, c.losses...)
		}
	}
	return losses
}

// AsOf returns the map with the links that have left since a time.
func (m *Map) AsOf(t route.Time) *Map {
	if len(m.Gone) == 0 || m.Gone[len(m.Gone)-1].At < t {
		return m
	}
	then := *m
	then.since, then.memo = t, &memo{}
	return &then
}

// group sorts some of Gone by their faults.
func (m *Map) group(first, end int) (losses []*Loss) {
	before := m.AsOf(m.Gone[first].At)
	atRouter, atPort := map[int]int{}, map[route.Addr]int{}
	lo, hi := 2*(len(m.Links)+first), 2*(len(m.Links)+end)
	for _, a := range m.arcs[lo:hi] {
		atRouter[a.to]++
		atPort[a.port]++
	}
	for i := lo; i < hi; i += 2 {
		cause := m.linkCause(i)
		for _, a := range m.arcs[i : i+2] {
			if r := &m.routers[a.to]; atRouter[a.to] > 1 && !slices.ContainsFunc(r.in, func(i int) bool { return m.arcs[i].left == never }) {
				cause = routerCause(r)
				break
			} else if a.port.Answers() && atPort[a.port] > 1 {
				cause.Ends = []route.Addr{route.Silent, a.port}
			}
		}
		cause.Sure = true
		at := slices.IndexFunc(losses, func(l *Loss) bool { return l.Cause.Equal(cause) })
		if at < 0 {
			at, losses = len(losses), append(losses, &Loss{After: m.Gone[first].After, At: before.since, Cause: cause, spot: Spot{}, before: before})
		}
		l := losses[at]
		l.Links, l.spot[i], l.spot[i+1] = append(l.Links, m.link(i).name()), true, true
	}
	return losses
}

func routerCause(r *router) event.Cause {
	return event.Cause{Kind: event.RouterCause, Ends: []route.Addr{r.address()}, Hidden: true}
}

// linkCause names a link by its ports, or else by its routers.
func (m *Map) linkCause(i int) event.Cause {
	a := m.arcs[i]
	ends := []route.Addr{cmp.Or(m.arcs[i^1].port, m.routers[a.from].address()), a.port}
	if !a.port.Answers() {
		ends = []route.Addr{ends[0], m.routers[a.to].address(), route.Silent}
	}
	return event.Cause{Kind: event.LinkCause, Ends: ends, Hidden: true}
}

// Looks returns the hops at which probes may see a loss, with the most paths first.
func (l *Loss) Looks(steps Steps) []route.Addr {
	paths := map[route.Addr]int{}
	for _, s := range l.before.inOrder(steps) {
		if l.before.share(s, l.spot) > 0 || slices.ContainsFunc(l.before.arriving[s.To], func(i int) bool { return l.spot[i] }) {
			paths[s.To] += steps[s]
		}
	}
	return slices.SortedFunc(maps.Keys(paths), func(a, b route.Addr) int { return cmp.Or(paths[b]-paths[a], a.Compare(b)) })
}

// Explains reports whether an event that probes found began with the loss, and left a tunnel all of whose ways crossed it.
func (l *Loss) Explains(e *event.Event) bool {
	if e.Began < l.After.Add(-noticedWithin) || e.Began > l.At.Add(noticedWithin) {
		return false
	}
	for _, s := range e.Example.Old.Steps() {
		if e.Example.New.Crosses(s.From) && !e.Example.New.Crosses(s.To) && l.before.share(s, l.spot) == 1 {
			return true
		}
	}
	return false
}

// Hole is a hidden place that may be where some paths are cut off.
type Hole struct {
	Cause event.Cause
	// Paths is how many cross it, by their shares.
	Paths float64
}

// Holes returns the hidden routers and links that at least so many of the paths of some cut steps may cross.
// Those that fewest of all paths cross come first, and a router before its links.
func (m *Map) Holes(cut Steps, least int, all Steps) (holes []Hole) {
	onArc, atRouter := map[int]int{}, map[int]int{}
	for s, paths := range cut {
		seen := map[int]bool{m.routerOf[s.To]: true}
		for _, i := range m.way(s).arcs {
			if onArc[i] += paths; !seen[m.arcs[i].to] {
				seen[m.arcs[i].to] = true
				atRouter[m.arcs[i].to] += paths
			}
		}
	}
	add := func(cause event.Cause, arcs ...int) {
		h, spot := Hole{Cause: cause}, Spot{}
		for _, i := range arcs {
			spot[i] = true
		}
		for _, c := range m.Crossings(all, spot) {
			h.Paths += float64(c.Share) * float64(all[c.Step])
		}
		holes = append(holes, h)
	}
	for _, r := range slices.Sorted(maps.Keys(atRouter)) {
		if atRouter[r] >= least {
			add(routerCause(&m.routers[r]), m.routers[r].in...)
		}
	}
	for _, i := range slices.Sorted(maps.Keys(onArc)) {
		if onArc[i] >= least {
			add(m.linkCause(i), i)
		}
	}
	slices.SortStableFunc(holes, func(a, b Hole) int { return cmp.Compare(a.Paths, b.Paths) })
	return holes
}

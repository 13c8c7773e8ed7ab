package detour

import (
	"cmp"
	"math"
	"slices"
)

// tunnels marks the supposed routers that are several. A tunnel that hides its hops puts all its entrances before the
// same exits. It gives itself away when the link out goes by the link in, since a router sends a flow the same way
// wherever it came from. It costs far less to part one router than to join two.
func tunnels(lessons []lesson, joints []joint, routers []routerID, count int) []bool {
	tunnel := swayed(lessons, routers, count)
	within := listsOf(count, joints, func(j joint) (int, joint) { return int(routers[j.a]), j })
	neighbour := func(j joint) routerID { return routers[finish(j.b.link())] }
	for r := range routerID(count) {
		if !crossing(within.of(r)) {
			continue
		}
		rest := slices.DeleteFunc(within.of(r), func(j joint) bool { return j.b != start(j.b.link()) || routers[j.b] != r })
		slices.SortFunc(rest, func(x, y joint) int { return cmp.Or(int(neighbour(x)-neighbour(y)), int(x.a-y.a), int(x.b-y.b)) })
		for len(rest) > 0 && !tunnel[r] {
			n := 1
			for n < len(rest) && neighbour(rest[n]) == neighbour(rest[0]) {
				n++
			}
			tunnel[r], rest = crossing(rest[:n]) && (biased(rest[:n], before) || biased(rest[:n], since)), rest[n:]
		}
	}
	return tunnel
}

// crossing reports whether some joints have more than one link in, and more than one out.
func crossing(joints []joint) bool {
	return slices.ContainsFunc(joints, func(j joint) bool { return j.a != joints[0].a }) &&
		slices.ContainsFunc(joints, func(j joint) bool { return j.b != joints[0].b })
}

// biased takes the joints on the way through one router to one neighbour. It reports whether the choice among the links
// to that neighbour goes by the link in, surely and by much. It is a G-test of independence.
func biased(joints []joint, when era) bool {
	in, out, all := map[end]float64{}, map[end]float64{}, 0.0
	for _, j := range joints {
		if n := float64(j.times[when]); n > 0 {
			in[j.a], out[j.b], all = in[j.a]+n, out[j.b]+n, all+n
		}
	}
	g := 0.0
	for _, j := range joints {
		if n := float64(j.times[when]); n > 0 {
			g += 2 * n * math.Log(n*all/(in[j.a]*out[j.b]))
		}
	}
	free := float64((len(in) - 1) * (len(out) - 1))
	return free > 0 && g > 1.2*free+3*math.Sqrt(2*free) && g > 0.3*all
}

// swayed marks the routers at which flows that came in by another link than before go on by another too.
func swayed(lessons []lesson, routers []routerID, count int) []bool {
	same, other := make([]int32, count), make([]int32, count)
	for _, l := range lessons {
		for j := 1; j+1 < len(l.next); j++ {
			in, out := l.next[j], l.next[j+1]
			if in == none || out == none || slices.Contains(l.old, in) {
				continue
			}
			r := routers[finish(in)]
			i := slices.IndexFunc(l.old, func(was linkID) bool { return was != none && routers[finish(was)] == r })
			if i < 0 || i+1 == len(l.old) || l.old[i+1] == none {
				continue
			}
			if l.old[i+1] == out {
				same[r]++
			} else {
				other[r]++
			}
		}
	}
	tunnel := make([]bool, count)
	for r := range tunnel {
		tunnel[r] = 32*other[r] > same[r]
	}
	return tunnel
}

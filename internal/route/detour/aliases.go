package detour

import (
	"math/bits"
	"slices"
)

// end is the start of link n as 2n, and its finish as 2n+1.
type end int32

func start(l linkID) end   { return end(2 * l) }
func finish(l linkID) end  { return end(2*l + 1) }
func (e end) link() linkID { return linkID(e / 2) }

// joint is two ends that the traces show to meet.
type joint struct {
	a, b end
	// times counts the routes of each era that show it.
	times [2]int32
	// next is the joint before with the same b, or 0.
	next int32
}

func (j *joint) total() int32 { return j.times[before] + j.times[since] }

// findRouters fills in the ends of the links. Where one hop follows another, the first link ends at the router at which
// the second begins. So all hops that come before one address are one router.
func (b *builder) findRouters() {
	joints, seen := jointsOf(b.lessons, len(b.links))
	joints = commonestFirst(joints)
	routers, count := join(joints, seen)
	tunnel := tunnels(b.lessons, joints, routers, count)
	b.lessons = dropSpliced(b.lessons, joints, routers, seen)
	routers, count = join(slices.DeleteFunc(joints, func(j joint) bool { return tunnel[routers[j.a]] }), seen)
	for l := range linkID(len(b.links)) {
		b.links[l].from, b.links[l].to = routers[start(l)], routers[finish(l)]
	}
	b.routers = make([]router, count)
}

// jointsOf returns the joints, and how many routes show each link.
func jointsOf(lessons []lesson, links int) (joints []joint, seen []int32) {
	joints, seen = make([]joint, 1, 2*links+1), make([]int32, links)
	latest := make([]int32, 2*links)
	meet := func(a, b end, when era) {
		i := latest[b]
		for i != 0 && joints[i].a != a {
			i = joints[i].next
		}
		if i == 0 {
			i, joints = int32(len(joints)), append(joints, joint{a: a, b: b, next: latest[b]})
			latest[b] = i
		}
		joints[i].times[when]++
	}
	for i := range lessons {
		l := &lessons[i]
		for when, hops := range [...][]linkID{before: l.old, since: l.next} {
			for ttl, id := range hops {
				if id == none {
					continue
				}
				// A hop that follows itself is one router that answers twice.
				if seen[id]++; ttl > 0 && hops[ttl-1] != none && hops[ttl-1] != id && (era(when) == before || ttl != l.again) {
					meet(finish(hops[ttl-1]), start(id), era(when))
				}
			}
		}
		if a, b := l.old[len(l.old)-1], l.next[len(l.next)-1]; l.sameEnd && a != none && b != none {
			meet(finish(a), finish(b), since)
		}
	}
	return joints[1:], seen
}

// commonestFirst sorts joints to within a factor of two, which takes one pass.
func commonestFirst(joints []joint) []joint {
	const ranks = 32
	return listsOf(ranks, joints, func(j joint) (int, joint) { return bits.LeadingZeros32(uint32(j.total())), j }).items
}

// join returns the router at each end, and their number. The commonest joints must come first.
func join(joints []joint, seen []int32) (routers []routerID, count int) {
	parent, weight := make([]end, 2*len(seen)), make([]int32, 2*len(seen))
	for e := range parent {
		parent[e], weight[e] = end(e), seen[e/2]
	}
	root := func(e end) end {
		for ; parent[e] != e; e = parent[e] {
			parent[e] = parent[parent[e]]
		}
		return e
	}
	for _, j := range joints {
		// Two busy routers that hardly ever meet were put together by a trace during which the route changed.
		if a, b := root(j.a), root(j.b); a != b && 16*j.total() >= min(weight[a], weight[b]) {
			parent[max(a, b)], weight[min(a, b)] = min(a, b), weight[a]+weight[b]
		}
	}
	routers = make([]routerID, len(parent))
	for e := range routers {
		if r := root(end(e)); int(r) == e {
			routers[e], count = routerID(count), count+1
		} else {
			routers[e] = routers[r]
		}
	}
	return routers, count
}

// dropSpliced leaves out the traces that go from one busy router straight on from another, as hardly any others do.
// The route changed while they were taken.
func dropSpliced(lessons []lesson, joints []joint, routers []routerID, seen []int32) []lesson {
	splices := map[[2]end]bool{}
	for _, j := range joints {
		if routers[j.a] != routers[j.b] && 8*j.total() < min(seen[j.a.link()], seen[j.b.link()]) {
			splices[[2]end{j.a, j.b}] = true
		}
	}
	spliced := func(hops []linkID) bool {
		for i := 1; i < len(hops); i++ {
			if a, b := finish(hops[i-1]), start(hops[i]); a >= 0 && b >= 0 && routers[a] != routers[b] && splices[[2]end{a, b}] {
				return true
			}
		}
		return false
	}
	return slices.DeleteFunc(lessons, func(l lesson) bool { return spliced(l.old) || spliced(l.next) })
}

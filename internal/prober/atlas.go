package prober

import (
	"cmp"
	"encoding/binary"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/route"
)

// An atlas is dropped when it has been idle for atlasLife, or has atlasSize spots and branches, which is about 70 MB.
const atlasLife, atlasSize = time.Minute, 1 << 20

// spot is a hop at a distance. The zero spot is the vantage point.
type spot struct {
	hop route.Addr
	ttl uint8
}

// link is two answering hops in a row.
type link struct{ before, here spot }

// landmark is what discovery has seen of one spot. Its times count the paths that had been charted.
type landmark struct {
	// before is the answering hop that last came before it, and forked says that another has.
	before spot
	forked bool
	// since is when it was first measured.
	since uint32
	// closest is the greatest TTL of such a hop, and paths counts those that came here.
	closest, paths uint8
	// transit says that some path went on from it to anything but its destination, and edge that some went to that.
	transit, edge bool
}

// branch is a link that another has replaced at some time. It has a time at which it came back, if it has, as a balancer's do.
type branch struct{ left, back uint32 }

// atlas is what one vantage point's discoveries share.
type atlas struct {
	marks    map[spot]landmark
	branches map[link]branch
	// distances holds that of a last router in each block of addresses, and lastRouter that of the latest path's.
	distances  map[block]uint8
	lastRouter int
	paths      uint32
	used       lease.Mono
}

func (a *atlas) tidy(now lease.Mono) {
	if now-a.used > atlasLife || len(a.marks)+len(a.branches)+len(a.distances)/4 >= atlasSize {
		a.marks, a.branches, a.distances = nil, nil, nil
	}
}

// block is a prefix, with its length in the lowest byte.
type block uint64

// blocksOf returns the blocks that hold an address, the smallest first.
func blocksOf(dest route.Addr) (blocks [5]block) {
	bits, lengths := binary.BigEndian.Uint64(dest[:]), [...]int{44, 40, 36, 32, 28}
	if dest.IP().Is4() {
		bits, lengths = uint64(binary.BigEndian.Uint32(dest[12:]))<<32, [...]int{24, 22, 20, 18, 16}
	}
	for i, n := range lengths {
		blocks[i] = block(bits>>(64-n)<<(64-n) | uint64(n))
	}
	return blocks
}

// guess returns the likely distance of a path's last router.
func (a *atlas) guess(dest route.Addr) int {
	for _, b := range blocksOf(dest) {
		if ttl := a.distances[b]; ttl > 0 {
			return int(ttl)
		}
	}
	return min(max(a.lastRouter, 1), route.MaxHops)
}

// vouches reports whether other paths had shown a link by some time. Faster ones may have charted the very change that
// a discovery straddles, so the link must be older than that, and either the only way that is known to its end or a balancer's.
func (a *atlas) vouches(k link, by uint32) bool {
	l, seen := a.marks[k.here]
	if l.forked {
		back := a.branches[k].back
		return back != 0 && back <= by
	}
	return seen && l.before == k.before && l.since <= by
}

// isEdge reports whether a router has led to destinations, and nowhere else.
func (a *atlas) isEdge(s spot) bool { return a.marks[s].edge && !a.marks[s].transit }

// mute reports whether the routers that a link passes over have let many paths ask them in vain, and none has been answered.
func (a *atlas) mute(k link) bool {
	const proof = 8
	l := a.marks[k.here]
	return l.paths >= proof && l.closest == k.before.ttl
}

// add notes a link of a path whose discovery began at some time.
func (a *atlas) add(k link, began uint32) {
	l, seen := a.marks[k.here]
	if seen && l.before != k.before {
		if old := (link{l.before, k.here}); a.branches[old].left == 0 {
			a.branches[old] = branch{left: a.paths}
		}
		l.forked = true
	}
	// A discovery that began before the link was replaced may only have been slow.
	if b := a.branches[k]; l.forked && b.left != 0 && b.left <= began && b.back == 0 {
		a.branches[k] = branch{b.left, a.paths}
	}
	l.before, l.since = k.before, cmp.Or(l.since, a.paths)
	l.closest, l.paths = max(l.closest, k.before.ttl), min(l.paths, 254)+1
	a.marks[k.here] = l
}

// leave notes where a path went from a spot.
func (a *atlas) leave(s spot, toDest bool) {
	if l, seen := a.marks[s]; seen {
		l.edge, l.transit = l.edge || toDest, l.transit || !toDest
		a.marks[s] = l
	}
}

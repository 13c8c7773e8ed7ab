package plan

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// links sums up, for each hop, how the shard's vantage points use it. A hop's address is the interface
// that a probe came in by, so it stands for a link.
type links struct {
	paths    []uint32
	vantages []uint16
	seen     hopSet
	stale    bool
	counted  route.Time
}

// recountEvery bounds the work during an import, when trees are replaced all the time.
const recountEvery = 2 * time.Second

func (l *links) update(now route.Time, p *Planner) {
	if !l.stale || now.Sub(l.counted) < recountEvery {
		return
	}
	l.stale, l.counted = false, now
	n := p.table.Hops() + 1
	l.paths, l.vantages = make([]uint32, n), make([]uint16, n)
	last := make([]uint16, n)
	for i, v := range p.vantages {
		for node := routeset.Node(1); int(node) < v.tree.Nodes(); node++ {
			p.pauseAt(int(node), 1<<15)
			id := v.tree.HopID(node)
			lo, hi := v.tree.Span(node)
			l.paths[id] += uint32(hi - lo)
			if last[id] != uint16(i+1) {
				last[id] = uint16(i + 1)
				l.vantages[id]++
			}
		}
	}
}

// crossing returns how many of the shard's paths crossed the hop when the trees were built.
func (l *links) crossing(id routeset.HopID) int {
	if int(id) >= len(l.paths) {
		return 0
	}
	return int(l.paths[id])
}

// duty returns the part of watching a link that falls to a node with this many paths: its share of the
// shard's paths there, shared again with the other shards. A link that several of our vantage points cross
// is surely crossed in the others too; one that a single one crosses may be ours alone.
func (l *links) duty(id routeset.HopID, paths uint32, shards int) float32 {
	if int(id) >= len(l.paths) || l.paths[id] == 0 {
		return 1
	}
	sharers := min(shards, 3*int(l.vantages[id])*int(l.vantages[id]))
	// A link with a handful of paths can carry no event to speak of, and is often just a stale import.
	return float32(paths) / float32(max(l.paths[id], 12)) / float32(sharers)
}

func (l *links) wasSeen(id routeset.HopID) bool { return l.seen.has(id) }

// hopSet holds a bit for each hop.
type hopSet []uint64

func (s *hopSet) add(id routeset.HopID) {
	if grow := int(id/64) + 1 - len(*s); grow > 0 {
		*s = append(*s, make([]uint64, grow)...)
	}
	(*s)[id/64] |= 1 << (id % 64)
}

func (s hopSet) has(id routeset.HopID) bool { return int(id/64) < len(s) && s[id/64]>>(id%64)&1 != 0 }

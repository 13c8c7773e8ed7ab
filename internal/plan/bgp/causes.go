package bgp

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
)

const (
	// A cause has leastPaths in the shard. Fewer are soon traced, each by itself.
	leastPaths = 16
	mostCauses = 32
)

// kind is the words that have lost and gained the same links.
type kind struct {
	marks []cause.Mark
	words int
	// root best explains them, if any does.
	root *root
	// of is their happening as of the last review, if any, and events are those that have surely moved them.
	of     *happening
	events []*scene.Footprint
}

// classify gives a word the kind of its two ways.
func (p *Listener) classify(w *word) {
	var buf [16]cause.Mark
	marks := differences(differences(buf[:0], w.tie.as, w.from, w.to, false), w.tie.as, w.to, w.from, true)
	name := make([]byte, 0, 256)
	for _, m := range marks {
		name = appendMark(name, m)
	}
	k := p.kinds[string(name)]
	if k == nil {
		k = &kind{marks: slices.Clone(marks)}
		p.kinds[string(name)] = k
	}
	if w.kind != nil {
		w.kind.words--
	}
	w.kind, p.regroup = k, true
	k.words++
}

func appendMark(to []byte, m cause.Mark) []byte {
	if m.Joined {
		to = append(to, 1)
	} else {
		to = append(to, 0)
	}
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(to, uint32(m.Border[0])), uint32(m.Border[1])), m.Hop[:]...)
}

// differences appends the borders and the next hop that one way has, and another lacks.
func differences(marks []cause.Mark, own route.ASN, has, lacks *bestpath.Way, joined bool) []cause.Mark {
	border := func(path []route.ASN, i int) atlas.Border {
		if i == 0 {
			return atlas.BorderOf(own, path[0])
		}
		return atlas.BorderOf(path[i-1], path[i])
	}
	for i := range has.Path {
		b, at := border(has.Path, i), slices.Index(lacks.Path, has.Path[i])
		if b[0] != 0 && (at < 0 || border(lacks.Path, at) != b) {
			marks = append(marks, cause.Mark{Border: b, Joined: joined})
		}
	}
	// The detours of several happenings may leave by one next hop, so its gain is a cause only if nothing else has changed.
	if has.Next.Answers() && has.Next != lacks.Next && (!joined || slices.Equal(has.Path, lacks.Path)) {
		marks = append(marks, cause.Mark{Hop: has.Next, Joined: joined})
	}
	return marks
}

// root is a mark that explains some words.
type root struct {
	cause.Mark
	kinds []*kind
	// paths counts the words that have it, and left those of them that no earlier root has.
	paths, left int
	// share is that of its traffic which has moved.
	share float64
	of    *happening
}

// findRoots covers the words with the fewest marks. The one with most paths × their share of its traffic goes first,
// so that a busy link which merely lies on the way to two happenings does not pass for the cause of both.
func (p *Listener) findRoots() {
	maps.DeleteFunc(p.kinds, func(_ string, k *kind) bool { return k.words == 0 })
	p.roots = nil
	open := map[cause.Mark]*root{}
	for _, k := range p.kinds {
		k.root = nil
		for _, m := range k.marks {
			r := open[m]
			if r == nil {
				r = &root{Mark: m}
				open[m] = r
			}
			r.paths, r.left, r.kinds = r.paths+k.words, r.left+k.words, append(r.kinds, k)
		}
		p.Worked(uint64(len(k.marks)))
	}
	for range mostCauses {
		var best *root
		most := 0.0
		for m, r := range open {
			if r.left < leastPaths {
				delete(open, m)
			} else if worth := float64(r.left) * p.share(m, r.left); worth > most || worth == most && compareMarks(m, best.Mark) < 0 {
				best, most = r, worth
			}
		}
		if best == nil {
			return
		}
		// A path that has lost two links may have lost the less forsaken one by the way. Only a root in its own right can claim it so.
		best.share = p.share(best.Mark, best.paths)
		p.roots = append(p.roots, best)
		claims := 2*best.left >= best.paths
		for _, k := range best.kinds {
			for i := 0; k.root == nil && i < len(k.marks); i++ {
				if r := open[k.marks[i]]; r != nil {
					r.left -= k.words
				}
			}
			if k.root == nil || claims && best.share > k.root.share {
				k.root = best
			}
		}
	}
}

// share returns that of a mark's traffic which some paths are.
func (p *Listener) share(m cause.Mark, paths int) float64 {
	traffic := p.Atlas.Carried(m.Border)
	if !m.IsBorder() {
		traffic = p.Atlas.Paths(p.Atlas.ID(m.Hop))
	}
	if m.Joined {
		traffic += paths
	}
	return float64(paths) / float64(max(traffic, paths))
}

// compareMarks puts a loss before a gain, which may be only its detour, and a border before a next hop.
func compareMarks(a, b cause.Mark) int {
	x, y := appendMark(nil, a), appendMark(nil, b)
	return cmp.Or(cmp.Compare(x[0], y[0]), a.Hop.Compare(b.Hop), bytes.Compare(x, y))
}

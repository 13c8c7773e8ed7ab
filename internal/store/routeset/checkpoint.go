package routeset

import (
	"fmt"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
)

// Stored is a set's stored form, in parts that change at different rates.
type Stored [3][]byte

const (
	treePart   = iota // written when the tree is replaced
	timesPart         // every path's stamp; written when many have changed
	recentPart        // the overlay, the unrouted paths, the stamps that are newer than timesPart, and any regrowth
)

// savedState is how a set differs from what Checkpoint last captured.
type savedState struct {
	newTree   bool
	restamped Marks
	allStamps bool // stamps changed that restamped does not list
	stale     bool
}

// Checkpoint captures the set. The function it returns may run while the set changes, and encodes
// the parts that differ from the previous checkpoint, leaving the others nil.
func (s *Set) Checkpoint() func() Stored {
	if !s.saved.stale {
		return func() Stored { return Stored{} }
	}
	var parts [len(Stored{})]func() []byte
	if s.saved.newTree {
		parts[treePart] = s.tree.encode
	}
	lent := s.lend()
	if s.saved.allStamps || uint64(s.saved.restamped.count) > s.tracked.GetCardinality()/4 {
		stamped := roaring.AndNot(s.tracked, s.unrouted)
		for d := range Dests(s.unrouted) {
			if s.stamps.get(d) != (stamp{}) {
				stamped.Add(uint32(d))
			}
		}
		parts[timesPart] = func() []byte { return lent.encode(stamped) }
		s.saved.restamped = Marks{}
	}
	parts[recentPart] = s.captureRecent(lent)
	s.saved = savedState{restamped: s.saved.restamped}
	return func() (stored Stored) {
		defer lent.end()
		for i, encode := range parts {
			if encode != nil {
				stored[i] = encode()
			}
		}
		return stored
	}
}

// Load rebuilds a set from the latest of each part.
func Load(table *Table, stored Stored) (*Set, error) {
	s := New(table)
	for i, read := range [...]func(*blob.Reader){s.readTree, s.readTimes, s.readRecent} {
		if stored[i] == nil {
			continue
		}
		r := blob.NewReader(stored[i])
		if read(&r); r.End() != nil {
			return nil, fmt.Errorf("part %d of the routes: %w", i, r.End())
		}
	}
	s.tracked = roaring.FastOr(Bitmap(s.tree.appendDests(nil, 0, Pos(s.tree.paths))), s.overlaid, s.unrouted)
	s.tracked.RunOptimize()
	return s, nil
}

func (t *Tree) encode() []byte {
	var w blob.Writer
	shape, hops := make(blob.Writer, 0, 2*t.nodes+64), make(blob.Writer, 0, 3*t.nodes)
	dests, endings := make(blob.Writer, 0, 3*t.paths), make(blob.Writer, 0, t.paths+64)
	for n := range Node(t.nodes) {
		shape.Len(int(t.firstPath(n+1) - t.firstPath(n)))
		if n > 0 {
			shape.Len(t.Depth(n-1) + 1 - t.Depth(n))
			hops.Uint(uint64(t.HopID(n)))
		}
	}
	last := Dest(0)
	for p := range Pos(t.paths) {
		d := t.Dest(p)
		dests.Int(int64(d) - int64(last))
		endings.Uint(uint64(t.endingOf(p)))
		last = d
	}
	w.Len(t.Nodes())
	w.Len(t.Paths())
	for _, column := range []blob.Writer{shape, hops, dests, endings} {
		w.Compressed(column)
	}
	return w
}

func (s *Set) readTree(r *blob.Reader) {
	b := &draft{edges: make([]edge, max(r.Below(blob.Trusted), 1)), paths: make([]draftPath, 0, r.Below(s.table.Dests()+1))}
	shape, hops, dests, endings := r.Compressed(blob.Trusted), r.Compressed(blob.Trusted), r.Compressed(blob.Trusted), r.Compressed(blob.Trusted)
	ancestors, d := []Node{0}, int64(0)
	for n := range b.edges {
		for range shape.Below(cap(b.paths) + 1) {
			d += dests.Int()
			b.paths = append(b.paths, draftPath{Dest(d), Node(n), Ending(endings.Uint())})
		}
		if n > 0 {
			ancestors = ancestors[:len(ancestors)-shape.Below(len(ancestors))]
			b.edges[n] = edge{ancestors[len(ancestors)-1], HopID(hops.Below(s.table.Hops()))}
			ancestors = append(ancestors, Node(n))
		}
	}
	if r.Finish(&shape, &hops, &dests, &endings); r.Err() == nil {
		s.tree = b.freeze(s.table, s.table.Hops())
	}
}

// stampRoom serves one vantage point of a checkpoint after another.
type stampRoom struct {
	stamps            []stamp
	measured, checked blob.Writer
}

var stampRooms = sync.Pool{New: func() any { return new(stampRoom) }}

// encode takes ownership of dests.
func (l *loan) encode(dests *roaring.Bitmap) []byte {
	room := stampRooms.Get().(*stampRoom)
	stamps := l.read(dests, room.stamps)
	var w blob.Writer
	measured, checked := slices.Grow(room.measured[:0], 4*len(stamps)), slices.Grow(room.checked[:0], 3*len(stamps))
	var last, newest route.Time
	for _, st := range stamps {
		newest = max(newest, st.checked())
	}
	for _, st := range stamps {
		measured.Int(int64(st.measured()-last)<<2 | int64(st.source()))
		if last = st.measured(); st.checked() == last {
			checked.Uint(0)
		} else {
			checked.Uint(uint64(newest - st.checked() + 1))
		}
	}
	if slices.ContainsFunc(stamps, func(st stamp) bool { return st.depth() > 0 }) { // none has any before cluster version 4
		for _, st := range stamps {
			checked.Len(st.depth())
		}
	}
	dests.RunOptimize()
	w.Bitmap(dests)
	w.Uint(uint64(newest))
	w.Compressed(measured)
	w.Compressed(checked)
	*room = stampRoom{stamps, measured, checked}
	stampRooms.Put(room)
	return w
}

func (s *Set) readStamps(r *blob.Reader) *roaring.Bitmap {
	dests, newest := r.Bitmap(), route.Time(r.Uint())
	measured, checked := r.Compressed(blob.Trusted), r.Compressed(blob.Trusted)
	var last route.Time
	s.stamps.reserve(Dests(dests))
	for d := range Dests(dests) {
		step := measured.Int()
		last += route.Time(step >> 2)
		at := last
		if age := route.Time(checked.Uint()); age > 0 {
			at = newest - age + 1
		}
		s.stamps.set(d, newStamp(last, at, Source(step&3)))
	}
	if checked.More() {
		for d := range Dests(dests) {
			s.stamps.set(d, s.stamps.get(d).withDepth(checked.Below(OwnDepth+1)))
		}
	}
	r.Finish(&measured, &checked)
	return dests
}

func (s *Set) readTimes(r *blob.Reader) { s.readStamps(r) }

func (s *Set) captureRecent(lent *loan) func() []byte {
	restamped, unrouted := s.saved.restamped.dense(), s.unrouted.Clone()
	overlay := overlay{nodes: slices.Clone(s.overlay.nodes), paths: slices.Clone(s.overlay.paths)}
	var g regrowth
	if s.regrowth != nil {
		g = *s.regrowth
		g.changed = g.changed.Clone()
	}
	return func() []byte {
		w := blob.Writer(lent.encode(roaring.FromDense(restamped, false)))
		unrouted.RunOptimize()
		w.Bitmap(unrouted)
		if overlay.write(&w); g.changed != nil {
			w.Int(int64(g.began))
			g.from.write(&w)
			w.Bitmap(g.changed)
		}
		return w
	}
}

func (s *Set) readRecent(r *blob.Reader) {
	for d := range Dests(s.readStamps(r)) {
		s.saved.restamped.Set(d, true)
	}
	s.unrouted = r.Bitmap()
	if readOverlay(r, s.table, s.cover); r.More() {
		var from overlay
		began := route.Time(r.Int())
		readOverlay(r, s.table, from.add)
		s.regrow(began, from, r.Bitmap())
	}
}

// write gives each route only the hops that the one before lacks.
func (o *overlay) write(w *blob.Writer) {
	var routes blob.Writer
	var count int
	var last []HopID
	if o.nodes != nil {
		o.walk(0, make([]HopID, 0, route.MaxHops), func(hops []HopID, p draftPath) {
			shared := 0
			for shared < min(len(last), len(hops)) && last[shared] == hops[shared] {
				shared++
			}
			routes.Len(shared)
			routes.Len(len(hops) - shared)
			for _, hop := range hops[shared:] {
				routes.Uint(uint64(hop))
			}
			routes.Uint(uint64(p.dest))
			routes.Uint(uint64(p.ending))
			count, last = count+1, append(last[:0], hops...)
		})
	}
	w.Len(count)
	w.Compressed(routes)
}

func readOverlay(r *blob.Reader, table *Table, add func(Dest, []HopID, Ending)) {
	count, routes := r.Below(table.Dests()+1), r.Compressed(blob.Trusted)
	var hops []HopID
	for range count {
		hops = hops[:routes.Below(len(hops)+1)]
		for range routes.Len() {
			hops = append(hops, HopID(routes.Below(table.Hops())))
		}
		add(Dest(routes.Below(table.Dests())), hops, Ending(routes.Uint()))
	}
	r.Finish(&routes)
}

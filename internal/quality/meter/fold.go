package meter

import (
	"cmp"
	"encoding/binary"
	"slices"

	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// seldom is how often in a minute a vantage point may ask a router on one way, if its silence is to count as loss.
	// Those that are asked more are the ones that run out of replies.
	seldom = 3
	// atOnce is how many samples are looked up while the shard or the catalog is held still.
	atOnce = 1024
	// warmAtOnce is how many routes are fetched from memory side by side.
	warmAtOnce = 32
	// anchorsKept is how many of a vantage point's busiest ways are handed on, and as many of its slow ones.
	anchorsKept = 32
)

// way is a vantage point's route up to one hop, with the minute's probes of that hop.
type way struct {
	hash uint32
	// links are indexes into fold.links. The last is into the hop itself, unless that is the destination.
	links   []uint32
	arrives bool
	// rationed says that the hop may ration its replies.
	rationed bool
	lost     uint32
	replies  []reply
	tally    quality.Tally
}

// reply is a first probe's round trip, or zero if that was lost.
type reply struct {
	rtt tenths
	// end is the destination, if the hop is the last of its route.
	end *route.Addr
}

// fold adds up one shard's minute.
type fold struct {
	minute quality.Minute
	// degraded says of each such link whether it is slowed.
	degraded map[quality.Link]bool
	mayLearn bool
	all      quality.Tally
	links    []link
	// numbers finds a link by twice its hop's id, plus one if it is Onward. It holds the index plus one.
	numbers   []uint32
	witnesses []quality.Witness
	ends      []end

	// vp counts the vantage points so far. The rest is the present one's.
	vp     int
	ways   []way
	byHash map[uint64]int32
	arena  []uint32
}

type link struct {
	quality.Crossing
	hash uint64
	// vp is the latest vantage point to cross it, and slowAt the latest that found its far end slow.
	vp, slowAt       int
	slowed, degraded bool
	// fastest and slowest are the medians of the ways to its far end, at the vantage point timedAt.
	timedAt          int
	fastest, slowest tenths
	unrationed       quality.Count
}

// end is a probe of a route's last hop.
type end struct {
	dest  route.Addr
	tally quality.Tally
}

func newFold(q *quality.Question) *fold {
	f := &fold{minute: q.Minute, degraded: map[quality.Link]bool{}, byHash: map[uint64]int32{}}
	for _, l := range q.Lossy {
		f.degraded[l] = false
	}
	for _, l := range q.Slowed {
		f.degraded[l] = true
	}
	return f
}

// add takes in one vantage point's samples.
func (f *fold) add(name route.VP, samples []sample, usual *usualTrips, read func(func(*shard.State))) {
	f.vp, f.ways, f.arena = f.vp+1, f.ways[:0], f.arena[:0]
	clear(f.byHash)
	for part := range slices.Chunk(samples, atOnce) {
		read(func(s *shard.State) {
			if vp := s.VP(name); vp != nil {
				for some := range slices.Chunk(part, warmAtOnce) {
					f.placeAll(s.Table(), vp, some)
				}
			}
		})
	}
	for i := range f.ways {
		f.measure(&f.ways[i], usual)
	}
	for i := range f.ways {
		f.spread(&f.ways[i], usual)
	}
	f.callWitnesses()
}

func (f *fold) placeAll(table *routeset.Table, vp *shard.VantagePoint, samples []sample) {
	dests, wants, known := make([]route.Addr, 0, warmAtOnce), make([]routeset.Want, 0, warmAtOnce), make([]*sample, 0, warmAtOnce)
	for i := range samples {
		dests = append(dests, samples[i].dest)
	}
	table.WarmDests(dests)
	for i, dest := range dests {
		if d, ok := table.DestOf(dest); ok {
			wants, known = append(wants, routeset.Want{Set: vp.Routes, Dest: d, TTL: max(int(samples[i].ttl), 1)}), append(known, &samples[i])
		}
	}
	routeset.Warm(wants)
	for i, s := range known {
		f.place(table, vp, wants[i].Dest, s)
	}
}

// place files a sample under its way. That is not known if the route has changed since, or is in doubt.
func (f *fold) place(table *routeset.Table, vp *shard.VantagePoint, d routeset.Dest, s *sample) {
	var buf [route.MaxHops]routeset.HopID
	hops, ending := vp.Routes.HopIDs(d, buf[:0])
	arrives := int(s.first) > len(hops)
	if ending.Stop().Broken() || arrives && !ending.AtDest() || !arrives && hops[s.first-1] == 0 {
		return
	}
	if vp.MayHaveMoved(d, f.minute.Start()+route.Time(s.millis)) {
		return
	}
	// The links from a router to its destinations count as one, like those to hops that never answer.
	links, hash := f.cross(table, vp.Name, append(hops, 0)[:min(int(s.first), len(hops)+1)])
	expected := s.dest
	if s.ttl > 0 && int(s.ttl) <= len(hops) {
		expected = table.Hop(hops[s.ttl-1])
	}
	if s.hop != expected {
		for _, n := range links {
			f.links[n].Strayed++
		}
		if !arrives {
			f.links[links[len(links)-1]].Replaced++
		}
		return
	}
	if vp.Question(d).TTLs != 0 {
		return
	}
	if arrives {
		hash = mix(hash, hashOf(s.dest))
	}
	i, seen := f.byHash[hash]
	if !seen {
		i = int32(len(f.ways))
		f.byHash[hash], f.ways = i, append(f.ways, way{hash: uint32(hash >> 32), links: links, arrives: arrives})
	}
	w, r := &f.ways[i], reply{rtt: s.rtt}
	if arrives || int(s.first) == len(hops) && !ending.AtDest() {
		r.end = &s.dest
	}
	if s.lost {
		r.rtt, w.lost = 0, w.lost+1
	}
	w.replies, w.rationed = append(w.replies, r), w.rationed || !arrives || s.rationed
}

// cross returns the links up to the last of some hops, and a hash of that way which every leader would give it.
func (f *fold) cross(table *routeset.Table, vp route.VP, hops []routeset.HopID) (links []uint32, hash uint64) {
	if missing := 2*table.Hops() - len(f.numbers); missing > 0 {
		f.numbers = append(f.numbers, make([]uint32, missing)...)
	}
	from, near := len(f.arena), routeset.HopID(0)
	for i, far := range hops {
		slot := 2 * far
		if far == 0 {
			slot = 2*near + 1
		}
		if far != 0 || near != 0 {
			n := f.numbers[slot]
			if n == 0 || f.links[n-1].vp != f.vp && f.links[n-1].Link.VP != "" {
				f.links = append(f.links, f.newLink(vp, table.Hop(near), table.Hop(far), i+1))
				n = uint32(len(f.links))
				f.numbers[slot] = n
			}
			l := &f.links[n-1]
			if l.vp != f.vp {
				l.vp, l.VPs = f.vp, l.VPs+1
			}
			if hash = mix(hash, l.hash); !slices.Contains(f.arena[from:], n-1) { // a hop may show twice
				f.arena = append(f.arena, n-1)
			}
		}
		near = far
	}
	return f.arena[from:], mix(hash, uint64(len(hops)))
}

func (f *fold) newLink(vp route.VP, near, far route.Addr, depth int) link {
	name := quality.Link{Hop: cmp.Or(far, near), Onward: !far.Answers()}
	if name.Hop.Local() {
		name.VP = vp
	}
	slowed, degraded := f.degraded[name]
	return link{Crossing: quality.Crossing{Link: name, Near: near, Depth: uint8(depth)}, hash: hashOf(far), slowed: slowed, degraded: degraded}
}

func mix(hash, more uint64) uint64 {
	hash = (hash ^ more) * 0x9e3779b97f4a7c15
	return (hash ^ hash>>29) * 0xbf58476d1ce4e5b9
}

func hashOf(a route.Addr) uint64 {
	return mix(mix(1, binary.BigEndian.Uint64(a[:])), binary.BigEndian.Uint64(a[8:]))
}

// median is of the probes that were answered, of which there must be one. They must be in order.
func (w *way) median() tenths { return w.replies[(int(w.lost)+len(w.replies)-1)/2].rtt }

// measure compares a way's probes with its usual round trip.
func (f *fold) measure(w *way, usual *usualTrips) {
	slices.SortFunc(w.replies, func(a, b reply) int { return cmp.Compare(a.rtt, b.rtt) })
	trip, pressed := usual.find(w.hash, f.minute), w.rationed && len(w.replies) > seldom
	for _, r := range w.replies {
		t := tallyOf(r.rtt, trip)
		if pressed {
			t.Counts[quality.Loss] = quality.Count{}
		}
		if w.tally.Add(&t); r.end != nil {
			f.ends = append(f.ends, end{*r.end, t})
		}
	}
	if trip != nil && w.tally.Replies > 0 {
		trip.follow(f.minute, w.median(), int(w.tally.Replies))
	}
	if w.arrives {
		return
	}
	own := &f.links[w.links[len(w.links)-1]]
	if w.tally.Replies > seldom {
		if own.timedAt != f.vp {
			own.timedAt, own.fastest, own.slowest = f.vp, w.median(), 0
		}
		own.fastest, own.slowest = min(own.fastest, w.median()), max(own.slowest, w.median())
	}
	if pressed {
		own.Pressed = own.Pressed.Plus(quality.Count{Of: uint32(len(w.replies)), Bad: w.lost})
	}
	if w.slow() && w.tally.Replies > 1 {
		own.slowAt = f.vp
	}
}

func (w *way) slow() bool { return w.tally.Counts[quality.Delay].Share() > 0.5 }

func tallyOf(rtt tenths, usual *usualTrip) (t quality.Tally) {
	if t.Counts[quality.Loss].Of = 1; rtt == 0 {
		t.Counts[quality.Loss].Bad = 1
		return t
	}
	if t.Replies, t.RTT = 1, float32(rtt)/10; usual == nil {
		return t
	}
	t.Counts[quality.Delay].Of = 1
	if added := int(rtt) - int(usual.rtt); added >= slow {
		t.Counts[quality.Delay].Bad, t.AddedSlow = 1, float32(added)/10
	} else if added > -slow {
		t.AddedRest = float32(added) / 10
	}
	return t
}

// quick reports whether one of a way's links takes too little time in all to be slow. That needs no usual round trip, which a new way lacks.
func (f *fold) quick(w *way, i int) bool {
	var near, far tenths
	if l := &f.links[w.links[i]]; w.arrives && i == len(w.links)-1 && w.tally.Replies > seldom {
		far = w.median()
	} else if l.timedAt == f.vp {
		far = l.slowest
	} else {
		return false
	}
	for _, n := range w.links[:i] { // the last router that answered
		if l := &f.links[n]; l.timedAt == f.vp {
			near = l.fastest
		}
	}
	return int(far)-int(near) < slow
}

// spread adds a way's probes to the links that they crossed, and learns its round trip unless one of those is slow.
func (f *fold) spread(w *way, usual *usualTrips) {
	f.all.Add(&w.tally)
	// In a new leader's first moments, too few of the anchors may have been asked to show that.
	sound := f.mayLearn
	for i, n := range w.links {
		l := &f.links[n]
		if sound = sound && (!l.slowed || f.quick(w, i)) && l.slowAt != f.vp; w.arrives || i < len(w.links)-1 {
			l.Beyond.Add(&w.tally)
		} else {
			l.At.Add(&w.tally)
		}
		if !w.rationed {
			l.unrationed = l.unrationed.Plus(w.tally.Counts[quality.Loss])
		}
	}
	if sound && w.tally.Replies > 0 && w.tally.Counts[quality.Delay].Of == 0 {
		usual.learn(w.hash, f.minute, w.median())
	}
}

// anchors returns the usual round trips of the ways that were asked most, and of the slow ones that were.
// Earlier ones fill the room that is left, since a minute may have had few probes.
func (f *fold) anchors(usual *usualTrips, earlier []quality.Anchor) (anchors []quality.Anchor) {
	var compared []*way
	for i := range f.ways {
		if w := &f.ways[i]; len(w.replies) > 1 || w.slow() {
			compared = append(compared, w)
		}
	}
	slices.SortFunc(compared, func(a, b *way) int { return cmp.Or(len(b.replies)-len(a.replies), len(a.links)-len(b.links)) })
	for _, w := range compared {
		if trip := usual.find(w.hash, f.minute); trip != nil && (len(anchors) < anchorsKept || w.slow() && len(anchors) < 2*anchorsKept) {
			anchors = append(anchors, trip.anchor(w.hash))
		}
	}
	for _, a := range earlier {
		way := wayOf(a)
		if trip := usual.find(way, f.minute); trip != nil && len(anchors) < 2*anchorsKept && !slices.Contains(anchors, trip.anchor(way)) {
			anchors = append(anchors, trip.anchor(way))
		}
	}
	return anchors
}

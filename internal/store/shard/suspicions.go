package shard

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// roundID names one round of an event. The zero value is none.
type roundID struct {
	event  event.ID
	number int
}

func (r roundID) write(w *blob.Writer) {
	w.Uint(uint64(r.event))
	w.Int(int64(r.number))
}

func readRoundID(in *blob.Reader) roundID { return roundID{event.ID(in.Uint()), int(in.Int())} }

// suspicion is a doubt that an event casts on hops of one stored route, by reporting the path or by ending.
type suspicion struct {
	ttls  probe.TTLSet
	since route.Time
	// report is the round that cast it by reporting the path. That round's undo lifts it.
	report roundID
	// fleeting hops have come and gone on this path. A reply from one says little about the time of a trace long before.
	fleeting bool
}

// batchSuspicion is a suspicion on many paths. Each gets a record of its own only once it is traced.
type batchSuspicion struct {
	suspicion
	paths *roaring.Bitmap
	// sites are the hops in question after a detour. They are in order, and never modified.
	sites []route.Addr
	// bit is its own in the sieve.
	bit uint32
}

// on returns the suspicion with all of a route in question.
func (s suspicion) on(r route.Route) suspicion {
	if s.report == afterOutage && len(r.Hops) > 0 {
		s.ttls.Add(len(r.Hops))
		return s
	}
	for i, hop := range r.Hops {
		if hop.Answers() {
			s.ttls.Add(i + 1)
		}
	}
	if r.Stop == route.Dark {
		s.ttls |= ttlSet(len(r.Hops) + 1)
	}
	s.ttls |= lastSilence(r)
	return s
}

// lastSilence returns the TTL of a silent hop just before a route's end, if the end answers for every TTL beyond it.
// No reply of the end's then shows how far away it is, so the silence must be found again, by a trace.
func lastSilence(r route.Route) probe.TTLSet {
	if n := len(r.Hops); n > 1 && r.Expect(n+1).Answers() && !r.At(n-1).Answers() {
		return ttlSet(n - 1)
	}
	return 0
}

// wantsTrace reports whether a route that was last traced at a time must be traced again, before any reply counts against
// the suspicion. That is so for all that events cast: checks alone may hear one hop in the lull of a flap, and the next on its detour.
func (s suspicion) wantsTrace(measured route.Time) bool {
	return s.report != firstSight && !s.report.awaitsReturn() && measured <= s.since
}

// A reply counts as part of a trace if it came so little before or after its end.
const justBefore, justAfter = 2 * time.Second, time.Second

// lapsed reports whether it is too late to make up for what the last trace carried over. It then takes another trace.
func (s suspicion) lapsed(measured, now route.Time) bool {
	return s.fleeting && now.Sub(measured) > justAfter
}

// heed lifts the suspicion from the hops that a reply has confirmed.
func (s *suspicion) heed(p reply, confirmed probe.TTLSet, measured route.Time) {
	if p.at.Add(-p.overrun) > s.since && !s.wantsTrace(measured) && !s.lapsed(measured, p.at) {
		s.ttls &^= confirmed
	}
}

// with returns one suspicion that takes at least as much to lift as both.
func (s suspicion) with(o suspicion) suspicion {
	return suspicion{ttls: s.ttls | o.ttls, since: max(s.since, o.since), fleeting: s.fleeting || o.fleeting}
}

const (
	// smallestBatch keeps the batches few.
	smallestBatch = 64
	// mostSuspicions bounds the record of a path that is not probed, while one event after another goes by.
	mostSuspicions = 16
)

// suspicions holds those of one vantage point.
type suspicions struct {
	single  listedShelf
	batches []*batchSuspicion
	// batched has every path of theirs.
	batched routeset.Flag
	sieve   sieve
}

func (s suspicion) write(w *blob.Writer) {
	w.Uint(uint64(s.ttls))
	w.Int(int64(s.since))
	s.report.write(w)
	w.Bool(s.fleeting)
}

func readSuspicion(in *blob.Reader) suspicion {
	return suspicion{probe.TTLSet(in.Uint()), route.Time(in.Int()), readRoundID(in), in.Bool()}
}

func (ss *suspicions) has(d routeset.Dest) bool { return ss.single.has(d) || ss.batched.Has(d) }

// of returns the suspicions on a path whose stored route is r.
func (ss *suspicions) of(d routeset.Dest, r route.Route) []suspicion {
	return ss.appendOf(make([]suspicion, 0, 8), d, r) // on the caller's stack, once this is inlined
}

func (ss *suspicions) appendOf(all []suspicion, d routeset.Dest, r route.Route) []suspicion {
	for in := blob.NewReader(ss.single.get(d)); in.More(); {
		all = append(all, readSuspicion(&in))
	}
	if !ss.batched.Has(d) {
		return all
	}
	near := ss.sieve.of(d)
	for _, b := range ss.batches {
		if b.bit&near != 0 && b.paths.Contains(uint32(d)) {
			all = append(all, b.on(r))
		}
	}
	return all
}

// setSuspicions replaces those on a path. It drops those that have no hop left in question.
func (v *VantagePoint) setSuspicions(d routeset.Dest, all []suspicion) {
	for ; len(all) > mostSuspicions; all = all[1:] {
		all[1] = all[1].with(all[0])
	}
	ss, w := &v.suspicions, v.draft()
	for i, s := range all {
		repeated := slices.ContainsFunc(all[i+1:], func(o suspicion) bool {
			return o.report == s.report && o.since >= s.since && (o.fleeting || !s.fleeting) && s.ttls&^o.ttls == 0
		})
		if s.ttls != 0 && !repeated {
			s.write(w)
		}
	}
	if ss.single.put(d, *w); ss.batched.Has(d) {
		ss.batched.Set(d, false)
		near := ss.sieve.of(d)
		ss.dropBatches(func(b *batchSuspicion) bool {
			return b.bit&near != 0 && b.paths.CheckedRemove(uint32(d)) && b.paths.IsEmpty()
		})
	}
}

func (ss *suspicions) dropBatches(drop func(*batchSuspicion) bool) {
	freed := false
	ss.batches, ss.single.unsaved = slices.DeleteFunc(ss.batches, func(b *batchSuspicion) bool {
		dropped := drop(b)
		freed = freed || dropped && !b.paths.IsEmpty()
		return dropped
	}), true
	if freed {
		ss.batched.Clear()
		for _, b := range ss.batches {
			ss.batched.AddAll(b.paths)
		}
	}
}

func (ss *suspicions) addBatch(b batchSuspicion) {
	if b.paths.IsEmpty() {
		return
	}
	var taken uint32
	for _, o := range ss.batches {
		taken |= o.bit
	}
	b.bit = ss.sieve.add(b.paths, taken)
	ss.batches, ss.single.unsaved = append(ss.batches, &b), true
	ss.batched.AddAll(b.paths)
}

// capture returns the stored form, or nil if it has not changed.
func (ss *suspicions) capture() func() []byte {
	if !ss.single.unsaved {
		return nil
	}
	var w blob.Writer
	w.Len(len(ss.batches))
	for _, b := range ss.batches {
		b.write(&w)
		if w.Bitmap(b.paths); b.report == afterDetour {
			w.Addrs(b.sites)
		}
	}
	log := ss.single.log
	ss.single.unsaved = false
	return func() []byte {
		w.Bytes(log)
		return w
	}
}

func (ss *suspicions) decode(value []byte) error {
	in := blob.NewReader(value)
	for range in.Len() {
		b := batchSuspicion{suspicion: readSuspicion(&in), paths: in.Bitmap()}
		if b.report == afterDetour {
			b.sites = in.Addrs()
		}
		ss.addBatch(b)
	}
	in.Fail(ss.single.load(in.Bytes()))
	return in.End()
}

// reviseSuspicions changes each suspicion on a path.
func (v *VantagePoint) reviseSuspicions(d routeset.Dest, r route.Route, revise func(suspicion) suspicion) {
	all, revised := v.suspicions.of(d, r), false
	for i, was := range all {
		all[i] = revise(was)
		revised = revised || all[i] != was
	}
	if revised {
		v.setSuspicions(d, all)
	}
}

// suspect adds a suspicion on a path whose stored route is r, less the hops that later replies have already confirmed.
func (v *VantagePoint) suspect(d routeset.Dest, r route.Route, s suspicion) {
	if measured, checked := v.Routes.Times(d); s.ttls != 0 && checked > s.since {
		for p := range v.replies.of(d) {
			s.heed(*p, p.confirms(r), measured)
		}
	}
	if s.ttls != 0 {
		v.setSuspicions(d, append(v.suspicions.of(d, r), s))
	}
}

// suspectAll suspects many paths from now on. It keeps b's bitmap.
func (v *VantagePoint) suspectAll(b batchSuspicion) {
	b.paths.And(v.Routes.Tracked())
	if b.paths.AndNot(v.Routes.Unrouted()); b.paths.GetCardinality() >= smallestBatch {
		v.suspicions.addBatch(b)
		return
	}
	var buf [route.MaxHops + 1]route.Addr
	for d := range v.warmed(b.paths) {
		r, _ := v.Routes.Route(d, buf[:0])
		v.suspect(d, r, b.on(r))
	}
}

// passSuspicions makes one round's suspicions on some paths another's.
func (v *VantagePoint) passSuspicions(paths *roaring.Bitmap, from, to roundID) {
	for _, b := range v.suspicions.batches {
		if b.report == from && b.paths.Intersects(paths) {
			passed := *b
			passed.report, passed.paths = to, roaring.And(b.paths, paths)
			b.paths.AndNot(paths)
			v.suspicions.addBatch(passed)
		}
	}
	v.suspicions.dropBatches(func(b *batchSuspicion) bool { return b.paths.IsEmpty() })
	for d := range routeset.Dests(roaring.And(paths, &v.suspicions.single.paths)) {
		r, _ := v.Routes.Route(d, nil)
		v.reviseSuspicions(d, r, func(s suspicion) suspicion {
			if s.report == from {
				s.report = to
			}
			return s
		})
	}
}

// strayed returns the TTLs at which replies would show that a path is still on next, and not back on old.
func strayed(old, next route.Route) (ttls probe.TTLSet) {
	for i, hop := range next.Hops {
		if hop != old.At(i+1) && hop.Answers() && !old.Crosses(hop) {
			ttls.Add(i + 1)
		}
	}
	for _, z := range route.Diff(old, next) {
		if !slices.ContainsFunc(z.New, func(hop route.Addr) bool { return hop.Answers() && !old.Crosses(hop) }) {
			ttls |= ttlSet(z.NewAt + len(z.New) + 1)
		}
	}
	return ttls
}

// shifted returns the TTLs that some of old's hops have on next. A route's end stays in question while it ends alike.
func shifted(ttls probe.TTLSet, old, next route.Route) (now probe.TTLSet) {
	for ttl := range eachTTL(ttls) {
		switch i := slices.Index(next.Hops, old.At(ttl)); {
		case ttl > len(old.Hops):
			if next.Stop == old.Stop && len(next.Hops) == len(old.Hops) {
				now.Add(ttl)
			}
		case lastSilence(old).Has(ttl):
			now |= lastSilence(next)
		case !old.At(ttl).Answers():
		case next.At(ttl) == old.At(ttl):
			now.Add(ttl)
		case i >= 0:
			now.Add(i + 1)
		}
	}
	return now
}

// liftReport lifts the suspicion that a round cast on a path by reporting it.
func (v *VantagePoint) liftReport(d routeset.Dest, round roundID) {
	r, _ := v.Routes.Route(d, make([]route.Addr, 0, route.MaxHops+1))
	v.liftReportOn(d, r, round)
}

func (v *VantagePoint) liftReportOn(d routeset.Dest, r route.Route, round roundID) {
	v.reviseSuspicions(d, r, func(s suspicion) suspicion {
		if s.report == round {
			s.ttls = 0
		}
		return s
	})
}

// foldBatches makes one of the batches of rounds that closed long ago. At a vantage point that is away, they would pile up.
func (v *VantagePoint) foldBatches(now route.Time) {
	v.foldInto(roundID{}, now)
	v.foldInto(afterOutage, now) // apart, since they need no trace
	v.foldInto(afterDetour, now)
}

func (v *VantagePoint) foldInto(kind roundID, now route.Time) {
	old := func(b *batchSuspicion) bool {
		return (b.report == kind || !b.report.awaitsReturn() && !kind.awaitsReturn()) && now.Sub(b.since) > lingerFor && !v.inRound(b.report) && !b.report.leftUntraced()
	}
	if !slices.ContainsFunc(v.suspicions.batches, old) {
		return
	}
	folded := batchSuspicion{paths: roaring.New()}
	v.suspicions.dropBatches(func(b *batchSuspicion) bool {
		if old(b) {
			folded.suspicion, folded.sites = folded.with(b.suspicion), withAddrs(folded.sites, b.sites)
			folded.paths.Or(b.paths)
		}
		return old(b)
	})
	folded.report = kind
	v.suspicions.addBatch(folded)
}

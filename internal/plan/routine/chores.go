package routine

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// chores are the work that no event is doing: routes in doubt, and routes that stop short.
type chores struct {
	// doubted wait for whatever lifts their doubt.
	doubted []routeset.Dest
	listed  route.Time
	// warm of them were brought into the cache at warmed.
	warm   int
	warmed route.Time
	// share is the part of the budget that they may take.
	share float64
	// short holds the routes that stop short, and tree the one in which they were last looked for.
	short map[routeset.Dest]retrial
	tree  *routeset.Tree
	// stubborn holds the paths whose doubt a trace has not lifted, as at a router that has run out of replies.
	stubborn map[routeset.Dest]retrial
	// severed says that the site was last cut off over one IP version.
	severed bool
}

// retrial is when to try a route again, and how long it has waited.
type retrial struct {
	due  route.Time
	wait time.Duration
}

const (
	// A little of the budget keeps up with stale imports. After an undo there are many routes to put right.
	calmChores, busyChores = 0.06, 0.4
	listEvery              = 2 * time.Second
	// returnChores is the share that goes on checking that unprobed paths are back from a detour.
	returnChores  = 0.1
	firstRetrial  = 4 * time.Second
	lastRetrial   = 5 * time.Minute
	muteAfter     = 10 * time.Second
	refreezeEvery = 20 * time.Second
	warmedChores  = 12
)

func stopsShort(s route.Stop) bool { return s.Broken() || s == route.TooLong }

// noteEnd has a route that stops short tried again, ever less often. One that ends in a gap is left to the watch.
func (c *chores) noteEnd(now route.Time, d routeset.Dest, stop route.Stop) {
	if !stopsShort(stop) {
		delete(c.short, d)
		return
	}
	wait := min(max(c.short[d].wait*5/4, firstRetrial), lastRetrial)
	c.short[d] = retrial{now.Add(wait), wait}
}

// RetrySoon is for a path that is refused beyond a gap. The watch cannot notice its repair.
func (v *Beat) RetrySoon(d routeset.Dest) {
	const longestWait = 16 * time.Second
	if r := v.chores.short[d]; r.wait > longestWait {
		v.chores.short[d] = retrial{r.due, longestWait}
	}
}

// listChores finds the next few seconds' chores.
func (p *Routine) listChores(now route.Time, v *Beat) {
	c := &v.chores
	c.listed, c.share, c.doubted = now, calmChores, c.doubted[:0]
	p.findShort(now, v)
	p.noticeSevered(v)
	limit := v.Budget() * int(listEvery/time.Second)
	// The detours of undone events are plainly wrong, so they go before the other traces.
	for d, stack := range v.Detoured() {
		if stack[len(stack)-1].By.Over() {
			c.doubted = append(c.doubted, d)
		}
	}
	// An event's broken routes are tried again if they are few: they may have been traced while routers converged.
	for d, r := range c.short {
		if r.due <= now && (v.Claimed(d) == 0 || len(c.short) <= limit/8) {
			c.doubted = append(c.doubted, d)
		}
	}
	slices.Sort(c.doubted)
	p.rng.Shuffle(len(c.doubted), func(i, j int) { c.doubted[i], c.doubted[j] = c.doubted[j], c.doubted[i] })
	c.doubted = v.vouchedLast(now, c.doubted)[:min(len(c.doubted), limit/8+1)]
	backlog := len(c.doubted) > limit/8
	doubted, unprobed := p.doubted(now, v)
	n, suspected := int(doubted.GetCardinality()), !roaring.AndNot(doubted, v.Contradicted()).IsEmpty()
	if v.Roomy() {
		c.share = 1
	} else if len(c.doubted) > 2 || n > 4*limit || suspected {
		c.share = busyChores
	}
	// Doubts that a few checks can lift do not wait behind traces, but leave those half of the share.
	var quick []routeset.Dest
	room := int(min(c.share, v.RestShare(now)) * float64(limit) / 2)
	drawn := make([]routeset.Dest, min(n, limit/2+1))
	for i := range drawn {
		drawn[i] = term.Some(p.rng, doubted)
		doubted.Remove(uint32(drawn[i]))
	}
	for i, d := range drawn {
		if room <= 0 {
			c.doubted = append(c.doubted, drawn[i:]...)
			break
		}
		if i%warmedChores == 0 {
			v.warmPaths(drawn[i:min(i+warmedChores, len(drawn))])
		}
		if q := v.Question(d); checkable(q) && ripe(now, q) && !v.Outdated(d) {
			quick, room = append(quick, d), room-bits.OnesCount64(uint64(q.TTLs))
		} else {
			c.doubted = append(c.doubted, d)
		}
	}
	c.doubted = append(quick, c.doubted...)
	// There may be millions of these, nearly all true, and all ask the same few routers. So they get what the rest leave.
	spare := int(returnChores*float64(limit)) + 1
	if v.Roomy() {
		spare = limit / 2
	}
	for ; spare > 0 && !backlog && !unprobed.IsEmpty(); spare-- {
		d := term.Some(p.rng, unprobed)
		if unprobed.Remove(uint32(d)); v.Claimed(d) == 0 {
			c.doubted = append(c.doubted, d)
		}
	}
	p.Worked(uint64(v.CountDetoured() + len(c.stubborn) + n/16))
}

// vouchedLast moves an event's broken routes that are current behind the rest. The router at the break may have replies for only a few.
func (v *Beat) vouchedLast(now route.Time, dests []routeset.Dest) []routeset.Dest {
	var vouched []routeset.Dest
	dests = slices.DeleteFunc(dests, func(d routeset.Dest) bool {
		if _, short := v.chores.short[d]; !short || v.Claimed(d) == 0 || v.Staleness(d, now) != shard.Fresh {
			return false
		}
		vouched = append(vouched, d)
		return true
	})
	return append(dests, vouched...)
}

// doubted returns the paths in question that are the chores' to see to now, in the shard's two parts.
func (p *Routine) doubted(now route.Time, v *Beat) (doubted, unprobed *roaring.Bitmap) {
	doubted, unprobed = v.DoubtedApart()
	for d, r := range v.chores.stubborn {
		if !doubted.Contains(uint32(d)) && !unprobed.Contains(uint32(d)) {
			delete(v.chores.stubborn, d)
		} else if r.due > now {
			doubted.Remove(uint32(d))
			unprobed.Remove(uint32(d))
		}
	}
	doubted.AndNot(p.spend.Barred())
	unprobed.AndNot(p.spend.Barred())
	p.books.LeaveToEvents(now, v.Vantage, doubted)
	return doubted, unprobed
}

func (p *Routine) findShort(now route.Time, v *Beat) {
	c, tree := &v.chores, v.Routes.Tree()
	if c.tree == tree {
		return
	}
	note := func(d routeset.Dest, stop route.Stop) {
		if _, known := c.short[d]; !known && stopsShort(stop) {
			c.noteEnd(now, d, stop)
		}
	}
	c.tree = tree
	maps.DeleteFunc(c.short, func(d routeset.Dest, _ retrial) bool { return !v.Routes.Tracked().Contains(uint32(d)) })
	for pos := range routeset.Pos(tree.Paths()) {
		if stopsShort(tree.Stop(pos)) && !v.Routes.Hidden().Contains(uint32(pos)) {
			note(tree.Dest(pos), tree.Stop(pos))
		}
	}
	var buf [route.MaxHops + 1]route.Addr
	for d := range routeset.Dests(v.Routes.Overlay()) {
		r, _ := v.Routes.Route(d, buf[:0])
		note(d, r.Stop)
	}
}

func (p *Routine) nextChore(now route.Time, v *Beat) (spend.Task, bool) {
	c := &v.chores
	if now.Sub(c.listed) >= listEvery {
		p.listChores(now, v)
	}
	for refused := 0; refused < spend.Refusals && (v.HasMismatches() || len(c.doubted) > 0); {
		var t spend.Task
		var hops []route.Addr
		if v.HasMismatches() && (c.share == calmChores && p.rng.IntN(2) == 0 || len(c.doubted) == 0) {
			s := v.NextMismatch()
			r, _ := v.Routes.Route(s.Dest, nil)
			t, hops = spend.TraceTask(s.Dest, s.TTL, probe.Routes), spend.Around(r, s.TTL)
		} else {
			if c.warm--; c.warm <= 0 || c.warmed != now {
				c.warm, c.warmed = min(len(c.doubted), warmedChores/2), now
				v.warmPaths(c.doubted[:c.warm])
			}
			var ok bool
			if t, hops, ok = p.choreOf(now, v, term.Pop(&c.doubted)); !ok {
				continue
			}
		}
		if !v.MayProbe(t.Dest) {
			continue
		}
		if p.spend.Book(now, pace.Idle, p.spend.BudgetRate()/2, hops...) {
			if t.Kind != probe.Check {
				t.Done = v.noteProgress(t.Dest)
			}
			return t, true
		}
		refused++
	}
	return spend.Task{}, false
}

// mostChecks cost less than a trace.
const mostChecks = 4

// checkable reports whether checks can settle a question.
func checkable(q shard.Question) bool {
	return q.TTLs != 0 && !q.Untraced && bits.OnesCount64(uint64(q.TTLs)) <= mostChecks
}

// ripe reports whether a question is worth a probe yet. An event has time to claim a path that has differed.
func ripe(now route.Time, q shard.Question) bool {
	return q.TTLs != 0 && q.Since <= now && (!q.Contradicted || now.Sub(q.Since) >= term.DoubtPatience)
}

// noteProgress has the hops checked that a path's trace only carried over. If the trace asked, and has left
// the same hops in question, the path waits ever longer.
func (v *Beat) noteProgress(d routeset.Dest) func(route.Time, *shard.Finding) {
	before := v.Question(d).TTLs
	return func(now route.Time, f *shard.Finding) {
		if f == nil {
			return
		}
		var carried probe.TTLSet
		for i, detail := range f.Result.Trace.Details {
			if detail.Carried && !f.Result.Missed.Has(i+1) {
				carried.Add(i + 1)
			}
		}
		if f.Change != nil {
			delete(v.chores.stubborn, d)
		}
		switch q := v.Question(d); {
		case checkable(q) && q.TTLs&^carried == 0:
			v.chores.doubted = slices.Insert(v.chores.doubted, 0, d)
		case f.Change == nil && before != 0 && q.TTLs == before:
			v.chores.putOff(now, d)
		}
	}
}

func (c *chores) putOff(now route.Time, d routeset.Dest) {
	wait := min(max(2*c.stubborn[d].wait, firstRetrial), lastRetrial)
	c.stubborn[d] = retrial{now.Add(wait), wait}
}

// choreOf returns the least probing that can make a route current, and the hops that it asks.
func (p *Routine) choreOf(now route.Time, v *Beat, d routeset.Dest) (spend.Task, []route.Addr, bool) {
	r, _ := v.Routes.Route(d, nil)
	remap := func(ttl int, likely route.Route) (spend.Task, []route.Addr, bool) {
		return spend.TraceTask(d, ttl, probe.Routes), spend.Around(likely, ttl), true
	}
	if was, ok := v.Undone(d); ok {
		if measured, _ := v.Routes.Times(d); now.Sub(measured) < term.DoubtPatience {
			return spend.Task{}, nil, false
		}
		if zones := route.Diff(r, was); len(zones) == 1 && !r.Stop.Broken() {
			return remap(max(term.Answering(r, zones[0].OldAt+1), 1), was)
		}
		// A hop may be mute since the cut ended. Its silence is no ration, and must not keep the paths stored as cut off.
		mute := func(hop route.Addr) bool {
			return r.Stop.Broken() && p.spend.Pacer.Rations(p.Router(hop)) && now.Sub(p.evidence.Heard(hop)) > muteAfter
		}
		return spend.TraceTask(d, 0, probe.Routes), slices.DeleteFunc(slices.Clone(spend.Around(was, 0)), mute), true
	}
	if retrial, ok := v.chores.short[d]; ok && retrial.due <= now {
		v.chores.short[d] = retrial.postponed(now)
		return remap(len(r.Hops), r)
	}
	q := v.Question(d)
	if !ripe(now, q) || p.books.Expected(v.Vantage, d) {
		return spend.Task{}, nil, false
	}
	// A gap may be a black hole's, and a remap of the hops before it would carry it over.
	if bits.OnesCount64(uint64(q.TTLs)) > mostChecks || r.Stop == route.Gap && (q.Untraced || q.TTLs>>len(r.Hops) != 0) {
		return remap(0, r)
	}
	ttl := bits.TrailingZeros64(uint64(q.TTLs)) + 1
	if q.Untraced || !r.Expect(ttl).Answers() {
		return remap(ttl, r)
	}
	// After an undo most agree again, which lifts the doubt for one probe.
	return spend.CheckTask(d, spend.TTLs{uint8(ttl), uint8(ttl)}, probe.Routes, func(now route.Time, f *shard.Finding) {
		switch {
		case f == nil:
		case f.Verdict == shard.Confirmed && v.Question(d).TTLs != 0 && v.Question(d).TTLs != q.TTLs:
			v.chores.doubted = slices.Insert(v.chores.doubted, 0, d)
		case f.Result.Belies(r), f.Verdict != shard.Confirmed && !p.evidence.OtherWay(r, f):
			if !f.Result.Hop.Answers() && !r.Refuses(ttl) { // refusals have a ration of their own
				p.spend.Pacer.Silent(now, p.Router(r.Expect(ttl)))
			}
			v.TraceLater(spend.Suspect{Dest: d, TTL: min(ttl, len(r.Hops))})
		}
	}), []route.Addr{r.Expect(ttl)}, true
}

func (r retrial) postponed(now route.Time) retrial { return retrial{now.Add(r.wait), r.wait} }

// Refreeze has the tree rebuilt when paths are missing from it, or so many have left it that it misleads.
func (v *Beat) Refreeze(now route.Time) {
	p := v.p
	planted := v.Routes.Tree().Paths()
	routed := int(v.Routes.Tracked().GetCardinality() - v.Routes.Unrouted().GetCardinality())
	missing, since := routed-planted, now.Sub(max(v.frozen, p.Start))
	grown := missing > planted/4 && since > time.Second || missing > 0 && since > refreezeEvery
	drifted := since > 30*refreezeEvery && int(v.Routes.Overlay().GetCardinality())-v.CountDetoured() > routed/128+1000
	// One at a time, since it holds up the log.
	if (grown || drifted) && len(p.Decisions.Refreeze) == 0 {
		v.frozen, v.deck = now, nil
		p.Decisions.Refreeze = append(p.Decisions.Refreeze, v.Name)
	}
}

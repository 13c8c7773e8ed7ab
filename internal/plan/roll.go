package plan

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// roll is the shard's part in a roll call: fair samples of the paths in each cell that nothing explains yet.
type roll struct {
	call   *pool.Call
	began  route.Time
	answer pool.Answer
	// spent counts its probes by the vantage point's index.
	spent []int
	cells []rollCell
	// news says that the pool has not had the answer as it stands.
	news bool
}

type rollCell struct {
	// unasked is a random draw of its paths.
	unasked            []path
	waiting, repeating int
}

const (
	// rollDraw is the most samples that a shard takes of one cell: enough to show a rate of a third, if it alone has the cell.
	rollDraw = 14
	// repeated is how many of the samples that have moved are asked again, where some have stayed.
	repeated = 4
	// manyPaths in one shard get more samples from the start, since that shard may hold most of the cell.
	manyPaths = 3000
)

func (p *Planner) callRoll(now route.Time, call *pool.Call) {
	if slices.ContainsFunc(p.rolls, func(r *roll) bool { return r.call.ID == call.ID && r.call.Change.At == call.Change.At }) {
		return
	}
	c := &call.Change
	r := &roll{call: call, began: now, news: true, cells: make([]rollCell, len(call.Cells)), spent: make([]int, len(p.vantages))}
	r.answer = pool.Answer{Call: call.ID, Rolls: make([]pool.Roll, len(call.Cells))}
	r.answer.Known = slices.DeleteFunc(c.Marks(p.atlas.AS), func(m cause.Mark) bool {
		return !m.Joined || !p.atlas.Crossed(m.Border) && p.atlas.Paths(p.atlas.ID(m.Hop)) == 0
	})
	d, tracked := p.table.DestOf(c.Dest)
	if tracked && call.Imported {
		r.answer.Votes = p.zoneVotes(d, c.Zone)
	}
	p.rolls = append(p.rolls, r)
	firsts := make([]int, len(call.Cells))
	for i, cell := range call.Cells {
		if !cell.Wide() && !tracked {
			continue
		}
		got := &r.answer.Rolls[i]
		var doubted int
		r.cells[i].unasked, got.Paths, doubted = p.drawCell(cell, call, d)
		got.Heard = p.heard(cell.Hop)
		p.countTraced(r, i, doubted)
		first := 1
		if own := p.state.VP(c.VP) != nil; own && cell.Wide() && got.Paths >= manyPaths/10 {
			first = 4
		} else if own || got.Paths >= manyPaths {
			first = 2
		}
		firsts[i] = first
		// Silent samples are slow, so a call has no time to work up to as many as one vantage point's cell needs.
		if cell.Only != "" && !cell.Hop.Local() && c.Breaks() {
			p.askRoll(now, r, i, rollDraw/2)
			firsts[i] = 0
		}
		p.pause()
	}
	for round := range 4 {
		for i, first := range firsts {
			if round < first {
				p.askRoll(now, r, i, 1)
			}
		}
	}
	r.check()
}

// judges reports whether a path is one by which a call's cell is judged: in it, and in none of the narrower ones.
// A shared hop's cell for one vantage point has no narrower ones.
func (p *Planner) judges(cell cause.Cell, c *cause.Change, v *vantage, d routeset.Dest) bool {
	dest, origin := p.table.Addr(d), p.atlas.Class(d).Origin
	switch {
	case !cell.Admits(v.Name, dest, origin):
		return false
	case cell.Dest.Answers():
		return v.Name != c.VP
	case cell.Wide() && (cell.Only == "" || cell.Hop.Local()):
		own, _ := p.table.DestOf(c.Dest)
		return dest != c.Dest && origin != p.atlas.Class(own).Origin
	}
	return dest != c.Dest
}

// countTraced adds the paths that have been traced off the cell already, if they are too many to leave out.
// The paths that another site has in doubt are not sampled, but may well have stayed.
func (p *Planner) countTraced(r *roll, i, doubted int) {
	cell, c, got := r.call.Cells[i], &r.call.Change, &r.answer.Rolls[i]
	var traced []*change
	for _, o := range p.triage.news {
		if !o.stale && !o.taken && o.key.At > c.At.Add(-earlySign) && o.old.Crosses(cell.Hop) && p.judges(cell, c, o.v, o.dest) && cell.Left(o.old, o.new) {
			traced = append(traced, o)
		}
	}
	n := len(traced)
	if 4*n <= got.Paths+doubted {
		return
	}
	got.Paths, got.Count.Moved = got.Paths+n, int32(min(n, rollDraw))
	// They take the place of the first samples, which would have been repeated to rule out a balancer.
	if r.call.MayWaver && n >= repeated {
		for _, o := range traced[n-repeated:] {
			if ttl := telling(cell, o.old); ttl > 0 && o.new.Expect(ttl) != o.old.Expect(ttl) {
				p.askAgain(r, i, o.path, o.old, ttl, o.new.Expect(ttl))
				p.askAgain(r, i, o.path, o.old, ttl, o.new.Expect(ttl))
			}
		}
	}
}

// drawCell returns an even draw of the paths by which a cell is judged, about how many there are, and how many more another site has in doubt.
func (p *Planner) drawCell(cell cause.Cell, call *pool.Call, own routeset.Dest) (drawn []path, size, doubted int) {
	const tries = 4 * rollDraw
	var buf [route.MaxHops + 1]route.Addr
	population, at := p.population(cell, own)
	c, tried, found := &call.Change, 0, 0
	for i, from := 0, p.rng.IntN(population+1); i < min(population, tries) && len(drawn) < rollDraw; i++ {
		n := (from + i) % population
		if population > tries {
			n = p.rng.IntN(population)
		}
		o := at(n)
		if tried++; o.v.absent || !p.judges(cell, c, o.v, o.dest) || o.v.claimed(o.dest) > o.v.liveDetours(o.dest) {
			continue
		}
		r := o.v.believed(o.dest, buf[:0])
		if ttl := telling(cell, r); ttl > 0 && p.expected(o.v, o.dest) {
			doubted++
		} else if ttl > 0 {
			if found++; (!c.Dark() || p.silenceAnswers(call, r, ttl)) && !p.barred().Contains(uint32(o.dest)) && !slices.Contains(drawn, o) {
				drawn = append(drawn, o)
			}
		}
	}
	p.rng.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
	p.work += uint64(10 * tried)
	return drawn, population * found / max(tried, 1), population * doubted / max(tried, 1)
}

// silenceAnswers reports whether a sample that is silent from a TTL on has moved like a call's dark change.
func (p *Planner) silenceAnswers(call *pool.Call, r route.Route, ttl int) bool {
	return call.Contrasted && r.Stop == route.Gap || p.silenceTells(r, ttl, call.Change.At)
}

// population numbers some paths among which are all of a cell's.
func (p *Planner) population(cell cause.Cell, own routeset.Dest) (int, func(int) path) {
	if !cell.Wide() {
		dests := p.atlas.Dests(cell.Origin)
		if cell.Dest.Answers() {
			dests = []routeset.Dest{own}
		}
		// A narrow change shows at few vantage points, so those that never cross the hop are not drawn from.
		vantages := slices.DeleteFunc(slices.Clone(p.vantages), func(v *vantage) bool { return v.Routes.Count(cell.Hop) == 0 })
		return len(dests) * len(vantages), func(n int) path { return path{vantages[n%len(vantages)], dests[n/len(vantages)]} }
	}
	type stretch struct {
		v       *vantage
		first   routeset.Pos
		overlay []routeset.Dest
		end     int
	}
	var stretches []stretch
	total := 0
	for _, v := range p.vantages {
		if cell.Only != "" && cell.Only != v.Name {
			continue
		}
		for _, n := range v.Routes.Tree().Find(cell.Hop) {
			lo, hi := v.Routes.Tree().Span(n)
			total += int(hi - lo)
			stretches = append(stretches, stretch{v: v, first: lo, end: total})
		}
		gained := slices.DeleteFunc(slices.Concat(v.Routes.ThroughOverlay(cell.Hop), p.leftoversThrough(v, cell.Hop)), func(d routeset.Dest) bool {
			pos, planted := v.Routes.Tree().Pos(d)
			return planted && below(v.Routes.Tree(), v.Routes.Tree().Find(cell.Hop), pos)
		})
		if total += len(gained); len(gained) > 0 {
			stretches = append(stretches, stretch{v: v, overlay: gained, end: total})
		}
	}
	return total, func(n int) path {
		i, _ := slices.BinarySearchFunc(stretches, n+1, func(s stretch, n int) int { return s.end - n })
		s := stretches[i]
		if i > 0 {
			n -= stretches[i-1].end
		}
		if s.overlay != nil {
			return path{s.v, s.overlay[n]}
		}
		return path{s.v, s.v.Routes.Tree().Dest(s.first + routeset.Pos(n))}
	}
}

// telling returns the TTL at which a route shows whether it is still in a cell, or zero if it is not in it.
func telling(cell cause.Cell, r route.Route) int {
	ttl := slices.Index(r.Hops, cell.Hop) + 1
	if ttl > 0 && cell.Past {
		return answering(r, ttl+1)
	}
	return ttl
}

// askRoll sends n more of a cell's samples.
func (p *Planner) askRoll(now route.Time, r *roll, i, n int) {
	cell, state, count := r.call.Cells[i], &r.cells[i], &r.answer.Rolls[i].Count
	c := &r.call.Change
	for ; n > 0 && len(state.unasked) > 0; n-- {
		o := pop(&state.unasked)
		was := o.v.believed(o.dest, nil)
		ttl := telling(cell, was)
		// A cell that one vantage point has to itself must not take all its probes.
		if ttl == 0 || len(o.v.urgent) > o.v.budget && !r.atCut(i) || o.v.Index >= len(r.spent) || r.spent[o.v.Index] > o.v.budget && count.Total()+state.waiting >= 2 {
			continue
		}
		r.spent[o.v.Index]++
		state.waiting++
		p.pacer.Book(now, p.router(was.At(ttl)), 1, p.evenRate())
		r.send(i, o.v, checkTask(o.dest, onward(was, ttl), probe.Triage, func(now route.Time, f *shard.Finding) {
			switch state.waiting--; {
			case f == nil:
			case f.Result.Hop != was.Expect(int(f.Result.TTL)) && (p.excused(o, was, was.At(ttl), f.Result.Hop) || cell.Past && p.excused(o, was, cell.Hop, f.Result.Hop)):
				r.answer.Rolls[i].Excused++
			case f.Result.Hop.Answers() && f.Result.Hop != was.Expect(int(f.Result.TTL)) && (!was.Crosses(f.Result.Hop) || !p.forks.At(o.v.Name).Explain(was, ttl, f.Result.Hop)),
				c.New.Stop.Broken() && p.differs(was, f) && (f.Result.Hop.Answers() || was.Stop == route.Reached || c.Dark() && p.silenceAnswers(r.call, was, ttl)):
				if p.lone(o, was.At(ttl)) {
					r.answer.Rolls[i].Lone++
				}
				if !f.Result.Hop.Answers() && p.state.Follows(roster.SecondVersion) {
					r.answer.Rolls[i].Silent++
				}
				// In a black hole, a path that goes on by another way has been moved by something else.
				if count.Add(!cell.Past || !c.Dark() || !f.Result.Hop.Answers() || f.Result.Hop == cell.Hop); r.call.MayWaver && (count.Moved <= 2 || count.Moved <= repeated && count.Stayed > 0) {
					p.askAgain(r, i, o, was, int(f.Result.TTL), f.Result.Hop)
					if count.Stayed > 0 || count.Moved == 1 && len(state.unasked) > 0 {
						p.askAgain(r, i, o, was, int(f.Result.TTL), f.Result.Hop)
					}
				}
			case f.Result.Hop.Answers() && (int(f.Result.TTL) == ttl || c.Dark() || int(f.Result.TTL) == ttl+1 && bypassed(c, cell)):
				count.Add(false)
			case f.Result.Hop.Answers() && !cell.Past:
				r.answer.Rolls[i].Mute++
			}
			r.answer.Rolls[i].Heard = p.heard(cell.Hop)
			if now.Sub(r.began) < pool.CallLife*2/3 {
				p.pressRoll(now, r)
			}
			r.check()
		}))
	}
}

// bypassed reports whether a change took its path away from the router of a cell's hop, and not just onto another of
// its links. A path that goes on from that router has then stayed, even if the router had no reply left for it.
func bypassed(c *cause.Change, cell cause.Cell) bool {
	left := c.Zone.Left()
	return !cell.Past && (len(left) == 0 || left[len(left)-1] != cell.Hop || !c.Zone.Join.Answers())
}

// pressRoll sends more samples to the cells that may yet prove the best, for as long as they show a rate that matters.
func (p *Planner) pressRoll(now route.Time, r *roll) {
	worth, best := make([]float64, len(r.cells)), 0.0
	for i, got := range r.answer.Rolls {
		if rate := got.Count.Rate(0.3, 1); got.Count.Moved > 0 {
			worth[i] = float64(got.Paths) * rate * rate
			best = max(best, worth[i])
		}
	}
	for i, got := range r.answer.Rolls {
		want := min(4*int(got.Count.Moved), rollDraw)
		if got.Count.Stayed == 0 {
			want = min(want, rollDraw/2)
		}
		if 3*worth[i] < best {
			want = 0
		}
		p.askRoll(now, r, i, max(want, 1)-got.Count.Total()-got.Excused-r.cells[i].waiting)
	}
}

// askAgain repeats a sample that had moved. If the old hop answers now, a router is balancing packet by packet,
// or had only run out of replies.
func (p *Planner) askAgain(r *roll, i int, o path, was route.Route, ttl int, next route.Addr) {
	at, old := ttls{uint8(ttl)}, was.Expect(ttl)
	if !next.Answers() {
		at[1] = at[0]
	}
	r.cells[i].repeating++
	r.send(i, o.v, checkTask(o.dest, at, probe.Triage, func(_ route.Time, f *shard.Finding) {
		switch r.cells[i].repeating--; {
		case f == nil:
		case f.Result.Hop == next:
			r.answer.Rolls[i].Steady++
		case f.Result.Hop == old || f.Result.Hop.Answers() && !r.call.Change.New.Stop.Broken():
			r.answer.Rolls[i].Wavered++
		}
		r.check()
	}))
}

// send queues a check for a cell, for as long as its result would come in time.
// In a black hole there may be probes for only a few, so those of the place where the path was cut go first.
func (r *roll) send(i int, v *vantage, t task) {
	if t.lapses, t.ahead = r.began.Add(pool.CallLife), r.atCut(i); r.call.Change.Breaks() {
		t.lapses = t.lapses.Add(-darkWait)
	}
	v.urgent.queue(t)
}

// atCut reports whether a cell has all the paths of the hop at which the change broke off.
func (r *roll) atCut(i int) bool {
	cell := r.call.Cells[i]
	return r.call.Change.Breaks() && cell.Wide() && (cell.Past || cell.Hop == r.call.Cells[0].Hop)
}

func (r *roll) check() {
	r.news, r.answer.Done = true, !slices.ContainsFunc(r.cells, func(c rollCell) bool { return c.waiting+c.repeating > 0 })
}

package shard

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/watched"
)

// teller draws the entries of a story from what a shard has come to. Few paths, ways and events take part, so that they keep meeting.
// Each story leaves out some kinds of entry, which lets the others go deep.
type teller struct {
	*rand.Rand
	f *fixture
	// hot are the destinations that things happen to. crowd only makes accounts and batches large.
	hot, crowd []route.Addr
	vps        []route.VP
	ways       []string
	pauses     []time.Duration
	kinds      []func(*Entry)
	// confused stories treat the topology's event as any other too, which no planner does.
	confused bool
	// orderly ones mostly go in turn through an event's life.
	orderly bool
	turn    int
	// events is how many there are, besides the topology's.
	events int
	// rounds holds each event's latest, and began when each round did.
	rounds map[event.ID]int
	began  map[roundID]route.Time
	unseen map[roundID]bool
}

const unseenEvent = 4

func oneOf[T any](t *teller, all ...T) T { return all[t.IntN(len(all))] }

func (t *teller) seldom(n int) bool { return t.IntN(n) == 0 }

func newTeller(seed uint64, f *fixture) *teller {
	t := &teller{Rand: rand.New(rand.NewPCG(seed, 0)), f: f, rounds: map[event.ID]int{}, began: map[roundID]route.Time{}, unseen: map[roundID]bool{}}
	t.hot, t.vps = reached("o p q r s t u v w x y z").Hops[:oneOf(t, 1, 3, 12, 12)], []route.VP{"vp", "other"}[:1+t.IntN(2)]
	for i := range oneOf(t, 0, 0, 0, 0, 70, 140, 140, 300) {
		t.crowd = append(t.crowd, route.Addr{0x20, 14: byte(i >> 8), 15: byte(i)})
	}
	t.ways, t.pauses = []string{"A B C."}, []time.Duration{time.Second, 4 * time.Second}
	t.confused = t.seldom(8)
	t.orderly, t.events = t.seldom(2), 1+t.IntN(3)
	variety := oneOf(t, 2, 4, 40)
	for _, way := range []string{"A E C.", "A E C.", "A E C.", "A F C.", "A B G.", "A E G.", "A B C.", "A!", "A B!", "A B", "A", "A B C", "A B#", "A B C#", "A E E@", "!"} {
		if t.seldom(variety) {
			t.ways = append(t.ways, way)
		}
	}
	for _, pause := range []time.Duration{0, time.Millisecond, 0, 20 * time.Second, 50 * time.Second, 6 * time.Minute, 20 * time.Minute, 13 * time.Hour} {
		if t.seldom(3) && (pause < time.Minute || t.seldom(2)) {
			t.pauses = append(t.pauses, pause)
		}
	}
	t.kinds = []func(*Entry){t.check, t.update, t.end}
	for _, kind := range []func(*Entry){t.trace, t.check, t.imports, t.update, t.end} {
		t.kinds = append(t.kinds, slices.Repeat([]func(*Entry){kind}, t.IntN(5))...)
	}
	for _, kind := range []func(*Entry){t.fates, t.fates, t.fates, t.remove, t.edit, t.split, t.merge, t.topology, t.oddments, t.traceCrowd} {
		if t.seldom(2) {
			t.kinds = append(t.kinds, kind)
		}
	}
	return t
}

// first gives every path its usual route.
func (t *teller) first() Entry {
	e, all := Entry{Now: start, ListsCommon: true}, slices.Concat(t.hot, t.crowd)
	e.Tracking, e.Common = &Tracking{VPs: t.vps, Add: all}, all
	for _, vp := range t.vps {
		for _, dest := range all {
			e.Records = append(e.Records, route.Record{VP: vp, Dest: dest, OwnFlow: true, Trace: route.Trace{Route: wayTo(dest, "A B C."), At: second(longBefore)}})
		}
	}
	return e
}

func (t *teller) next() Entry {
	e := Entry{Now: t.f.now.Add(oneOf(t, t.pauses...)), Decisions: &Decisions{}}
	if t.orderly && !t.seldom(5) {
		t.turn++
		[...]func(*Entry){t.trace, t.update, t.imports, t.end}[t.turn%4](&e)
	} else {
		oneOf(t, t.kinds...)(&e)
	}
	return e
}

// wayTo reads hops, and then a sign for their end. With none it is a gap.
func wayTo(dest route.Addr, way string) (r route.Route) {
	r.Stop = route.Gap
	for _, c := range way {
		if stop, ends := map[rune]route.Stop{'.': route.Reached, '!': route.Dark, '#': route.Unreachable, '@': route.Loop}[c]; ends {
			r.Stop = stop
		} else if c != ' ' {
			r.Hops = append(r.Hops, addr(string(c)))
		}
	}
	if r.Stop == route.Reached {
		r.Hops = append(r.Hops, dest)
	}
	return r
}

// when is mostly now, and otherwise a time that the state has for the path.
func (t *teller) when(e *Entry, name route.VP, dest route.Addr, freshOneIn int) route.Time {
	if t.seldom(freshOneIn) {
		return e.Now
	}
	vp, times := t.f.VP(name), []route.Time{e.Now, e.Now - 1500}
	d, _ := t.f.table.DestOf(dest)
	_, checked := vp.Routes.Times(d)
	for _, g := range vp.course(d) {
		times = append(times, g.at, g.began)
	}
	for _, l := range t.f.inMemoryLedgers() {
		if proven := l.account(vp).proof(d).seen.At; proven != 0 && !l.Closed && !t.seldom(4) {
			return proven
		}
		times = append(times, checked, l.began, l.ClosedAt)
	}
	return oneOf(t, slices.DeleteFunc(times, func(at route.Time) bool { return at == 0 })...) + oneOf[route.Time](t, 0, 0, 0, 0, 1, -1)
}

func (t *teller) traced(dest route.Addr, at route.Time) route.Trace {
	trace := route.Trace{Route: wayTo(dest, oneOf(t, t.ways...)), At: at, Mixed: t.seldom(30)}
	if n := len(trace.Route.Hops); n > 2 && t.seldom(2) {
		trace.Route.Hops[oneOf(t, 1, 1, 1, n-2)] = route.Silent
	} else if n > 2 && t.seldom(5) {
		trace.Route = route.Route{Hops: trace.Route.Hops[:2], Stop: route.Gap}
	}
	if t.seldom(2) {
		for _, hop := range trace.Route.Hops {
			detail := route.Detail{Carried: hop.Answers() && t.seldom(8)}
			if hop.Answers() && !detail.Carried {
				detail.RTT = time.Duration(1+t.IntN(99)) * time.Millisecond
			}
			trace.Details = append(trace.Details, detail)
		}
	}
	return trace
}

func (t *teller) save(e *Entry, vp route.VP, results ...probe.Result) {
	t.f.seq++
	e.Saves = append(e.Saves, Save{vp, probe.Batch{Epoch: 1, Seq: t.f.seq, Results: results}})
	e.Heard = []Heard{{VP: vp, At: e.Now, Doing: oneOf(t, watched.Watching, watched.Watching, watched.Paused)}}
}

func (t *teller) some(dests []route.Addr) []route.Addr {
	return slices.DeleteFunc(slices.Clone(dests), func(route.Addr) bool { return t.seldom(2) })
}

// probeSome saves a result for each of some hot paths. The last quarter of those only ever have imports.
func (t *teller) probeSome(e *Entry, fill func(*probe.Result)) {
	var results []probe.Result
	vp := oneOf(t, t.vps...)
	for _, dest := range t.some(t.hot[:len(t.hot)-len(t.hot)/4]) {
		r := probe.Result{Dest: dest, At: e.Now}
		if t.seldom(4) {
			r.At = t.when(e, vp, dest, 8)
		}
		fill(&r)
		results = append(results, r)
	}
	t.save(e, vp, results...)
}

func (t *teller) trace(e *Entry) {
	t.probeSome(e, func(r *probe.Result) {
		if r.Trace = new(t.traced(r.Dest, r.At)); t.seldom(6) {
			r.Began = r.At - route.Time(t.IntN(6000))
		}
	})
	if t.seldom(2) {
		t.fates(e)
	}
}

func (t *teller) traceCrowd(e *Entry) {
	var results []probe.Result
	way := oneOf(t, t.ways...)
	for _, dest := range t.crowd[:t.IntN(len(t.crowd)+1)] {
		results = append(results, probe.Result{Dest: dest, At: e.Now, Trace: &route.Trace{Route: wayTo(dest, way), At: e.Now}})
	}
	t.save(e, oneOf(t, t.vps...), results...)
}

func (t *teller) check(e *Entry) {
	t.probeSome(e, func(r *probe.Result) {
		r.TTL, r.Unsent = oneOf[uint8](t, 2, 2, 2, 2, 2, 3, 3, 1, 4, 0, 255), t.seldom(30)
		if r.Hop = wayTo(r.Dest, oneOf(t, t.ways...)).At(max(int(r.TTL), 1)); t.seldom(2) {
			r.Hop = addr(oneOf(t, "E", "F"))
		}
		r.Manner = oneOf(t, probe.Unsaid, probe.Admitted, probe.Admitted, probe.Admitted, probe.Refused)
	})
}

func (t *teller) imports(e *Entry) {
	vp := oneOf(t, t.vps...)
	for _, dest := range t.some(t.hot) {
		e.Records = append(e.Records, route.Record{VP: vp, Dest: dest, Trace: t.traced(dest, t.when(e, vp, dest, 3)), OwnFlow: t.seldom(2)})
	}
	if len(e.Records) > 0 && t.seldom(4) {
		e.Pack, e.Records = packOf(e.Records...), nil
	}
}

func (t *teller) event() event.ID {
	if t.confused && t.seldom(10) {
		return unseenEvent
	}
	return event.ID(1 + t.IntN(t.events))
}

func (t *teller) fates(e *Entry) {
	for _, c := range t.f.Undecided() {
		kind, id := oneOf(t, InEvent, InEvent, InEvent, Undo, Undo, Undo, NotSpreading, Correction, Balancing), t.event()
		if l := t.f.Event(id); l != nil && l.Closed && t.seldom(8) {
			e.Decisions.Late = append(e.Decisions.Late, LateMove{c.Key, id, l.ClosedAt})
		} else {
			e.Decisions.Fates = append(e.Decisions.Fates, Fate{c.Key, kind, id})
		}
	}
}

// round adds an update of an event's open round, or else of its next.
func (t *teller) round(e *Entry, id event.ID) *EventUpdate {
	if t.rounds[id] == 0 || t.f.ended.has(roundID{id, t.rounds[id]}) {
		t.rounds[id]++
		t.began[roundID{id, t.rounds[id]}] = e.Now.Add(-oneOf(t, 0, time.Second, 5*time.Second, 40*time.Second))
	}
	e.Decisions.Events = append(e.Decisions.Events, EventUpdate{ID: id, Round: t.rounds[id], Began: t.began[roundID{id, t.rounds[id]}], Incident: t.seldom(3)})
	return &e.Decisions.Events[len(e.Decisions.Events)-1]
}

func (t *teller) move(to ...ledger.State) Move {
	dests := t.some(t.hot)
	if t.seldom(3) {
		dests = append(dests, t.crowd...)
	}
	return Move{VP: oneOf(t, t.vps...), To: oneOf(t, to...), Paths: t.f.numbersOf(dests), Unsuspected: t.seldom(8)}
}

func (t *teller) update(e *Entry) {
	u := t.round(e, t.event())
	site := reached([...]string{"B", "E", "C", "F"}[u.ID-1]).Hops
	if u.Left = site; t.seldom(4) {
		u.Left, u.Holes = nil, reached(oneOf(t, "A", "B")).Hops
	}
	if d, ok := detour.Traced("", wayTo(t.hot[0], oneOf(t, t.ways...)), wayTo(t.hot[0], oneOf(t, t.ways...)), nil); ok {
		u.Detours = []detour.Detour{d}
	}
	u.Moves = []Move{t.move(ledger.Changed, ledger.Changed, ledger.Changed, ledger.InferredChanged, ledger.State(t.IntN(int(ledger.States))))}
	if t.seldom(2) {
		t.check(e)
	} else if t.seldom(4) {
		u.Followed, u.Crossed, e.Decisions.Shown = []event.Lead{{Hop: site[0]}}, []event.Lead{{Hop: site[0]}}, []event.ID{u.ID}
	}
}

func (t *teller) end(e *Entry) {
	if l := t.f.Event(t.event()); l != nil && !l.Closed {
		u := t.round(e, l.ID)
		if u.Close, u.Background = oneOf(t, event.Undone, event.Undone, event.Undone, event.Settled), t.seldom(4); t.seldom(5) {
			u.Joined = reached("E").Hops
		}
	}
}

func (t *teller) split(e *Entry) {
	m := t.move(ledger.None, ledger.None, ledger.Changed, ledger.Pending)
	m.From = t.event()
	t.round(e, t.event()).Moves = []Move{m}
}

func (t *teller) merge(e *Entry) {
	u := t.round(e, t.event())
	u.Close, u.Into, u.Unshown = event.Merged, t.event(), t.seldom(2)
}

func (t *teller) topology(e *Entry) {
	u := t.round(e, unseenEvent)
	t.unseen[roundID{u.ID, u.Round}] = true
	if u.Unseen, u.Moves = true, []Move{t.move(ledger.InferredChanged, ledger.Superseded)}; t.seldom(2) {
		u.Close = oneOf(t, event.Undone, event.Settled)
	}
}

func (t *teller) remove(e *Entry) {
	if e.Tracking = (&Tracking{Add: t.hot}); t.seldom(2) {
		e.Tracking = &Tracking{Remove: []route.Addr{oneOf(t, t.hot...)}}
	} else if t.seldom(8) {
		e.Tracking, e.RemoveVPs = nil, []route.VP{oneOf(t, t.vps...)}
	}
}

func (t *teller) edit(e *Entry) {
	some := &edit.Edit{Number: t.f.edited + 1, Add: t.hot, Remove: t.hot[:t.IntN(2)], Wanted: t.seldom(2), Withdrawn: t.seldom(2)}
	if e.Edits, e.Common = []*edit.Edit{some}, t.hot; t.seldom(2) {
		some.VPs, some.AddVPs = t.vps[:1], t.vps
	} else if t.seldom(4) {
		e.Lost, e.ListsCommon, e.Lists = e.Now, true, NewLists(t.vps)
		e.Lists.Set("vp", t.hot[0], t.seldom(2), t.seldom(2))
	}
}

func (t *teller) oddments(e *Entry) {
	vp, d := oneOf(t, t.vps...), e.Decisions
	switch t.IntN(7) {
	case 0:
		e.RetainDays = 1 + t.IntN(2)
	case 1:
		d.Refreeze = t.vps
	case 2:
		d.Varying = reached("B E").Hops
	case 3:
		d.Unvarying, d.Ways = []SeenHop{{Hop: addr("B")}}, []Way{{VP: vp, Hop: addr("E"), Lost: t.seldom(2)}}
	case 4:
		e.Excluded = roaring.And(routeset.Bitmap([]routeset.Dest{routeset.Dest(t.IntN(4))}), t.f.numbersOf(t.hot))
	case 5:
		id := t.event()
		d.Presume = []Presume{{Presumption: Presumption{Event: id, Round: t.rounds[id], Checked: 9, MostAway: 5}}}
	default:
		e.Grants, e.Watermark = []lease.Grant{{VP: vp, Epoch: 1}}, &Watermark{Events: t.f.version}
	}
}

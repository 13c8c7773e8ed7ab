package shard

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// story is what happened to the path A B C x within a few seconds, while an event was taking paths off B.
type story struct {
	// results are in order of time. Their traces heard every hop.
	results []probe.Result
	// These are zero if it did not happen.
	reported, withdrawn, closed route.Time
	closedAs                    event.Status
	// background is drawn only for a round that settles. So early, an incident leaves the doubts of an undo.
	background bool
}

var (
	storyBegins = second(100)
	firstRoute  = reached("A B C x")
)

func drawStory(t *rapid.T) (s story) {
	tenths := rapid.SliceOfNDistinct(rapid.IntRange(1, 79), 3, 12, rapid.ID).Draw(t, "times")
	at := func(i int) route.Time { return storyBegins + route.Time(100*tenths[i]) }
	slices.Sort(tenths[:3])
	slices.Sort(tenths[3:])
	if pick(t, 4, "reported") > 0 {
		s.reported = at(0)
		if rapid.Bool().Draw(t, "withdrawn") {
			s.withdrawn = at(1)
		}
		if s.closedAs = rapid.SampledFrom([]event.Status{event.Open, event.Undone, event.Settled}).Draw(t, "end"); s.closedAs != event.Open {
			s.closed, s.background = at(2), s.closedAs == event.Settled && rapid.Bool().Draw(t, "background")
		}
	}
	for i := 3; i < len(tenths); i++ {
		r := reached(rapid.SampledFrom([]string{"A B C x", "A E C x", "A E F C x", "A E D x"}).Draw(t, "route"))
		result := probe.Result{Dest: addr("x"), At: at(i)}
		if ttl := pick(t, 5, "ttl"); ttl == 0 || pick(t, 3, "traced") == 0 {
			result.Trace = &route.Trace{Route: r, At: at(i)}
		} else {
			result.TTL, result.Hop = uint8(ttl), r.Expect(ttl)
		}
		s.results = append(s.results, result)
	}
	return s
}

func (s story) routeAt(t route.Time) route.Route {
	r := firstRoute
	for _, result := range s.results {
		if result.Trace != nil && result.At <= t {
			r = result.Trace.Route
		}
	}
	return r
}

// answered returns who answered a result's probe at a TTL, or the silent hop if it had none.
func answered(r probe.Result, ttl int) route.Addr {
	switch {
	case r.Trace != nil:
		return r.Trace.Route.At(ttl)
	case int(r.TTL) == ttl:
		return r.Hop
	}
	return route.Silent
}

// inQuestion is the rule in its plainest form. It reads the whole story, and knows nothing of the order of saving.
func (s story) inQuestion() (ttls []int) {
	r := s.routeAt(routeset.MaxTime)
	sights := slices.DeleteFunc(slices.Clone(s.results), func(o probe.Result) bool { return o.Trace == nil || !o.Trace.Route.Equal(r) })
	for ttl := 1; ttl <= 5; ttl++ {
		hop := r.Expect(ttl)
		heardAfter := func(t, traceSlack route.Time) bool {
			return slices.ContainsFunc(s.results, func(o probe.Result) bool {
				if o.Trace != nil {
					return o.Trace.Route.Expect(ttl) == hop && o.At > t && o.At >= t+traceSlack
				}
				return answered(o, ttl) == hop && o.At > t
			})
		}
		contradicted := slices.ContainsFunc(s.results, func(o probe.Result) bool {
			return answered(o, ttl).Answers() && answered(o, ttl) != hop && !heardAfter(o.At, 3000)
		})
		report := s.reported
		if s.closedAs == event.Settled && s.withdrawn == 0 {
			report = s.closed
		}
		reported := report != 0 && s.closedAs != event.Undone && ttl <= len(r.Hops) && s.traced() <= report
		midst := s.closed != 0 && !s.background && ttl <= len(r.Hops) && s.traced() != 0 && s.traced() <= s.closed+3000
		unseconded := len(sights) == 1 && !r.Equal(firstRoute) && ttl <= len(r.Hops) && !heardAfter(sights[0].At, 0)
		unreturned := s.closedAs == event.Undone && s.withdrawn == 0 && hop == addr("B") && !heardAfter(s.closed, 0)
		if contradicted || reported || midst || unseconded || unreturned {
			ttls = append(ttls, ttl)
		}
	}
	return ttls
}

// traced returns the time of the last trace, or zero.
func (s story) traced() (at route.Time) {
	for _, r := range s.results {
		if r.Trace != nil {
			at = r.At
		}
	}
	return at
}

// withheld reports whether the route is not current at a time, though no hop be in question.
func (s story) withheld(now route.Time) bool {
	return s.reported != 0 && s.withdrawn == 0 && s.closed == 0 ||
		s.closedAs == event.Undone && !s.routeAt(now).Crosses(addr("B"))
}

// drawEntries saves each result at any time after it was measured, and so in any order, among the event's updates.
func (s story) drawEntries(t *rapid.T, f *fixture) (entries []Entry) {
	update := func(at route.Time, u EventUpdate) {
		if u.ID, u.Round, u.Began, u.Left = 1, 1, storyBegins, reached("B").Hops; at != 0 {
			entries = append(entries, Entry{Now: at, Decisions: &Decisions{Events: []EventUpdate{u}}})
		}
	}
	update(s.reported, EventUpdate{Moves: []Move{f.moves(ledger.InferredChanged, "x")}})
	update(s.withdrawn, EventUpdate{Moves: []Move{f.moves(ledger.None, "x")}})
	update(s.closed, EventUpdate{Close: s.closedAs, Background: s.background})
	for i, r := range s.results {
		saved := r.At + route.Time(100*pick(t, 90, "delay"))
		entries = append(entries, Entry{Now: saved, Saves: []Save{{"vp", probe.Batch{Epoch: probe.Epoch(i + 1), Seq: 1, Results: []probe.Result{r}}}}})
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return int(a.Now - b.Now) })
	return entries
}

func TestAnyOrderOfTheSameFactsGivesTheSameAnswers(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		s, f := drawStory(t), newFixture(t)
		f.load("vp", "A B C x")
		for _, e := range s.drawEntries(t, f) {
			if f.apply(e); pick(t, 4, "restart") == 0 {
				f.restart()
			}
		}
		f.apply(Entry{Heard: []Heard{{VP: "vp", At: f.now}}})
		f.want(f.current("x"), spell(s.routeAt(routeset.MaxTime)))
		f.want(f.question("x"), fmt.Sprint(s.inQuestion()))
		f.want(f.stalenesses("x")[0] == Fresh, fmt.Sprint(len(s.inQuestion()) == 0 && !s.withheld(f.now)))
		for _, r := range s.results {
			then, _, err := f.RouteAt(f.VP("vp"), f.dest("x"), r.At)
			f.ok(err)
			f.want(spell(then.Route), spell(s.routeAt(r.At)))
		}
	})
}

// eachRound visits every path of every round that drawDecisions can name.
func (f *fixture) eachRound(visit func(*EventLedger, *VantagePoint, EventPath)) {
	for _, r := range []roundID{{1, 1}, {1, 2}, {2, 1}, {2, 2}, {3, 1}, {3, 2}} {
		l, err := f.Ledger(r.event, r.number)
		f.ok(err)
		view := EventView{Ledger: l, Event: &event.Event{ID: r.event, Began: start + 1}, Lookup: func(event.ID) *event.Event { return nil }}
		for vp, acc := range l.Accounts() {
			dests := slices.Collect(routeset.Dests(acc.In()))
			f.ok(f.EventPaths(view, vp, dests, func(p EventPath) { visit(l, vp, p) }))
		}
	}
}

// rounds prints the paths of the closed rounds, or of the open ones.
func (f *fixture) rounds(closed bool) map[roundID]string {
	texts, all := map[roundID][]byte{}, map[roundID]string{}
	f.eachRound(func(l *EventLedger, vp *VantagePoint, p EventPath) {
		if l.Closed == closed {
			texts[l.roundID()] = fmt.Appendln(texts[l.roundID()], l.ClosedAs, l.Counts, vp.Name, p)
		}
	})
	for r, text := range texts {
		all[r] = string(text)
	}
	return all
}

// attached returns the old route and the proof of each Changed path, by round and path.
func (f *fixture) attached() map[string]string {
	all := map[string]string{}
	f.eachRound(func(l *EventLedger, vp *VantagePoint, p EventPath) {
		if p.State == ledger.Changed {
			all[fmt.Sprint(l.roundID(), vp.Name, p.Dest)] = fmt.Sprint(p.Old, p.Proof)
		}
	})
	return all
}

// Whatever a planner says and whatever comes later, a closed round reads the same, and an attached move keeps its old route and proof.
func TestWhatWasAnsweredIsNeverRevised(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		f.apply(trackAll)
		f.load("vp", "A B x", "A B y", "A B z")
		f.frozenAtOnce = pick(t, 3, "frozen at once")
		var frozen map[roundID]string
		var attached map[string]string
		for range 20 + pick(t, 60, "entries") {
			e := drawEntry(t, f)
			e.RetainDays = 1000
			if f.apply(e); pick(t, 10, "restart") == 0 {
				f.restart()
			}
			closed, still := f.rounds(true), f.attached()
			for r, was := range frozen {
				f.want(closed[r], was)
			}
			for path, was := range attached {
				if _, kept := still[path]; kept || !handsOver(e) {
					f.want(still[path], was)
				}
			}
			frozen, attached = closed, still
		}
	})
}

func handsOver(e Entry) bool {
	return e.Decisions != nil && slices.ContainsFunc(e.Decisions.Events, func(u EventUpdate) bool {
		return u.Close == event.Merged || slices.ContainsFunc(u.Moves, func(m Move) bool { return m.From != 0 })
	})
}

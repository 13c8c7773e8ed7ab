package plan_test

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// This file reads a world as its clients would.

func (w *world) paths(rule func(path) bool) iter.Seq[path] {
	return func(yield func(path) bool) {
		for _, vp := range w.vps {
			for d := range w.cfg.dests {
				if p := (path{vp, d}); rule(p) && !yield(p) {
					return
				}
			}
		}
	}
}

func (w *world) first(rule func(path) bool) (path, bool) {
	for p := range w.paths(rule) {
		return p, true
	}
	return path{}, false
}

// moved reports whether the path is off the layout's route.
func (w *world) moved(p path) bool {
	return len(w.changes) > 0 && strings.Join(w.words(p), " ") != w.layout(p)
}

func (w *world) locate(p path) (*shard.State, *shard.VantagePoint, routeset.Dest) {
	state := w.agents[p.vp].state
	d, _ := state.Table().DestOf(p.addr())
	return state, state.VP(p.vp), d
}

func (w *world) stored(p path) route.Route {
	_, vp, d := w.locate(p)
	r, _ := vp.Routes.Route(d, nil)
	return r
}

// history returns the steps in which the path's route changed.
func (w *world) history(p path) []shard.Step {
	state, vp, d := w.locate(p)
	steps, err := state.History(vp, d)
	if err != nil {
		w.Fatal(err)
	}
	return slices.DeleteFunc(steps, func(s shard.Step) bool { return len(s.Zones) == 0 })
}

// events returns the events that clients see.
func (w *world) events() []*event.Event {
	return slices.DeleteFunc(w.catalog.Events().All(), func(e *event.Event) bool { return e.Opened == 0 || e.Status == event.Merged })
}

func (w *world) event(id event.ID) *event.Event { return w.catalog.Events().Get(id) }

func (w *world) wantEvents(n int) {
	w.Helper()
	if got := len(w.events()); got != n {
		w.Fatalf("there are %d events, want %d\n%s", got, n, w)
	}
}

// awaitEvent waits for the nth event to be shown.
func (w *world) awaitEvent(limit time.Duration, nth int) event.ID {
	w.Helper()
	w.await(limit, fmt.Sprint("event number ", nth), func() bool { return len(w.events()) >= nth })
	return w.events()[nth-1].ID
}

func (w *world) awaitStatus(limit time.Duration, id event.ID, status event.Status) {
	w.Helper()
	w.await(limit, fmt.Sprintf("event %d is %s", id, status), func() bool { return w.event(id).Status == status })
}

// account returns a vantage point's account of an event's latest round.
func (w *world) account(id event.ID, vp route.VP) *ledger.Account {
	state := w.agents[vp].state
	if l := state.Event(id); l != nil && l.Round == w.event(id).Round {
		return l.Account(state.VP(vp))
	}
	return nil
}

func (w *world) state(id event.ID, p path) ledger.State {
	_, _, d := w.locate(p)
	return w.account(id, p.vp).State(d)
}

// count sorts some paths by their state in an event.
func (w *world) count(id event.ID, rule func(path) bool) (c ledger.Counts) {
	for p := range w.paths(rule) {
		c[w.state(id, p)]++
	}
	return c
}

// reports says whether the event reports all those paths and no others.
func (w *world) reports(id event.ID, rule func(path) bool) bool {
	for p := range w.paths(everywhere) {
		if w.state(id, p).Reported() != rule(p) {
			return false
		}
	}
	return true
}

// awaitReach waits until the event reports all those paths and no others.
func (w *world) awaitReach(limit time.Duration, id event.ID, rule func(path) bool) {
	w.Helper()
	w.awaitPaths(limit, id, func(p path) bool { return w.state(id, p).Reported() == rule(p) })
}

// awaitVerified waits until a probe has shown each of those paths changed.
func (w *world) awaitVerified(limit time.Duration, id event.ID, rule func(path) bool) {
	w.Helper()
	w.awaitPaths(limit, id, func(p path) bool { return !rule(p) || w.state(id, p) == ledger.Changed })
}

// awaitPaths waits until an event has every path right.
func (w *world) awaitPaths(limit time.Duration, id event.ID, right func(path) bool) {
	w.Helper()
	for end := w.now + limit; ; w.run(2 * tick) {
		p, wrong := w.first(func(p path) bool { return !right(p) })
		if !wrong {
			return
		}
		if w.now >= end {
			w.Fatalf("after %s, %v is %s in event %d\n%s\n%s\n%s", limit, p, w.state(id, p), id, w.why(p), w.story(p), w)
		}
	}
}

// served returns a path's old and new route in an event.
func (w *world) served(id event.ID, p path) (got shard.EventPath) {
	state, vp, d := w.locate(p)
	view := shard.EventView{Event: w.event(id), Ledger: state.Event(id), Lookup: w.event}
	if err := state.EventPaths(view, vp, []routeset.Dest{d}, func(ep shard.EventPath) { got = ep }); err != nil {
		w.Fatal(err)
	}
	return got
}

// audit fails the test if an open ledger overstates its evidence, or has kept a path pending for too long.
func (w *world) audit() {
	w.Helper()
	for _, e := range w.catalog.Events().All() {
		for _, vp := range w.vps {
			account := w.account(e.ID, vp)
			if account == nil || e.Status != event.Open {
				continue
			}
			if account.Count(ledger.Pending) > 0 && w.moment().Time.Sub(account.PendingSince) > ledger.Deadline {
				w.Fatalf("paths of %s are pending past the deadline\n%s", vp, w)
			}
			for d := range roaring.Values(account.Paths(ledger.Changed)) {
				p := path{vp, numberOf(w.agents[vp].state.Table().Addr(routeset.Dest(d)))}
				if at, ok := w.probedAway[p]; !ok || dawn.Add(at) < e.Began.Add(-shard.EarlySighting) {
					w.Fatalf("event %d shows %v as changed, but no probe of it met the change\n%s\n%s", e.ID, p, w.story(p), w)
				}
			}
		}
	}
}

// story tells of a path's latest orders and changes.
func (w *world) story(p path) string {
	var lines []string
	for _, o := range w.started {
		if o.path == p && o.Purpose != probe.Watch {
			lines = append(lines, fmt.Sprintf("at %s, for %s: kind %d at %v", o.at, o.Purpose, o.Kind, o.TTLs))
		}
	}
	lines = lines[max(len(lines)-8, 0):]
	for _, step := range w.history(p) {
		lines = append(lines, fmt.Sprintf("at %s, %s %d: %s", step.Trace.At.Sub(dawn), step.Fate, step.Event, w.spell(step.Trace.Route.Hops...)))
	}
	return strings.Join(lines, "\n")
}

// spell names some hops.
func (w *world) spell(hops ...route.Addr) string {
	names := map[route.Addr]string{}
	for name, hop := range w.routers {
		names[hop] = name
	}
	var words []string
	for _, hop := range hops {
		words = append(words, cmp.Or(names[hop], hop.String()))
	}
	return strings.Join(words, " ")
}

// String describes the events, for a test that has failed.
func (w *world) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "at %s:", w.now)
	for _, e := range w.catalog.Events().All() {
		fmt.Fprintf(&b, "\nevent %d, round %d, began at %s, %s; leads", e.ID, e.Round, e.Began.Sub(dawn), e.Status)
		for _, l := range e.Leads[:min(len(e.Leads), 12)] {
			fmt.Fprint(&b, " ", w.spell(l.Hop))
		}
		for _, vp := range w.vps {
			fmt.Fprintf(&b, "\n  %s:", vp)
			for state, n := range w.account(e.ID, vp).Counts() {
				if n > 0 {
					fmt.Fprintf(&b, " %d %s", n, ledger.State(state))
				}
			}
		}
	}
	return b.String()
}

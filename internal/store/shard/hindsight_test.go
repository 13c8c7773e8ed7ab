package shard

import (
	"fmt"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/storetest"
)

// Round trips are compared too, but for those of background rounds, to which an import may add.
func TestAClosedRoundNeverChanges(t *testing.T) {
	eachStory(t, func(t *testing.T, seed uint64) {
		f := newFixture(t)
		story, closed, forms := newTeller(seed, f), map[roundID]storyRound{}, map[roundID]storetest.Forms{}
		f.frozenAtOnce, story.confused = oneOf(story, 0, 1, usualFrozenAtOnce), false
		for e := story.first(); f.version < storyLength; e = story.next() {
			e.RetainDays = 1000
			f.apply(e)
			for _, l := range f.closed {
				if l.background && !l.unseen {
					forms[l.roundID()] = storetest.Forms{"route.Trace.Details": nil}
				}
			}
			for id, now := range story.roundsOf(f, func(id roundID) bool { return !closed[id].closed || f.version%12 == 0 }) {
				if was, seen := closed[id]; seen {
					if diff := storetest.Diff(was, now, forms[id]); diff != "" {
						t.Fatalf("by entry %d, round %v has changed in %s", f.version, id, diff)
					}
				} else if now.closed {
					closed[id] = now
				}
			}
		}
	})
}

func TestARoundThatClosedBeforeAnUpgradeKeepsItsRoundTrips(t *testing.T) {
	f := newFixture(t)
	f.rules = roster.ThirdVersion
	timed := func(at int) {
		r := reached("A E C x")
		f.traceOf("x", route.Trace{Route: r, At: second(at), Details: slices.Repeat([]route.Detail{{RTT: 1000}}, len(r.Hops))})
	}
	served := func() (details string) {
		l, err := f.Ledger(1, 1)
		f.ok(err)
		f.ok(f.EventPaths(EventView{Ledger: l, Details: true}, f.VP("vp"), []routeset.Dest{f.dest("x")}, func(p EventPath) { details = fmt.Sprint(p.New.Details) }))
		return details
	}
	f.loadAt(longBefore, "vp", "A B C x")
	c := f.trace("A E C x", 10).Change
	f.decide(Decisions{Fates: []Fate{{c.Key, InEvent, 1}}, Events: []EventUpdate{{
		ID: 1, Round: 1, Began: second(10), Left: reached("B").Hops, Moves: []Move{f.moves(ledger.Pending, "x"), f.moves(ledger.Changed, "x")},
	}}})
	timed(20)
	f.undo(1, 1, 60)
	before := served()
	f.rules = roster.FourthVersion
	timed(90)
	f.want(served(), before)
}

func TestALateImportChangesNoClosedRoundOfTheFirstFormat(t *testing.T) {
	sample := readReleased[releasedSample](t, "format1-overlapping.zst")
	f := sample.replicas(t)[0]
	f.apply(Entry{})
	var late []route.Record
	routes := func() (all []string) {
		f.eachClosedPath(sample.Events, func(e *event.Event, vp *VantagePoint, p EventPath) {
			all = append(all, fmt.Sprint(p.Old, p.New))
			r := route.Route{Hops: []route.Addr{addr("A"), f.table.Addr(p.Dest)}, Stop: route.Reached}
			late = append(late, route.Record{VP: vp.Name, Dest: f.table.Addr(p.Dest), Trace: route.Trace{Route: r, At: e.Began - 1}})
		})
		return all
	}
	before := routes()
	if f.apply(Entry{Records: late}); !slices.Equal(routes(), before) {
		t.Errorf("an import changed the routes of closed rounds, which have %d paths", len(before))
	}
}

func (f *fixture) eachClosedPath(events []*event.Event, visit func(*event.Event, *VantagePoint, EventPath)) {
	for _, e := range events {
		l, err := f.Ledger(e.ID, e.Round)
		if f.ok(err); l == nil || !l.Closed {
			continue
		}
		view := EventView{Event: e, Ledger: l, Lookup: lookup(events...)}
		for vp, acc := range l.Accounts() {
			f.ok(f.EventPaths(view, vp, slices.Collect(routeset.Dests(acc.In())), func(p EventPath) { visit(e, vp, p) }))
		}
	}
}

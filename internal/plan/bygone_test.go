package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestPathsThatAreTracedBackFromAnArchivedEventMakeNoOther(t *testing.T) {
	play(t, setup{dests: 100, budget: 60, shards: 2}, func(w *world) {
		w.run(warmUp)
		undo := w.failWest()
		id := w.awaitEvent(10*second, 1)
		w.awaitTrueRoutes(2 * time.Minute)
		w.agents["cpt"].away = true
		undo()
		w.awaitStatus(20*second, id, event.Undone)
		w.run(20 * second)
		w.tell(catalog.Entry{Prune: w.moment().Time}) // to a planner that is like its leaving memory
		w.outage(3 * time.Hour)
		w.agents["cpt"].away = false
		w.awaitTrueRoutes(2 * time.Minute)
		w.run(20 * second)
		w.wantEvents(0)
		for p := range w.paths(west) {
			if steps := w.history(p); steps[len(steps)-1].Fate != shard.Undo || steps[len(steps)-1].Event != id {
				w.Fatalf("the return of %v is not put down to the event\n%s", p, w.story(p))
			}
		}
	})
}

// leftByFirstRelease gives the one shard a log of format 1, in which an event is open. Ten of its paths
// at each vantage point have been traced since the fault, and its ledger does not say so yet.
func (w *world) leftByFirstRelease(fault func(), leads ...event.Lead) {
	m := w.members[0]
	m.state, m.rows = shard.NewInMemory()
	log := func(e shard.Entry) shard.Outcome {
		data, _ := codec.Marshal(struct {
			shard.Entry
			Now1 route.Time `cbor:"1,keyasint"`
		}{e, dawn})
		out, err := m.state.Apply(data, m.rows)
		if err != nil {
			w.Fatal(err)
		}
		return out.(shard.Outcome)
	}
	var records []route.Record
	for p := range w.paths(everywhere) {
		records = append(records, route.Record{VP: p.vp, Dest: p.addr(), Trace: route.Trace{Route: w.truth(p), At: dawn.Add(-time.Minute)}, OwnFlow: true})
	}
	log(shard.Entry{Records: records})
	fault()
	began := dawn.Add(-3 * second)
	e := &event.Event{ID: 1, Round: 1, Status: event.Open, FirstSeen: began, Began: began, Opened: dawn, Leads: leads}
	d := &shard.Decisions{Events: []shard.EventUpdate{{ID: 1, Round: 1, Leads: len(leads)}}}
	for _, vp := range w.vps {
		batch, dests := probe.Batch{Epoch: 1, Seq: 1}, []routeset.Dest(nil)
		for p := range w.paths(func(p path) bool { return p.vp == vp && west(p) }) {
			_, _, dest := w.locate(p)
			if dests = append(dests, dest); len(dests) <= 10 {
				batch.Results, w.probedAway[p] = append(batch.Results, probe.Result{Dest: p.addr(), At: began, Trace: &route.Trace{Route: w.truth(p), At: began}}), 0
			}
		}
		for i, f := range log(shard.Entry{Saves: []shard.Save{{VP: vp, Batch: batch}}}).Findings {
			fate := shard.Fate{Change: f.Change.Key, Kind: shard.InEvent, Event: 1}
			if i == 0 { // triage ruled on it before there was an event
				fate.Kind, fate.Event = shard.NotSpreading, 0
			}
			d.Fates, e.Example = append(d.Fates, fate), event.Sighting{VP: vp, At: began, Old: f.Change.Old, New: f.Change.New}
		}
		d.Events[0].Moves = append(d.Events[0].Moves, shard.Move{VP: vp, To: ledger.Budget, Paths: routeset.Bitmap(dests)})
	}
	log(shard.Entry{Decisions: d})
	w.tell(catalog.Entry{Events: []*event.Event{e}})
	w.electPool()
	w.elect()
}

func TestAnEventThatWasOpenAtTheUpgradeEndsWithAllItsPaths(t *testing.T) {
	for name, leave := range map[string]func(*world){
		"a detour": func(w *world) {
			w.leftByFirstRelease(func() { w.failWest() }, event.Lead{Hop: w.hop("w1")}, event.Lead{Hop: w.hop("w2")})
		},
		"a black hole": func(w *world) {
			w.leftByFirstRelease(func() { w.reroute(everywhere, "w1 w2", "drop") },
				event.Lead{Hop: w.hop("w1")}, event.Lead{Hop: w.hop("w2")}, event.Lead{Hop: w.hop("a1"), Hole: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{dests: 100}, func(w *world) {
				leave(w)
				w.run(90 * second)
				w.wantEvents(1)
				for p := range w.paths(west) {
					if state := w.state(1, p); state != ledger.Changed {
						w.Fatalf("%v is %v\n%s", p, state, w.story(p))
					}
				}
			})
		})
	}
}

package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/store/shard"
)

// An import comes between the planner's listing of the leads, which finds nothing, and the entry that has it.
func TestALeadThatANewShardFollowsDuringAnImportLacksNoPath(t *testing.T) {
	play(t, setup{dests: 1000, budget: 40}, func(w *world) {
		var records []route.Record
		for p := range w.paths(west) {
			records = append(records, route.Record{VP: p.vp, Dest: p.addr(), OwnFlow: true, Trace: route.Trace{Route: w.truth(p), At: w.moment().Time}})
		}
		id, _ := w.westEvent()
		state, rows := shard.NewInMemory()
		cfg := lead.Config{Plan: w.cfg.plan, Term: 1, Budget: w.cfg.budget}
		cfg.Plan.Shard, cfg.Plan.Shards = w.cfg.shards, w.cfg.shards+1
		leader, err := lead.New(cfg, state, w.catalog, w.moment())
		if err != nil {
			w.Fatal(err)
		}
		w.run(second)
		leader.Brief(w.catalog)
		round := leader.Begin(w.moment(), nil)
		state.Do(&shard.Entry{Now: w.moment().Time, Records: records}, rows)
		state.Do(round.Entry, rows)

		l, crossed := state.Event(id), uint64(0)
		for _, followed := range w.catalog.Events().Get(id).Leads[:l.Leads] {
			for _, vp := range state.VPs() {
				paths := vp.Routes.Through(followed.Hop)
				crossed += paths.GetCardinality()
				if paths.AndNot(l.Account(vp).In()); !paths.IsEmpty() {
					w.Fatalf("%d paths of %s through %v have no state", paths.GetCardinality(), vp.Name, followed.Hop)
				}
			}
		}
		if crossed == 0 {
			w.Fatal("no path crosses a lead that was followed")
		}
	})
}

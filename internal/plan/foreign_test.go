package plan_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/target"
)

// The route is withdrawn, and nothing answers at that address in the customer's own network.
func TestAForeignRoutesTargetThatGoesDarkIsNoEventUnlessAPersonTracksItToo(t *testing.T) {
	for name, events := range map[string]int{"the alert's alone": 0, "a person's too": 1} {
		t.Run(name, func(t *testing.T) {
			play(t, setup{vps: 12, dests: 100, budget: 30, discovered: true}, func(w *world) {
				addr := path{dest: 40}.addr()
				w.trackForAlert(addr)
				if events > 0 {
					w.tell(catalog.Entry{Listing: &catalog.Listing{Add: []target.Row{target.BareRow(addr)}}, Wants: true})
				}
				w.run(45 * second)
				w.reroute(func(p path) bool { return p.dest == 40 }, "w1", "drop")
				w.run(70 * second)
				w.wantEvents(events)
			})
		})
	}
}

func (w *world) trackForAlert(addr route.Addr) {
	guard := catalog.GuardOf(catalog.AlertKey, nil)
	guard.Step = &catalog.Swap{Key: catalog.AlertKey}
	guard.Step.New, _ = codec.Marshal([]string{addr.String()})
	w.tell(catalog.Entry{Listing: &catalog.Listing{Add: []target.Row{target.BareRow(addr)}}, Guard: guard, Wants: true})
}

package eval

import (
	"strings"
	"testing"
)

const coldStart = `
duration: 100s
budget: 100
network: {routers: 1000, vantage_points: 16, destinations: 800, placement: internet, ipv6: 0.1}
start: {routes: none}
events:
  - {id: early, at: 15s, kind: link_down, size: 500, spread: wide, converge: 1s, undo_after: 12s}
  - {id: later, at: 80s, kind: link_down, size: 300, spread: wide, converge: 1s}
`

func TestAColdStartTakesAQuarterOfTheProbesOfTracesAndThenFindsAsMuchAsAnImport(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes some seconds")
	}
	r := scores(t, parse(t, coldStart), "changewatch")
	imported := scores(t, parse(t, strings.Replace(coldStart, "routes: none", "stale: 0", 1)), "changewatch")
	if d := r.Discovery; d.ProbesPerPath > 7.5 || d.Known < 0.99 || d.Right < 0.99 || r.Events[1].Recall120 < imported.Events[1].Recall120 || r.FalseEvents > 0 || r.Err() != nil {
		t.Errorf("%+v, %v\n%s", d, r.Err(), show(r))
	}
}

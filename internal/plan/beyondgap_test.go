package plan_test

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestARoutersAnswerFarBeyondAGapStartsNoTrace(t *testing.T) {
	layout := func(p path) string { return fork(p) + " * * * * * * * z1 z2 loop" }
	play(t, setup{layout: layout, discovered: true, vps: 1, dests: 20}, func(w *world) {
		w.run(time.Minute)
		before := len(w.started)
		w.run(time.Minute)
		for _, o := range w.started[before:] {
			if o.Kind != probe.Check {
				w.Fatalf("%v is traced again, though nothing has changed\n%s", o.path, w.story(o.path))
			}
		}
	})
}

package network

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/scenario"
)

func TestRevisionsAgreeWithATraceOfEveryPath(t *testing.T) {
	s, err := scenario.Parse([]byte(`
seed: 2
duration: 100s
network: {routers: 3000, vantage_points: 8, destinations: 1000, noise: {per_flow_balancers: 1, per_packet_balancers: 0}}
events:
  - {id: a, at: 10s, kind: link_up, size: 500, converge: 5s, undo_after: 70s}
  - {id: b, at: 20s, kind: link_down, size: 800, converge: 2s, near: a, undo_after: 10s, repeat: 2, every: 20s}
  - {id: c, at: 45s, kind: blackhole, size: 300, near: a}
`), "")
	if err != nil {
		t.Fatal(err)
	}
	n, err := Build(s)
	if err != nil {
		t.Fatal(err)
	}
	var times []time.Duration
	for _, r := range n.Revisions()[0] {
		times = append(times, r.At/time.Second)
	}
	if want := []time.Duration{22, 30, 42, 45, 50}; !slices.Equal(times, want) {
		t.Errorf("a is revised at %d s, want %d", times, want)
	}
	revised := 0
	for i, o := range n.Occurrences {
		for _, r := range n.Revisions()[i] {
			for path := range len(n.VPs) * len(n.Dests) {
				vp, dest := path%len(n.VPs), path/len(n.VPs)
				moved := !slices.Equal(n.fabric.truth(with(o, r.At), vp, dest).Hops, n.fabric.truth(without(o, r.At), vp, dest).Hops)
				if moved != r.Affected.Has(vp, dest) {
					t.Fatalf("%s at %v: path %d to %d moved is %v, and the revision disagrees", o.Event.ID, r.At, vp, dest, moved)
				}
				if moved != o.Affected.Has(vp, dest) {
					revised++
				}
			}
		}
	}
	if revised < 100 {
		t.Errorf("only %d paths entered or left", revised)
	}
}

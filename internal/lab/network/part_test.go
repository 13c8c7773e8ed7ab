package network

import (
	"reflect"
	"testing"
	"time"
)

func TestPartsShowTheWholeNetworkBetweenThem(t *testing.T) {
	const of = 3
	s := overlapping(3)
	s.Network.Noise.Churn = 500
	whole, seen := build(t, s), map[VP]bool{}
	for n := 1; n <= of; n++ {
		part, err := whole.Part(Part{n, of})
		if err != nil {
			t.Fatal(err)
		}
		for own, vp := range part.VPs {
			seen[vp] = true
			if i, _ := part.VPOf(vp.V4); i != own {
				t.Fatalf("%s is number %d, but its address gives %d", vp.Name, own, i)
			}
			if i, _ := whole.VPOf(vp.V4); !reflect.DeepEqual(factsOf(part, own), factsOf(whole, i)) {
				t.Fatalf("%s sees another network in part %d", vp.Name, n)
			}
		}
	}
	if len(seen) != len(whole.VPs) || whole.Background(time.Hour).Count() == 0 {
		t.Errorf("the parts have %d of %d vantage points, or there was no background change", len(seen), len(whole.VPs))
	}
}

// factsOf lists all that a network says about one vantage point.
func factsOf(n *Network, vp int) []any {
	facts := []any{n.Stale()[vp].ToArray(), n.Background(time.Hour)[vp].ToArray()}
	for _, revisions := range n.Revisions() {
		for _, r := range revisions {
			facts = append(facts, r.At, r.Affected[vp].ToArray())
		}
	}
	for dest := range n.Dests {
		imported, _ := n.Import(vp, dest, nil)
		reply, _ := n.fabric.answer(vp, &Probe{Dest: dest, TTL: 4}, 1)
		facts = append(facts, imported, reply)
		for _, o := range n.Occurrences {
			facts = append(facts, o.Affected.Has(vp, dest), n.Before(o, vp, dest), n.After(o, vp, dest))
		}
	}
	return facts
}

func TestAPartIsReadOrRefused(t *testing.T) {
	var p Part
	if err := p.UnmarshalText([]byte("2/10")); err != nil || p != (Part{2, 10}) {
		t.Errorf("2/10 gave %v, %v", p, err)
	}
	for _, text := range []string{"", "2", "0/2", "3/2", "a/b", "1/2/3", "-1/2"} {
		if p.UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

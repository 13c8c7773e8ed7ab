package watchlist

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

func TestTheStampChangesJustWhenALabelChangesAShape(t *testing.T) {
	rows := []Row{{Name: "tier", Value: "a", Shape: &probe.Shape{Size: 100}}, {Name: "tier", Value: "b", Shape: &probe.Shape{Size: 200}}, {Name: "tier", Value: "c"}}
	random, labels := rand.New(rand.NewPCG(1, 1)), map[route.Addr]map[string]string{}
	list := New(rows, maps.All(labels))
	for range 200 {
		dest := route.AddrOf(netip.AddrFrom4([4]byte{192, 0, 2, byte(random.IntN(8))}))
		labels[dest] = map[string]string{"tier": []string{"a", "b", "c", "d"}[random.IntN(4)]}
		next := list.With(maps.All(labels))
		if (next.ShapeStamp() != list.ShapeStamp()) != (next.Shape(dest) != list.Shape(dest)) {
			t.Fatalf("the stamp went from %d to %d, and the shape from %v to %v", list.ShapeStamp(), next.ShapeStamp(), list.Shape(dest), next.Shape(dest))
		}
		if list = next; list.ShapeStamp() != New(rows, maps.All(labels)).ShapeStamp() {
			t.Fatal("a server that has just started has another stamp")
		}
	}
}

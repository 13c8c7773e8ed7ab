package prober

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/route"
)

func TestARefusalIsCarriedOnlyWhileItsRouterIsShortOfThem(t *testing.T) {
	var rs refusals
	refused, other := stopped("A B C", route.Unreachable), &flight{dest: numbered(1), slot: 3, sent: refuserLife}
	ends := func(known route.Route, after int) route.Stop {
		found := &route.Trace{Route: stopped("A B", route.Dark), Details: make([]route.Detail, 2)}
		rs.carry(found, target, known, other.sent+rationStep/2*time.Duration(after))
		return found.Route.Stop
	}
	if rs.heard(other, packet.Reply{From: addr("C"), Kind: packet.Unreachable}); ends(refused, 1) != route.Dark {
		t.Error("it is carried, though the router has withheld none")
	}
	for range rationProof {
		rs.missed(other)
	}
	if ends(refused, 1) != route.Unreachable {
		t.Error("it is not carried")
	}
	if ends(refused, 2) != route.Dark {
		t.Error("it is carried, though the router has ceased to refuse")
	}
	if ends(path("A B C Z"), 1) != route.Dark {
		t.Error("it is carried for a path that was never refused")
	}
}

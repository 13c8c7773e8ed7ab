package score

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/event"
)

func TestOnlyASureAndTrueCauseIsPlaced(t *testing.T) {
	net, err := shift()
	if err != nil {
		t.Fatal(err)
	}
	truth := event.Cause{Kind: event.BorderCause, ASes: net.Occurrences[0].Fault.Border, Sure: true}
	wrong := event.Cause{Kind: event.RouterCause, Ends: net.Dests[:1], Sure: true}
	for name, c := range map[string]struct {
		first, then event.Cause
		until       time.Duration
		want        [3]bool
	}{
		"is right":              {then: truth, want: [3]bool{true, false, false}},
		"always hedges":         {then: event.Cause{Kind: truth.Kind, ASes: truth.ASes}},
		"is sure of any router": {then: wrong, want: [3]bool{false, true, false}},
		"is sure of any border": {then: event.Cause{Kind: truth.Kind, ASes: []route.ASN{1, 2}, Sure: true}, want: [3]bool{false, false, true}},
		"mends its word soon":   {wrong, truth, 19 * time.Second, [3]bool{true, false, false}},
		"mends its word late":   {wrong, truth, 21 * time.Second, [3]bool{true, true, false}},
		"rewrites it when over": {truth, wrong, 26 * time.Second, [3]bool{true, true, false}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, _ := play(t, cheats{cause: func(now time.Duration) event.Cause {
				if now < c.until {
					return c.first
				}
				return c.then
			}})
			if e := r.Events[0]; [3]bool{e.Placed, e.Misplaced, e.WrongBorder} != c.want {
				t.Errorf("placed %v, misplaced %v, wrong border %v", e.Placed, e.Misplaced, e.WrongBorder)
			}
		})
	}
}

func TestAWrongCauseIsNotHiddenByPassingItsPathsOn(t *testing.T) {
	const handOver = 22 * time.Second
	r, _ := play(t, cheats{handOver: handOver, merge: true, cause: func(now time.Duration) event.Cause {
		return event.Cause{Kind: event.RouterCause, Ends: []route.Addr{routetest.Hop('x')}, Sure: now < handOver}
	}})
	if !r.Events[0].Misplaced {
		t.Error("it is not misplaced")
	}
}

func TestALinkIsItsTwoRouters(t *testing.T) {
	hop := routetest.Hop
	f := network.Fault{Routers: map[route.Addr]int{hop('a'): 1, hop('b'): 1, hop('c'): 2, hop('d'): 2}, Links: [][2]int{{1, 2}}, Ports: []route.Addr{hop('b'), hop('c')}}
	for ends, want := range map[string][2]bool{"ac": {true, false}, "db": {true, false}, "c": {true, false}, "a": {}, "ab": {}, "xc": {false, true}} {
		c := event.Cause{Kind: event.LinkCause, Sure: true}
		for _, letter := range []byte(ends) {
			c.Ends = append(c.Ends, hop(letter))
		}
		if got := [2]bool{placed(f, c), misplaced(f, c)}; got != want {
			t.Errorf("%s: placed and misplaced are %v", ends, got)
		}
	}
}

package plan_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

func customer(p path) bool { return p.dest >= 200 }

// provider is like the network of the incidents on real routers: one origin behind a peer, and a customer.
var provider = setup{dests: 220, shards: 3, discovered: true, noOrigins: true, layout: func(p path) string {
	if customer(p) {
		return fmt.Sprintf("v-%s a1 a2", p.vp)
	}
	return fmt.Sprintf("v-%s a1 a2 w1 x1", p.vp)
}}

func (w *world) nameOrigins() *world {
	origins := originTable(0)
	origins.Add(netip.MustParsePrefix("241.0.0.0/8"), 70000)
	origins.Add(netip.MustParsePrefix("241.0.20.0/23"), 70001)
	w.tell(catalog.Entry{Origins: origins})
	return w
}

func (w *world) discoverProvider() *world {
	w.nameOrigins().awaitTrueRoutes(time.Minute)
	w.run(15 * second)
	return w
}

// cutAndMend wants one event, with the paths that are cut off behind a hop.
func (w *world) cutAndMend(hit func(path) bool, hop, how string) {
	w.Helper()
	undo := w.reroute(hit, hop, hop+" "+how)
	w.awaitEvent(30*second, 1)
	w.run(30 * second)
	id := w.awaitEvent(0, 1) // the first may have been merged
	w.awaitReach(0, id, hit)
	undo()
	w.awaitStatus(30*second, id, event.Undone)
	w.awaitTrueRoutes(time.Minute)
	w.wantEvents(1)
}

// They are too small a share of the origin's paths for a roll call, and each destination has too few paths for an event.
func TestAFewOfAnOriginsPrefixesThatAreCutOffAreAnEvent(t *testing.T) {
	for _, how := range []string{"lost", "drop", "deny", "loop"} {
		for _, oneIn := range []int{6, 30} {
			t.Run(fmt.Sprint(how, " one in ", oneIn), func(t *testing.T) {
				play(t, provider, func(w *world) {
					w.discoverProvider().cutAndMend(func(p path) bool { return !customer(p) && p.dest%oneIn == 0 }, "w1", how)
				})
			})
		}
	}
}

// Each path then loses only its destination, so no two have left the same hop.
func TestAFewPrefixesThatAreCutOffAtTheirLastRouterAreAnEvent(t *testing.T) {
	for _, how := range []string{"lost", "drop", "deny", "loop"} {
		for _, oneIn := range []int{6, 30} {
			t.Run(fmt.Sprint(how, " one in ", oneIn), func(t *testing.T) {
				play(t, provider, func(w *world) {
					w.discoverProvider().cutAndMend(func(p path) bool { return !customer(p) && p.dest%oneIn == 0 }, "x1", how)
				})
			})
		}
	}
}

func TestACutBehindRationedRefusalsIsOneEventThatEnds(t *testing.T) {
	for name, c := range map[string]struct {
		hop string
		hit func(path) bool
	}{
		"customer": {"a2", customer},
		"upstream": {"a2", func(p path) bool { return !customer(p) }},
		"site":     {"v-ams", func(p path) bool { return !customer(p) && p.vp == "ams" }},
		"prefixes": {"w1", func(p path) bool { return p.dest < 32 }},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, provider, func(w *world) { w.discoverProvider().cutAndMend(c.hit, c.hop, "deny1") })
		})
	}
}

func TestAWithdrawalHasAllItsPrefixes(t *testing.T) {
	for _, prefixes := range []int{6, 16} {
		t.Run(fmt.Sprint(prefixes), func(t *testing.T) {
			s := provider
			s.shards = 1
			play(t, s, func(w *world) {
				w.discoverProvider().cutAndMend(func(p path) bool { return p.dest < prefixes }, "w1", "deny1")
			})
		})
	}
}

func TestEveryCutBehindRationedRefusalsIsOneEventThatEnds(t *testing.T) {
	if t.Parallel(); testing.Short() {
		t.Skip("it plays 120 stories")
	}
	for seed := range uint64(60) {
		s := provider
		s.plan.Seed = seed
		newWorld(t, s).discoverProvider().cutAndMend(customer, "a2", "deny1")
		newWorld(t, s).discoverProvider().cutAndMend(func(p path) bool { return p.dest < 32 }, "w1", "deny1")
	}
}

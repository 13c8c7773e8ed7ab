package network

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
)

func withFeeds(t *testing.T, which string) *Network {
	s, err := scenario.Parse([]byte(`
duration: 60s
network: {routers: 6000, vantage_points: 200, destinations: 3000, ipv6: 0.3, noise: {churn: 0, source_routed: 0}, feeds: `+which+`}
events: [{id: a, at: 5s, kind: depeer, size: 20000, converge: 10s}]
`), "test.yaml")
	if err != nil {
		t.Fatal(err)
	}
	n, err := Build(s)
	if err != nil {
		t.Fatal(err)
	}
	return n
}

func TestFeedsTellOfADepeeringLateAndWithLosses(t *testing.T) {
	n := withFeeds(t, "own")
	f, o := n.Feeds(), n.Occurrences[0]
	type key struct {
		speaker int
		prefix  netip.Prefix
	}
	last, explored := map[key]bestpath.Way{}, 0
	for _, u := range f.Updates {
		if u.At < o.At || u.At > o.Converged()+latestUpdate+time.Second || f.Speakers[u.Speaker].Down {
			t.Fatalf("an update came at %v", u.At)
		}
		for _, prefix := range u.Prefixes {
			if _, again := last[key{u.Speaker, prefix}]; again {
				explored++
			}
			last[key{u.Speaker, prefix}] = u.Way
		}
	}
	var all, right, down int
	g := n.fabric.(*internet)
	for i, s := range f.Speakers {
		if s.Down {
			down++
			continue
		}
		for _, dest := range o.Affected[s.VPs[0]].ToArray() {
			// The ASes that a packet crosses are the truth.
			trip, walked := g.tripAt(after(o), s.VPs[0], int(dest)), newTrail()
			trip.walk(route.MaxHops, walked)
			var path []route.ASN
			for _, step := range walked.steps() {
				path = append(path, g.systems[g.asOf(step.router)].asn)
			}
			way, named := last[key{i, ownPrefix(n.Dests, int(dest))}]
			if all++; named && slices.Equal(way.Path, slices.Compact(path)[1:]) {
				right++
			}
		}
	}
	if right == all || 100*right < 98*all || explored == 0 || down == 0 || 10*down > len(f.Speakers) {
		t.Errorf("of %d moved paths %d are told truly, %d were explored, and %d of %d sessions are down", all, right, explored, down, len(f.Speakers))
	}
}

func TestHomeFeedsAreTheProvidersAlone(t *testing.T) {
	f, sessions := withFeeds(t, "home").Feeds(), 0
	for _, s := range f.Speakers {
		if sessions += len(s.Sessions); s.AS != f.Speakers[0].AS {
			t.Fatalf("AS%d speaks, and so does AS%d", s.AS, f.Speakers[0].AS)
		}
	}
	if sessions == 0 || withFeeds(t, "none").Feeds() != nil {
		t.Errorf("%d sessions face customers, or there are feeds where none were asked for", sessions)
	}
}

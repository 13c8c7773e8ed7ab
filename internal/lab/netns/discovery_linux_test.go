package netns

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
)

// addDestinations gives each host that has some so many more of each IP version.
func addDestinations(t *testing.T, n *Network, more int) {
	for _, node := range nodes {
		all, commands := node.destinations(), []string{}
		for i := blockSize - 1; i < len(all); i += blockSize {
			for a, k := all[i].Next(), 0; k < more; a, k = a.Next(), k+1 {
				n.Dests, commands = append(n.Dests, a), append(commands, fmt.Sprintf("address add %s dev lo", a))
			}
		}
		check(t, n.hosts[node.name].IP(t.Context(), commands...))
	}
}

// origins gives each link, and each host's destinations, to the AS of the link's first end.
func origins() *api.SetOriginsRequest {
	req := &api.SetOriginsRequest{}
	for i, link := range links {
		prefixes, host := linkAddrs(i, 0), nodeNamed(link[1])
		owned := prefixes[:]
		if blocks := host.prefixes(); host.block > 0 {
			owned = append(owned, blocks[:]...)
		}
		for _, prefix := range owned {
			req.Origins = append(req.Origins, &api.Origin{Prefix: prefix.Masked().String(), Asn: uint32(nodeNamed(link[0]).as)})
		}
	}
	return req
}

func TestALongListIsDiscoveredForAFewProbesAPathAsScamperFindsIt(t *testing.T) {
	ctx, binary := needLab(t), buildProduct(t)
	check(t, withLab(ctx, t.TempDir(), t.Output(), func(ctx context.Context, l *lab) error {
		addDestinations(t, l.Network, 76)
		want, err := l.Converged(ctx)
		check(t, err)
		check(t, l.start(ctx, binary, origins()))
		got, hops, probed := Routes{}, 0, 0
		check(t, l.await(ctx, "Discovery", func() error {
			hops, probed = 0, 0
			err := l.list(ctx, &api.ListPathsRequest{Routes: true, Details: true}, got, func(p *api.Path) *api.Route {
				for _, hop := range p.GetRoute().GetDetails() {
					if hops++; hop.GetEvidence() != api.Evidence_EVIDENCE_PREDICTED {
						probed++
					}
				}
				return p.GetRoute()
			})
			if maps.DeleteFunc(got, func(_ Path, hops []string) bool { return len(hops) == 0 }); err == nil && len(got) < len(want) {
				return fmt.Errorf("%d of %d paths have a route", len(got), len(want))
			}
			return err
		}))
		var wrong []string
		for p := range want {
			if !slices.Equal(got[p], want[p]) {
				wrong = append(wrong, fmt.Sprintf("%v: %v, and scamper has %v", p, got[p], want[p]))
			}
		}
		t.Logf("%d of %d routes differ from scamper's; %d of their %d hops were probed", len(wrong), len(want), probed, hops)
		// Two of the three vantage points must hear each route's last two hops, and most paths have a fork.
		if 100*len(wrong) > len(want) || probed > 3*len(want) {
			t.Errorf("want 99%% right, for three probed hops a path:\n%s", strings.Join(wrong, "\n"))
		}
		return l.checkBudgets()
	}))
}

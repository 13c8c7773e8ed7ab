package server_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestTheClientIsSentANumberingOnceAndSeesItForEachShard(t *testing.T) {
	t.Parallel()
	const dests = 40_000
	c := servertest.Start(t, 1, server.Config{Shards: 2})
	for _, vp := range []route.VP{"ams", "fra", "lon", "nyc"} {
		e := routepack.NewEncoder(vp, false)
		for i := range dests {
			e.Add(route.AddrOf(netip.AddrFrom4([4]byte{240, 0, byte(i >> 8), byte(i)})), route.Route{Hops: []route.Addr{route.AddrOf(netip.MustParseAddr("192.0.2.1"))}}, route.TimeOf(time.Now().Add(-time.Hour)))
		}
		must(c.Client.Import(t.Context(), &api.ImportRequest{Bulk: e.Packs()[0]}))
	}
	first := []*api.MembershipUpdate{must(c.Client.GetMembership(t.Context(), &api.MembershipRequest{}))}
	for update, err := range c.Client.Membership(t.Context(), &api.MembershipRequest{}) {
		first = append(first, must(update, err))
		break
	}
	for _, update := range first {
		var members client.Members
		err := members.Apply(update)
		if a, b := members.Destinations[0], members.Destinations[1]; err != nil || len(a) != dests || !slices.Equal(a, b) {
			t.Errorf("the first update numbers %d and %d destinations: %v", len(a), len(b), err)
		}
	}
}

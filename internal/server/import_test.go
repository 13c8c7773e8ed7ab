package server_test

import (
	"net/netip"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestAPackThatIsSlicedBesideProbingIsStoredWhole(t *testing.T) {
	t.Parallel()
	const paths = 33_000
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	c.Probe("ams")
	e := routepack.NewEncoder("copy", false)
	for i := range paths {
		dest, hop := netip.AddrFrom4([4]byte{240, 0, byte(i >> 8), byte(i)}), netip.AddrFrom4([4]byte{192, 0, 2, byte(i % 2)})
		e.Add(route.AddrOf(dest), route.Route{Hops: []route.Addr{route.AddrOf(hop)}}, route.TimeOf(time.Now().Add(-time.Hour)))
	}
	stored := must(c.Client.Import(t.Context(), &api.ImportRequest{Bulk: e.Packs()[0]})).GetStored()
	through := must(c.Client.CountPaths(t.Context(), &api.ListPathsRequest{Through: "192.0.2.1", Filter: &api.PathFilter{VantagePoint: "copy"}})).GetPaths()
	if stored != paths || through != paths/2 {
		t.Errorf("of %d paths, %d were stored, and %d cross a hop that half should", paths, stored, through)
	}
}

package bgpsync

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/target"
)

func TestALeakedPrefixOrAnUnreadPathGivesNoOrigin(t *testing.T) {
	h, table := newHost(t), &asn.Table{}
	for prefix, origin := range map[string]route.ASN{"10.1.0.0/16": 9, "240.0.0.0/8": 9, "fec0::/10": 9, "198.19.0.0/24": asn.Unread} {
		table.Add(netip.MustParsePrefix(prefix), origin)
	}
	if got, err := Run(t.Context(), h, table, nil); got.GetUnfit() != 3 || got.GetTracked() != 1 {
		t.Fatal(got, err)
	}
	for prefix, origin := range h.cat.Origins().All() {
		if origin != 0 {
			t.Errorf("%v is in AS%d", prefix, origin)
		}
	}
}

func TestPartsTooLongToTrackLeaveTheirPrefixATargetAndItsTraffic(t *testing.T) {
	h := newHost(t)
	for range 2 {
		h.sync("0.0/24=1 0.0/25=1 0.128/25=1 0.1/32=1", &api.SyncDestinationsRequest{Traffic: []*api.Traffic{{Prefix: "198.19.0.200/32", Amount: 9}}}, "0.2[weight:9]")
	}
}

func TestASyncTakesInNoForeignRouteAndNoAlertsTarget(t *testing.T) {
	h, shrunk := newHost(t), &api.SyncDestinationsRequest{AllowShrink: true}
	const tracked = "0.1[customer:acme] 8.1"
	h.sync("0.0/22=7 8.0/24=2", nil, tracked)
	for prefix, table := range map[string]string{"198.19.0.0/22": "0.0/22=6 8.0/24=2", "198.19.0.0/24": "0.0/22=7 0.0/24=6 8.0/24=2"} {
		h.disputed = netip.MustParsePrefix(prefix)
		if h.sync(table, shrunk, tracked); h.cat.Origins().Of(addr("0.1")) != 7 {
			t.Errorf("%s has become the stranger's", prefix)
		}
	}
	guard := catalog.GuardOf(catalog.AlertKey, nil)
	guard.Step = &catalog.Swap{Key: catalog.AlertKey, New: []byte{1}}
	h.cat.Do(&catalog.Entry{Listing: &catalog.Listing{Add: []target.Row{target.BareRow(addr("8.129"))}}, Guard: guard, Wants: true})
	h.sync("0.0/22=7 8.0/24=2", shrunk, tracked+" 8.129")
}

package bgpsync

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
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

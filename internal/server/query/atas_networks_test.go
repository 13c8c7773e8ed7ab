package query

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

func TestAnASHasTheAddressesThatTheTableOfNetworksGivesIt(t *testing.T) {
	table, _ := proto.Marshal(&api.SetNetworksRequest{Networks: []*api.Network{{Asn: 4, Addresses: []string{"192.0.2.26"}}}})
	hop, _ := route.ParseAddr("192.0.2.26")
	for as, want := range map[route.ASN]bool{4: true, 5: false} {
		if within, err := hopsOfAS(as, &asn.Table{}, table); err != nil || within(hop) != want {
			t.Errorf("AS%d: want %v: %v", as, want, err)
		}
	}
}

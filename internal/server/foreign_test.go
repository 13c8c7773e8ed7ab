package server_test

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/osrg/gobgp/v4/pkg/packet/bgp"
	"github.com/osrg/gobgp/v4/pkg/packet/bmp"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/feed"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// sendRoute connects to a server as a router that has one route.
func sendRoute(t *testing.T, address, prefix string, origin uint32) {
	peer := netip.MustParseAddr("192.0.2.2")
	nlri, _ := bgp.NewIPAddrPrefix(netip.MustParsePrefix(prefix))
	path := bgp.NewPathAttributeAsPath([]bgp.AsPathParamInterface{bgp.NewAs4PathParam(bgp.BGP_ASPATH_ATTR_TYPE_SEQ, []uint32{origin})})
	update := bgp.NewBGPUpdateMessage(nil, []bgp.PathAttributeInterface{path}, []bgp.PathNLRI{{NLRI: nlri}})
	data, _ := bmp.NewBMPRouteMonitoring(*bmp.NewBMPPeerHeader(bmp.BMP_PEER_TYPE_GLOBAL, 0, 0, peer, origin, peer, 1), update).Serialize()
	conn, err := net.Dial("tcp", address)
	if err == nil {
		t.Cleanup(func() { conn.Close() })
		_, err = conn.Write(data)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestForeignRoutesAtEveryServerMakeOneAlertThatOutlastsEachOfThem(t *testing.T) {
	t.Parallel()
	c := servertest.Plan(t, 3, server.Config{Shards: 1, Alerts: alert.Config{Wait: new(time.Duration(0)), Hold: new(time.Duration(0))}})
	for i := range 3 {
		c.Configure(i, func(cfg *server.Config) {
			cfg.Feeds.BMP = feed.Inlet{Listen: servertest.FreeAddress(t), Sources: []string{"127.0.0.0/8"}}
		})
		c.Run(i)
	}
	c.AwaitReady()
	if _, err := c.Client.SetOrigins(t.Context(), &api.SetOriginsRequest{Origins: []*api.Origin{{Prefix: "198.19.0.0/16", Asn: 7}}}); err != nil {
		t.Fatal(err)
	}
	add := []*api.Destination{{Address: "198.19.0.0/16", Labels: map[string]string{"customer": "acme"}}}
	if _, err := c.Client.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Add: add}); err != nil {
		t.Fatal(err)
	}
	// announce has a server's router send a further route, and waits until the one alert has them all.
	var targets []string
	announce := func(servers ...int) {
		for _, i := range servers {
			targets = append(targets, fmt.Sprintf("198.19.%d.1", len(targets)+1))
			sendRoute(t, c.Config(i).Feeds.BMP.Listen, fmt.Sprintf("198.19.%d.0/24", len(targets)), 666)
		}
		servertest.Await(t, "an alert with each route", func() bool {
			list, _ := c.Client.ListAlerts(t.Context(), &api.ListAlertsRequest{})
			var got []string
			for _, a := range list.GetAlerts() {
				if len(list.GetAlerts()) > 1 || a.GetClosedAt() != nil {
					t.Fatal("the alerts are", list)
				}
				for _, r := range a.GetForeignRoutes().GetRoutes() {
					got = append(got, r.GetTarget())
				}
			}
			return slices.Equal(slices.Sorted(slices.Values(got)), targets)
		})
	}
	announce(0, 1, 2)
	for i := range 3 {
		c.Stop(i)
		announce((i + 1) % 3)
		c.Run(i)
		c.AwaitReady()
	}
	servertest.Await(t, "a destination for each", func() bool {
		list, _ := c.Client.ListDestinations(t.Context(), &api.ListDestinationsRequest{})
		return len(list.GetDestinations()) == 1+len(targets)
	})
}

func TestAForeignRoutesTargetCountsForNoCustomer(t *testing.T) {
	t.Parallel()
	c := servertest.Plan(t, 1, server.Config{Shards: 1, Alerts: alert.Config{Wait: new(time.Duration(0))}})
	c.Configure(0, func(cfg *server.Config) {
		cfg.Feeds.BMP = feed.Inlet{Listen: servertest.FreeAddress(t), Sources: []string{"127.0.0.0/8"}}
	})
	c.Run(0)
	c.AwaitReady()
	acme := map[string]string{"customer": "acme"}
	_, errVP := c.Client.SetVantagePoints(t.Context(), &api.SetVantagePointsRequest{Names: []string{"ams"}})
	_, errOrigins := c.Client.SetOrigins(t.Context(), &api.SetOriginsRequest{Origins: []*api.Origin{{Prefix: "198.19.0.0/16", Asn: 7}}})
	_, err := c.Client.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Add: []*api.Destination{{Address: "198.19.0.1", Labels: acme}}})
	if err = errors.Join(errVP, errOrigins, err); err != nil {
		t.Fatal(err)
	}
	sendRoute(t, c.Config(0).Feeds.BMP.Listen, "198.19.1.0/24", 666)
	servertest.Await(t, "the target's path", func() bool {
		count, _ := c.Client.CountPaths(t.Context(), &api.ListPathsRequest{})
		return count.GetPaths() == 2
	})
	for _, filter := range []*api.PathFilter{{Labels: acme}, {Asn: 7}, {Prefix: "198.19.0.0/16"}, nil} {
		if res, err := c.Client.ListEvents(t.Context(), &api.ListEventsRequest{Filter: filter, Since: timestamppb.New(time.Now().Add(-time.Hour))}); res.GetWatched().GetPaths() != 1 {
			t.Errorf("%v: %v, %v", filter, res.GetWatched(), err)
		}
	}
}

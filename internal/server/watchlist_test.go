package server_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

var acmeOften = &api.SetWatchlistRequest{Rows: []*api.WatchlistRow{{Destinations: "customer=acme", Interval: durationpb.New(10 * time.Second)}}}

func TestAWatchlistFollowsLabelsAndOutlastsEachServer(t *testing.T) {
	c, ctx := servertest.Start(t, 3, server.Config{}), t.Context()
	c.Probe("ams", "fra")
	if _, err := c.Client.SetWatchlist(ctx, acmeOften); err != nil {
		t.Fatal(err)
	}
	for i := range 3 {
		c.Stop(i)
		acme := &api.Destination{Address: servertest.Dest(i), Labels: map[string]string{"customer": "acme"}}
		if _, err := c.Client.UpdateDestinations(ctx, &api.UpdateDestinationsRequest{Add: []*api.Destination{acme}}); err != nil {
			t.Fatal(err)
		}
		c.Run(i)
		c.AwaitReady()
		servertest.Await(t, "the restarted server finds every listed path traced", func() bool {
			list, _ := c.Dial(c.Addresses[i]).ListWatchlist(ctx, &api.ListWatchlistRequest{})
			return list.GetReservation().GetPaths() == uint64(2*(i+1)) && list.GetReservation().GetOverdue() == 0
		})
	}
}

func TestAProberThatWouldPassOverOtherPacketsIsNotAskedToTraceWithThem(t *testing.T) {
	c := servertest.Start(t, 1, server.Config{})
	c.Probe("ams").Old.Store(true)
	servertest.Await(t, "the prober has called again", func() bool {
		list, err := c.Client.ListVantagePoints(t.Context(), &api.ListVantagePointsRequest{})
		return err == nil && list.GetVantagePoints()[0].GetPackets() == ""
	})
	for cause, packets := range map[string]*api.Packets{"is of an earlier release": {Protocol: "tcp"}, "a port needs the protocol": {Port: 80}} {
		_, err := c.Client.Trace(t.Context(), &api.TraceRequest{VantagePoint: "ams", Destination: servertest.Dest(0), Packets: packets})
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%v: got %v", packets, err)
		}
	}
}

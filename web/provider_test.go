package web_test

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestAProvidersQuestions(t *testing.T) {
	needChromium(t)
	c, ctx := servertest.Start(t, 1, server.Config{}), t.Context()
	network := c.Probe("ams", "fra")
	_, errOrigins := c.Client.SetOrigins(ctx, &api.SetOriginsRequest{Origins: []*api.Origin{
		{Prefix: "198.51.100.0/24", Asn: 64500}, {Prefix: servertest.West, Asn: 64510}, {Prefix: "192.0.0.0/4", Asn: 64530},
	}})
	_, errNetworks := c.Client.SetNetworks(ctx, &api.SetNetworksRequest{Networks: []*api.Network{
		{Asn: 64500, Relation: api.Relation_RELATION_OWN}, {Asn: 64510, Relation: api.Relation_RELATION_PEER, Name: "<b>Northwind"},
	}})
	_, errWatchlist := c.Client.SetWatchlist(ctx, &api.SetWatchlistRequest{Rows: []*api.WatchlistRow{{Destinations: "203.0.113.7", Interval: durationpb.New(time.Minute)}}})
	if err := errors.Join(errOrigins, errNetworks, errWatchlist); err != nil {
		t.Fatal(err)
	}
	b := newBrowser(t, "http://"+c.Addresses[0]+"/#/impact?of=AS64510")
	b.see("200", "No detour is known.")
	b.visit("#/destinations?only=203.0.113.7", "203.0.113.7", "answers")
	b.visit("#/cluster", "<b>Northwind", "203.0.113.7/32", "2 paths on an interval, none overdue")
	b.visit("#/trace?to=203.0.113.251")
	b.await(`document.querySelector("select[name=from]")?.value === "ams"`)
	b.click("main form button", 0)
	b.see(servertest.West, "not stored")
	b.await(`(document.querySelector("input[name=flows]").value = "2") === "2"`)
	b.click("main form button", 0)
	b.see("2 of 2 flows arrived", "by tcp port 443")

	network.WestDown.Store(true)
	b.visit("#/events?where=border", "at our border", "peer AS64510 (<b>Northwind)")
	b.visit("#/report?by=neighbour&range=1h", "at our border with peer AS64510")
	b.await(`[...document.querySelectorAll("main svg rect")].some((bar) => bar.getBBox().height > 100)`)
}

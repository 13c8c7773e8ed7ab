//go:build knownissues

package server_test

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// awaitListed returns the events once one of them is the topology's, and they report at least so many paths in all.
func awaitListed(t *testing.T, c *servertest.Cluster, least uint32) (events []*api.Event, ofTopology *api.Event) {
	t.Helper()
	servertest.Await(t, "the topology's event", func() bool {
		list, _ := c.Client.ListEvents(t.Context(), &api.ListEventsRequest{})
		events = list.GetEvents()
		var paths uint32
		for _, e := range events {
			paths += e.GetTally().GetReported()
		}
		i := slices.IndexFunc(events, (*api.Event).GetFromIgp)
		if i >= 0 {
			ofTopology = events[i]
		}
		return i >= 0 && ofTopology.GetTally().GetShardsBehind() == 0 && paths >= least
	})
	return events, ofTopology
}

func TestAHiddenLinksEventHasThePathsThatWentDarkBeforeTheIGPNoticed(t *testing.T) {
	c, ctx := servertest.Start(t, 1, server.Config{}), t.Context()
	network := c.Probe("ams", "fra")
	must(c.Client.SetTopology(ctx, hiddenCore(false)))
	defer network.Away("fra")() // its routes stay as they were
	network.WestDark.Store(true)
	must(c.Client.Trace(ctx, &api.TraceRequest{VantagePoint: "ams", Destination: servertest.Dest(0)}))
	servertest.Await(t, "a route to be stored as dark", func() bool {
		r, _ := c.Client.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: "ams", Destination: servertest.Dest(0)})
		return len(r.GetRoute().GetHops()) == 2
	})
	defer network.Away("ams")() // it is not traced again before the loss is judged
	network.WestDark.Store(false)
	must(c.Client.SetTopology(ctx, hiddenCore(false, "in-p")))
	if _, e := awaitListed(t, c, 1); e.GetTally().GetReported() != servertest.Dests {
		t.Errorf("the link's event has %d of its %d paths", e.GetTally().GetReported(), servertest.Dests)
	}
}

func TestAHiddenFaultThatShowsOnSomePathsIsOneEvent(t *testing.T) {
	c, ctx := servertest.Start(t, 1, server.Config{}), t.Context()
	network := c.Probe("ams", "fra")
	// All paths cross p. The west shows which link they came by, and the east does not.
	load := func(without ...string) {
		req := hiddenCore(true, without...)
		req.Topology.Links = append(req.Topology.Links, &api.TopologyLink{A: &api.TopologyEnd{Router: "p", Metric: 5}, B: &api.TopologyEnd{Router: "east", Metric: 5}})
		must(c.Client.SetTopology(ctx, req))
	}
	load()
	network.WestDown.Store(true)
	load("in-p")
	if events, _ := awaitListed(t, c, 2*servertest.Dests); len(events) != 1 {
		t.Errorf("the link's failure is %d events", len(events))
	}
}

package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// hiddenCore is a topology for the toy network, without some links. Its paths to the west cross p unseen, or else q.
// Those to the east take either of e1 and e2. With byPorts, the west shows which link they came by.
func hiddenCore(byPorts bool, without ...string) *api.SetTopologyRequest {
	t := &api.Topology{}
	for i, id := range strings.Fields("in west east p q e1 e2") {
		t.Routers = append(t.Routers, &api.TopologyRouter{Id: id, Addresses: []string{fmt.Sprint("198.18.0.", i+1)}})
	}
	t.Routers[0].Addresses, t.Routers[2].Addresses = []string{"198.51.100.1"}, []string{"198.51.100.12"}
	ports := map[string]string{"p-west": servertest.West, "q-west": servertest.Bypass}
	if !byPorts {
		t.Routers[1].Addresses, ports = []string{servertest.West}, nil
	}
	for _, name := range strings.Fields("in-p p-west in-q q-west in-e1 e1-east in-e2 e2-east") {
		if a, b, _ := strings.Cut(name, "-"); !slices.Contains(without, name) {
			metric := map[bool]uint32{false: 10, true: 20}[name == "in-q"]
			t.Links = append(t.Links, &api.TopologyLink{A: &api.TopologyEnd{Router: a, Metric: metric}, B: &api.TopologyEnd{Router: b, Address: ports[name], Metric: metric}})
		}
	}
	return &api.SetTopologyRequest{Topology: t}
}

// awaitEvents waits until the events, oldest first, are as told.
func awaitEvents(t *testing.T, c *servertest.Cluster, want ...string) {
	t.Helper()
	var got []string
	defer func() {
		if t.Failed() {
			t.Logf("they are %q", got)
		}
	}()
	servertest.Await(t, fmt.Sprintf("the events to be %q", want), func() bool {
		list, _ := c.Client.ListEvents(t.Context(), &api.ListEventsRequest{})
		got = nil
		for _, e := range slices.Backward(list.GetEvents()) {
			text, tally := api.Name(e.GetStatus()), e.GetTally()
			for _, end := range e.GetCause().GetEnds() {
				text += " " + end.GetName()
			}
			got = append(got, fmt.Sprintf("%s: %d+%d, igp %t, behind %d", text, tally.GetReported(), tally.GetStates()["superseded"], e.GetFromIgp(), tally.GetShardsBehind()))
		}
		return slices.Equal(got, want)
	})
}

func TestAHiddenLinksEventOutlastsEachServerAndDoubtsNoRoute(t *testing.T) {
	c, ctx := servertest.Start(t, 3, server.Config{}), t.Context()
	c.Probe("ams", "fra")
	must(c.Client.SetTopology(ctx, hiddenCore(false)))
	for hop, want := range map[string]string{"p": "200 200 0", "q": "0 0 0", "e1": "200 0 200", "west": "200 0 0"} {
		res := must(c.Client.GetImpact(ctx, &api.GetImpactRequest{Hop: hop}))
		listed := must(c.Client.ListPaths(ctx, &api.ListPathsRequest{Through: hop})).GetPaths()
		if got := fmt.Sprint(res.GetPaths(), res.GetHidden(), res.GetHiddenPerhaps()); got != want || res.GetCannotTell() || len(listed) != int(res.GetPaths()) {
			t.Errorf("%s carries %s and lists %d, want %s", hop, got, len(listed), want)
		}
	}
	must(c.Client.SetTopology(ctx, hiddenCore(false, "in-p")))
	const link = "in p: 200+0, igp true, behind 0"
	for i := range 3 {
		c.Stop(i) // the first before the event has opened
		awaitEvents(t, c, "open "+link)
		c.Run(i)
		c.AwaitReady()
	}
	servertest.Await(t, "a moved path's route to be current", func() bool {
		r, _ := c.Client.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: "ams", Destination: servertest.Dest(0)})
		return r.GetCurrent() && slices.Equal(r.GetEventIds(), []uint64{1}) && len(r.GetHiddenHops()) == 1 && r.GetHiddenHops()[0].GetRouter() == "q"
	})
	must(c.Client.SetTopology(ctx, hiddenCore(false, "e1-east")))
	awaitEvents(t, c, "undone "+link, "open e1 east: 0+200, igp true, behind 0")
	paths := must(c.Client.ListPaths(ctx, &api.ListPathsRequest{EventId: 1, Routes: true})).GetPaths()
	if p := paths[0]; len(paths) != 200 || p.GetOldRoute().GetPredicted() || !p.GetNewRoute().GetPredicted() || p.GetNewRoute().GetHops()[2] != servertest.West {
		t.Errorf("the closed event has %d paths, such as %v", len(paths), p)
	}
	for id := range uint64(2) {
		must(c.Client.GetReport(ctx, &api.DescribeEventRequest{Id: id + 1}))
	}
	must(c.Client.SetTopology(ctx, &api.SetTopologyRequest{}))
	awaitEvents(t, c, "undone  : 200+0, igp true, behind 0", "settled  : 0+200, igp true, behind 0") // the names have gone with it
	if text := show.Course(must(c.Client.GetEvent(ctx, &api.GetEventRequest{Id: 2})).GetEvent()); !strings.Contains(text, "the fault may last") {
		t.Errorf("the event that was cut short reads %q", text)
	}
}

func TestALossThatProbesSeeIsOneEventAtTheHiddenLink(t *testing.T) {
	c := servertest.Start(t, 1, server.Config{})
	network := c.Probe("ams", "fra")
	must(c.Client.SetTopology(t.Context(), hiddenCore(true)))
	network.WestDown.Store(true)
	must(c.Client.SetTopology(t.Context(), hiddenCore(true, "in-p")))
	awaitEvents(t, c, "open in p: 200+0, igp false, behind 0")
}

func TestAHiddenLinksRepairIsNoAllClearWhileAnotherKeepsItsPathsAway(t *testing.T) {
	c, ctx := servertest.Start(t, 1, server.Config{}), t.Context()
	c.Probe("ams", "fra")
	must(c.Client.SetTopology(ctx, hiddenCore(false)))
	must(c.Client.SetTopology(ctx, hiddenCore(false, "in-p")))
	const paths = ": 200+0, igp true, behind 0"
	awaitEvents(t, c, "open in p"+paths)
	must(c.Client.SetTopology(ctx, hiddenCore(false, "in-p", "p-west")))
	must(c.Client.SetTopology(ctx, hiddenCore(false, "p-west")))
	notBack := func() int {
		return len(must(c.Client.ListUnreturned(ctx, &api.ListUnreturnedRequest{EventId: 1})).GetPaths())
	}
	if awaitEvents(t, c, "undone in p"+paths, "open p west"+paths); notBack() != 200 {
		t.Errorf("%d paths are not back while the second link is down", notBack())
	}
	must(c.Client.SetTopology(ctx, hiddenCore(false)))
	if awaitEvents(t, c, "undone in p"+paths, "undone p west"+paths); notBack() != 0 {
		t.Errorf("%d paths are not back once both are mended", notBack())
	}
}

func TestAHiddenLinksEventIsNotBlamedForAnOutageThatTracesShow(t *testing.T) {
	c, ctx := servertest.Start(t, 1, server.Config{}), t.Context()
	network := c.Probe("ams", "fra")
	must(c.Client.SetTopology(ctx, hiddenCore(false)))
	must(c.Client.SetTopology(ctx, hiddenCore(false, "in-p")))
	awaitEvents(t, c, "open in p: 200+0, igp true, behind 0")
	network.WestDark.Store(true)
	for _, vp := range []string{"ams", "fra"} {
		for i := 0; i < 20; i += 2 {
			must(c.Client.Trace(ctx, &api.TraceRequest{VantagePoint: vp, Destination: servertest.Dest(i)}))
		}
	}
	servertest.Await(t, "the outage to be stored", func() bool {
		page, _ := c.Client.ListPaths(ctx, &api.ListPathsRequest{Unreachable: true})
		return len(page.GetPaths()) >= 20
	})
	if all := must(c.Client.DescribeEvent(ctx, &api.DescribeEventRequest{Id: 1})).GetAll(); all.GetUnreachable() != 0 {
		t.Errorf("the link's event has %v", all)
	}
}

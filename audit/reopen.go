package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
)

// reweighed holds the states among which a new leader moves paths, even without a probe.
var reweighed = []api.PathState{
	api.PathState_PATH_STATE_INFERRED_UNCHANGED, api.PathState_PATH_STATE_BUDGET, api.PathState_PATH_STATE_NO_ANSWER,
	api.PathState_PATH_STATE_SUPERSEDED, api.PathState_PATH_STATE_VANTAGE_POINT_OFFLINE,
}

// contents is all that one server says that the cluster holds, as text under a name for each item.
type contents map[string]string

func (c contents) put(item proto.Message, name ...any) {
	c[strings.TrimSpace(fmt.Sprintln(name...))] += prototext.MarshalOptions{}.Format(item) + ";"
}

// contents leaves out what changes with time alone. It reads paths from streams or from pages.
// With blur, it does not tell apart the reasons for which an open event defers a path that it does not report.
func (e endpoint) contents(ctx context.Context, streamed, blur bool) contents {
	all := contents{}
	check := func(c call) {
		if c.Err != "" {
			e.rec.trouble("%v: %s", c, c.Err)
		}
	}
	paths := func(event uint64, blur bool) {
		req := &api.ListPathsRequest{EventId: event, Details: true, PageSize: 60}
		take := func(_ call, page *api.ListPathsResponse) {
			for _, p := range page.GetPaths() {
				if p.Current, p.Staleness = nil, 0; blur && slices.Contains(reweighed, p.GetState()) {
					p.State = api.PathState_PATH_STATE_BUDGET
				}
				all.put(p, "path", pathOf(p), "in event", event)
			}
		}
		if streamed {
			e.stream(ctx, req, math.MaxInt, take) // what is cut short shows as missing
			return
		}
		for more := true; more; more = req.GetPageToken() != "" {
			page, c := ask(e, e.ListPaths, req)
			check(c)
			take(c, page)
			req.PageToken = page.GetNextPageToken()
		}
	}
	paths(0, false)
	events, c := ask(e, e.ListEvents, &api.ListEventsRequest{PageSize: 1000})
	check(c)
	for _, event := range events.GetEvents() {
		blur := blur && event.GetStatus() == api.EventStatus_EVENT_STATUS_OPEN
		if tally := event.GetTally(); blur {
			tally.Missing, tally.Completeness = 0, 0
			for _, state := range reweighed {
				delete(tally.GetStates(), strings.ToLower(strings.TrimPrefix(state.String(), "PATH_STATE_")))
			}
		}
		all.put(event, "event", event.GetId())
		paths(event.GetId(), blur)
	}
	for req, more := (&api.ListChangesRequest{FirstRoutes: true}), true; more; more = req.GetPageToken() != "" {
		page, c := ask(e, e.ListChanges, req)
		check(c)
		for _, change := range page.GetChanges() {
			all.put(change, "row", change.GetVantagePoint(), change.GetDestination(), momentOf(change.GetRoute().GetMeasuredAt()).Milliseconds())
		}
		req.PageToken = page.GetNextPageToken()
	}
	exclusions, c := ask(e, e.ListExclusions, &api.ListExclusionsRequest{})
	check(c)
	all["exclusions"] = fmt.Sprint(exclusions.GetPrefixes())
	return all
}

// compareContents sets what each server streams beside what was read in pages before, and again after.
// An item that differs between those two has changed meanwhile, and is left out unless the servers were restarted.
func (g *rig) compareContents(ctx context.Context, before contents, restarted bool) {
	servers, copies := g.endpoints()[1:], map[string]contents{}
	for _, e := range servers {
		copies[e.name] = e.contents(ctx, true, restarted)
	}
	after := before
	if !restarted {
		after = servers[0].contents(ctx, false, false)
	}
	for name, got := range copies {
		c, names := comparison{Server: name, Restarted: restarted}, maps.Clone(before)
		maps.Copy(names, got)
		for _, item := range slices.Sorted(maps.Keys(names)) {
			if before[item] != after[item] {
				continue
			}
			if c.Items++; got[item] != before[item] {
				c.Differences = append(c.Differences, fmt.Sprintf("%s is {%s}, and was {%s}", item, got[item], before[item]))
			}
		}
		g.rec.Comparisons = append(g.rec.Comparisons, c)
	}
}

// reopen kills every server of the paused cluster, and starts the program under test on their disks.
func (g *rig) reopen(ctx context.Context) {
	log.Print("comparing the servers, before and after a restart")
	first := g.endpoints()[1]
	g.compareContents(ctx, first.contents(ctx, false, false), false)
	before := first.contents(ctx, false, true)
	each(g.cluster, (*process).kill, g.upgrade, (*process).start)
	if !g.awaitReady(ctx) {
		g.rec.trouble("no recovery after the last restart")
	}
	g.compareContents(ctx, before, true)
}

func (g *rig) upgrade(p *process) { p.binary.Store(&g.binary) }

// upgradeInTurn leaves the versions mixed for a while. Each prober is upgraded when it next starts.
func (g *rig) upgradeInTurn(ctx context.Context) {
	each(append([]*process{g.spare}, g.probers...), g.upgrade)
	for _, p := range g.cluster {
		log.Printf("upgrading %s", p.name)
		p.end(syscall.SIGTERM)
		g.upgrade(p)
		p.start()
		if !g.awaitReady(ctx) {
			g.rec.trouble("no recovery after upgrading %s", p.name)
		}
		sleep(ctx, 15*time.Second)
	}
}

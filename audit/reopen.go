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

const (
	listedOnly = "listed"
	roundsOf   = "rounds of event"
)

// contents is all that one server says that the cluster holds, as text under a name for each item.
type contents map[string]string

func (c contents) put(item proto.Message, name ...any) {
	c[strings.TrimSpace(fmt.Sprintln(name...))] += prototext.MarshalOptions{}.Format(item) + ";"
}

// putEvent makes the rounds an item of their own, since 0.1.0 has no such field.
func (c contents) putEvent(event *api.Event) {
	event = proto.CloneOf(event)
	for _, round := range event.GetRounds() {
		c.put(round, roundsOf, event.GetId())
	}
	event.Rounds = nil
	c.put(event, "event", event.GetId())
}

// contents leaves out what changes with time alone. It reads paths from streams or from pages.
// With blur, it tells only which paths an open event has and what probes have shown of them, since a new leader infers anew and may add some.
func (e endpoint) contents(ctx context.Context, streamed, blur bool) contents {
	all := contents{}
	check := func(c call) {
		if c.Err != "" {
			e.rec.trouble("%v: %s", c, c.Err)
		}
	}
	paths := func(event uint64, round uint32, blur bool) {
		req := &api.ListPathsRequest{EventId: event, Round: round, Details: true, PageSize: 60}
		take := func(_ call, page *api.ListPathsResponse) {
			for _, p := range page.GetPaths() {
				if p.Current, p.Staleness, p.PresumedBack = nil, 0, nil; blur {
					all[fmt.Sprint("path ", pathOf(p), " in event ", event)] += listedOnly
					if s := p.GetState(); s == api.PathState_PATH_STATE_CHANGED || s == api.PathState_PATH_STATE_UNCHANGED {
						all[fmt.Sprint(s, " path ", pathOf(p), " in event ", event)] += listedOnly
					}
				} else {
					all.put(p, "path", pathOf(p), "in event", event)
				}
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
	paths(0, 0, false)
	events, c := ask(e, e.ListEvents, &api.ListEventsRequest{PageSize: 1000})
	check(c)
	for _, event := range events.GetEvents() {
		blur := blur && event.GetStatus() == api.EventStatus_EVENT_STATUS_OPEN
		if blur {
			event.Tally, event.Suspects, event.Cause = nil, nil, nil
		}
		all.putEvent(event)
		paths(event.GetId(), event.GetRound(), blur) // a later round may have been merged, and the id alone then leads elsewhere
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

// compare sets the items of want beside what a server streamed.
func (g *rig) compare(server string, want, got contents, restarted bool) {
	c := comparison{Server: server, Restarted: restarted, Items: len(want)}
	for _, item := range slices.Sorted(maps.Keys(want)) {
		if got[item] != want[item] {
			c.Differences = append(c.Differences, fmt.Sprintf("%s is {%s}, and was {%s}", item, got[item], want[item]))
		}
	}
	g.rec.Comparisons = append(g.rec.Comparisons, c)
}

// compareServers sets each server's streams beside pages read before and after. What differs between those two is left out.
func (g *rig) compareServers(ctx context.Context) {
	servers, copies := g.endpoints()[1:], map[string]contents{}
	before := servers[0].contents(ctx, false, false)
	for _, e := range servers {
		copies[e.name] = e.contents(ctx, true, false)
	}
	after := servers[0].contents(ctx, false, false)
	for name, got := range copies {
		want := before.padded(got)
		maps.DeleteFunc(want, func(item, text string) bool { return after[item] != text })
		g.compare(name, want, got, false)
	}
}

// padded returns a copy with an empty text for each item that only the other has.
func (c contents) padded(other contents) contents {
	all := maps.Clone(c)
	for item := range other {
		all[item] = c[item]
	}
	return all
}

// owed returns the items that must be the same after a restart. An open event may gain paths.
// An upgrade may add the rounds of events, but only from a version that sent none at all.
func (c contents) owed(got contents, upgraded bool) contents {
	isRounds := func(item string) bool { return strings.HasPrefix(item, roundsOf) }
	roundsAreNew := upgraded && !slices.ContainsFunc(slices.Collect(maps.Keys(c)), isRounds)
	want := c.padded(got)
	maps.DeleteFunc(want, func(item, text string) bool {
		return text == "" && got[item] == listedOnly || roundsAreNew && isRounds(item)
	})
	return want
}

// reopen kills every server of the paused cluster, and starts the program under test on their disks.
func (g *rig) reopen(ctx context.Context) {
	log.Print("comparing the servers, before and after a restart")
	g.compareServers(ctx)
	before := g.endpoints()[1].contents(ctx, false, true)
	each(g.cluster, (*process).kill, g.upgrade, (*process).start)
	if !g.awaitReady(ctx) {
		g.rec.trouble("no recovery after the last restart")
	}
	sleep(ctx, brief) // new leaders weigh the open events again
	for _, e := range g.endpoints()[1:] {
		got := e.contents(ctx, true, true)
		g.compare(e.name, before.owed(got, g.old != "" && !g.rolling), got, true)
		e.readEveryRound()
	}
	g.compareServers(ctx)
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

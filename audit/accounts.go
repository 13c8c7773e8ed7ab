package main

import (
	"context"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
)

// readEvents reads the newest events, with their paths if list is set, and one that was seen earlier.
func (e endpoint) readEvents(list bool) {
	res, _ := ask(e, e.ListEvents, &api.ListEventsRequest{PageSize: 6})
	for _, event := range res.GetEvents() {
		e.readEvent(event.GetId(), list, false)
	}
	e.rec.mu.Lock()
	seen := e.rec.Events
	e.rec.mu.Unlock()
	if len(seen) > 0 {
		e.readEvent(pick(seen).Asked, list, false)
	}
}

func (e endpoint) readEvent(id uint64, list, final bool) {
	res, c := ask(e, e.GetEvent, &api.GetEventRequest{Id: id})
	if c.Err != "" && !notFound(c) {
		return
	}
	event, tally := res.GetEvent(), res.GetEvent().GetTally()
	read := eventRead{
		Call: c, Asked: id, ID: event.GetId(), Round: event.GetRound(), Gone: notFound(c), Final: final,
		Open: event.GetStatus() == api.EventStatus_EVENT_STATUS_OPEN, Began: momentOf(event.GetBeganAt()), Leads: res.GetLeads(),
		Closed: momentOf(event.GetClosedAt()), Undone: event.GetStatus() == api.EventStatus_EVENT_STATUS_UNDONE,
		Total: tally.GetTotal(), Reported: tally.GetReported(), States: tally.GetStates(), PendingSince: momentOf(tally.GetPendingSince()),
	}
	if list {
		members, ok := e.list(&api.ListPathsRequest{EventId: read.ID})
		after, _ := ask(e, e.GetEvent, &api.GetEventRequest{Id: id})
		if ok && after.GetEvent().GetId() == read.ID && after.GetEvent().GetRound() == read.Round {
			read.Listed, read.ListedBy, read.Members = true, now(), members
		}
	}
	add(e.rec, &e.rec.Events, read)
}

// list reads every page, in pages small enough that there are several.
func (e endpoint) list(req *api.ListPathsRequest) (members []member, ok bool) {
	for req.PageSize = 400; ; {
		page, c := ask(e, e.ListPaths, req)
		for _, p := range page.GetPaths() {
			members = append(members, member{path{p.GetVantagePoint(), p.GetDestination()}, p.GetState()})
		}
		if req.PageToken = page.GetNextPageToken(); req.GetPageToken() == "" {
			return members, c.Err == ""
		}
	}
}

// finish pauses all probing, and reads what the cluster has come to hold.
func (g *rig) finish(ctx context.Context, stopFollowing func() (*client.Members, map[uint64]*api.Event)) {
	log.Print("reading the final state")
	all := g.endpoints()
	e := all[0]
	events, _ := ask(e, e.ListEvents, &api.ListEventsRequest{PageSize: 1000})
	for _, event := range events.GetEvents() {
		e.readEvent(event.GetId(), true, true)
	}
	if _, c := ask(e, e.SetPaused, &api.SetPausedRequest{Paused: true}); c.Err != "" {
		g.rec.trouble("%v: %s", c, c.Err)
	}
	g.rec.Paused = now()
	sleep(ctx, 12*time.Second)
	g.readAllHistory(ctx)
	var wg sync.WaitGroup
	for _, server := range all[1:] {
		wg.Go(server.readExclusions)
		wg.Go(server.readEveryRound)
		for _, vp := range g.vantagePoints() {
			wg.Go(func() {
				for p := range g.rec.History {
					if p.VP == vp {
						server.readRoute(p, true)
					}
				}
			})
		}
		for n := range importVPs * importDsts {
			server.readHistory(importPath(n))
		}
	}
	wg.Wait()
	g.readZones(all[1:])
	members, watched := stopFollowing()
	g.compareCopy(e, members)
	g.compareWatch(e, watched)
}

func (g *rig) vantagePoints() (names []string) {
	for p := range g.rec.History {
		names = append(names, p.VP)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (g *rig) readAllHistory(ctx context.Context) {
	g.rec.History = map[path][]row{}
	for page, err := range g.client.Changes(ctx, &api.ListChangesRequest{FirstRoutes: true}) {
		if err != nil {
			g.rec.trouble("reading the history: %v", err)
		}
		for _, change := range page.GetChanges() {
			p, r := path{change.GetVantagePoint(), change.GetDestination()}, rowOf(change.GetRoute())
			r.Fate, r.Event = change.GetFate(), change.GetEventId()
			for _, zone := range change.GetZones() {
				r.Left = append(r.Left, zone.GetOldHops()...)
			}
			g.rec.History[p] = append(g.rec.History[p], r)
		}
	}
}

// readZones reads the accounts of a sample of the changes, leaving out those that the pause cut short.
func (g *rig) readZones(servers []endpoint) {
	var zones []zoneRead
	for p, rows := range g.rec.History {
		for _, r := range rows {
			if !p.imported() && len(r.Left) > 0 && r.At < g.rec.Paused-deadline {
				zones = append(zones, zoneRead{Path: p, Change: r})
			}
		}
	}
	for _, i := range rand.Perm(len(zones))[:min(len(zones), 200)] {
		z := zones[i]
		key := &api.ChangeKey{VantagePoint: z.Path.VP, Destination: z.Path.Dest, At: stamp(z.Change.At)}
		members, ok := pick(servers).list(&api.ListPathsRequest{ZonesOf: key})
		if !ok {
			g.rec.trouble("no account of the change of %v at %s", z.Path, clock(z.Change.At))
			continue
		}
		g.rec.Zones = append(g.rec.Zones, zoneRead{z.Path, z.Change, members})
	}
}

func (g *rig) compareCopy(e endpoint, members *client.Members) {
	open, _ := ask(e, e.ListEvents, &api.ListEventsRequest{Statuses: []api.EventStatus{api.EventStatus_EVENT_STATUS_OPEN}})
	for _, event := range open.GetEvents() {
		c := memberCopy{Event: event.GetId()}
		for state := range api.PathState_name {
			for vp, dest := range members.Paths(c.Event, api.PathState(state)) {
				c.Followed = append(c.Followed, member{path{vp, dest}, api.PathState(state)})
			}
		}
		c.Listed, _ = e.list(&api.ListPathsRequest{EventId: c.Event})
		g.rec.Copies = append(g.rec.Copies, c)
	}
}

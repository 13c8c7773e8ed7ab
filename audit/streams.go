package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
)

func (g *rig) noteStreamed(method string, message dated) moment {
	at := now()
	add(g.rec, &g.rec.Streamed, call{Server: "client", Method: method, Start: at, End: at, AsOf: momentOf(message.GetAsOf())})
	return at
}

// streamMoves reads the routes of one vantage point's paths in the newest events.
func (g *rig) streamMoves(ctx context.Context) {
	e := g.endpoints()[0]
	res, _ := ask(e, e.ListEvents, &api.ListEventsRequest{PageSize: 6})
	for _, event := range res.GetEvents() {
		filter := &api.PathFilter{VantagePoint: pick(g.network.VPs).Name}
		for page, err := range g.client.Paths(ctx, &api.ListPathsRequest{EventId: event.GetId(), Filter: filter, Routes: true, PageSize: 50}) {
			if err != nil {
				break
			}
			at := g.noteStreamed("StreamPaths", page)
			for _, p := range page.GetPaths() {
				add(g.rec, &g.rec.Moves, moveRead{at, momentOf(event.GetBeganAt()), event.GetId(), path{p.GetVantagePoint(), p.GetDestination()},
					p.GetState(), rowOf(p.GetOldRoute()), rowOf(p.GetNewRoute())})
			}
		}
	}
}

// explainInferred asks about a few paths that an open event has just inferred to have moved.
func (e endpoint) explainInferred() {
	const inferred = api.PathState_PATH_STATE_INFERRED_CHANGED
	open, _ := ask(e, e.ListEvents, &api.ListEventsRequest{Statuses: []api.EventStatus{api.EventStatus_EVENT_STATUS_OPEN}})
	for _, event := range open.GetEvents() {
		if event.GetTally().GetStates()["inferred_changed"] == 0 {
			continue
		}
		page, _ := ask(e, e.ListPaths, &api.ListPathsRequest{EventId: event.GetId(), States: []api.PathState{inferred}})
		for range min(len(page.GetPaths()), 4) {
			p := pick(page.GetPaths())
			res, c := ask(e, e.ExplainPath, &api.ExplainPathRequest{VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination()})
			route := res.GetRoute()
			read := routeRead{Call: c, Path: path{p.GetVantagePoint(), p.GetDestination()}, Route: rowOf(route.GetRoute()), Current: route.GetCurrent()}
			for _, s := range res.GetStandings() {
				if s.GetState() == inferred && slices.Contains(route.GetEventIds(), s.GetEventId()) {
					x := inferredRead{Read: read, Began: c.End}
					if i := slices.IndexFunc(open.GetEvents(), func(o *api.Event) bool { return o.GetId() == s.GetEventId() }); i >= 0 {
						x.Began = momentOf(open.GetEvents()[i].GetBeganAt())
					}
					add(e.rec, &e.rec.Inferred, x)
				}
			}
		}
	}
}

// traceAStay traces a path that an open event infers to have stayed, since only a full trace makes one unchanged.
func (e endpoint) traceAStay() {
	open, _ := ask(e, e.ListEvents, &api.ListEventsRequest{Statuses: []api.EventStatus{api.EventStatus_EVENT_STATUS_OPEN}})
	events := slices.DeleteFunc(open.GetEvents(), func(x *api.Event) bool { return x.GetTally().GetStates()["inferred_unchanged"] == 0 })
	if len(events) == 0 {
		return
	}
	stayed := []api.PathState{api.PathState_PATH_STATE_INFERRED_UNCHANGED}
	if page, _ := ask(e, e.ListPaths, &api.ListPathsRequest{EventId: pick(events).GetId(), States: stayed}); len(page.GetPaths()) > 0 {
		e.trace(pathOf(pick(page.GetPaths())))
	}
}

// watch keeps the last word on each event until ctx ends, resuming from its cursor through every fault.
func (g *rig) watch(ctx context.Context) <-chan map[uint64]*api.Event {
	done := make(chan map[uint64]*api.Event, 1)
	go func() {
		events, cursor := map[uint64]*api.Event{}, ""
		for ; ctx.Err() == nil; sleep(ctx, time.Second) {
			for res, err := range g.client.Watch(ctx, &api.WatchEventsRequest{Cursor: cursor}) {
				if err != nil {
					break
				}
				g.noteStreamed("WatchEvents", res)
				for _, event := range res.GetEvents() {
					events[event.GetId()] = event
				}
				cursor = res.GetCursor()
			}
		}
		done <- events
	}()
	return done
}

// compareWatch leaves out the events that had closed before the watch began.
func (g *rig) compareWatch(e endpoint, watched map[uint64]*api.Event) {
	text := func(e *api.Event) string {
		return fmt.Sprintf("event %d, %v in round %d, %v", e.GetId(), e.GetStatus(), e.GetRound(), e.GetTally().GetStates())
	}
	listed, _ := ask(e, e.ListEvents, &api.ListEventsRequest{PageSize: 1000})
	for _, event := range listed.GetEvents() {
		if end := momentOf(event.GetClosedAt()); end == 0 || end > g.rec.Calls[0].Start+unsure {
			g.rec.Watched = append(g.rec.Watched, watchCopy{text(watched[event.GetId()]), text(event)})
		}
	}
}

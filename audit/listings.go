package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
)

// A pager reads a whole list, and reports whether it came to the end. Each page comes with the call that fetched it.
type pager func(context.Context, *api.ListPathsRequest, func(call, *api.ListPathsResponse)) bool

// mostBreaks is how often a list may break off before it is given up.
const mostBreaks = 12

// byClient leaves resuming to the Go client.
func (g *rig) byClient(ctx context.Context, req *api.ListPathsRequest, take func(call, *api.ListPathsResponse)) bool {
	start := now()
	for page, err := range g.client.Paths(ctx, req) {
		if err != nil {
			return false
		}
		at := g.noteStreamed("StreamPaths", page)
		take(call{Server: "client", Method: "StreamPaths", Start: start, End: at, AsOf: momentOf(page.GetAsOf())}, page)
	}
	return true
}

// byPages takes each token to a server drawn at random.
func (g *rig) byPages(ctx context.Context, req *api.ListPathsRequest, take func(call, *api.ListPathsResponse)) bool {
	for breaks := 0; breaks < mostBreaks && ctx.Err() == nil; {
		e := pick(g.endpoints()[1:])
		page, c := ask(e, e.ListPaths, req)
		if c.Err != "" {
			breaks++
			continue
		}
		take(c, page)
		if req.PageToken = page.GetNextPageToken(); req.GetPageToken() == "" {
			return true
		}
	}
	return false
}

// byStreams drops a stream now and then, and goes on at a server drawn at random.
func (g *rig) byStreams(ctx context.Context, req *api.ListPathsRequest, take func(call, *api.ListPathsResponse)) bool {
	for range mostBreaks {
		if pick(g.endpoints()[1:]).stream(ctx, req, 1+rand.IntN(200), take) {
			return true
		}
	}
	return false
}

// stream reads at most so many pages, and moves req past them. A stream that ends without an error must be whole.
func (e endpoint) stream(ctx context.Context, req *api.ListPathsRequest, pages int, take func(call, *api.ListPathsResponse)) (ended bool) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	c := call{Server: e.name, Method: "StreamPaths", Start: now()}
	stream, err := e.StreamPaths(ctx, proto.CloneOf(req))
	if err != nil {
		return false
	}
	defer stream.Close()
	for range pages {
		if !stream.Receive() {
			if c.End = now(); stream.Err() == nil {
				e.rec.trouble("%v ended with no error and no last page", c)
			}
			return false
		}
		page := stream.Msg()
		c.End, c.AsOf = now(), momentOf(page.GetAsOf())
		add(e.rec, &e.rec.Calls, c)
		take(c, page)
		if req.PageToken = page.GetNextPageToken(); req.GetPageToken() == "" {
			return true
		}
	}
	return false
}

// listBetween reads the paths of an event, or all paths, with their routes and in small pages, between two plain listings.
func (g *rig) listBetween(ctx context.Context, event *api.Event) {
	e, id := g.endpoints()[0], event.GetId()
	way := rand.IntN(3)
	req := &api.ListPathsRequest{EventId: id, Routes: true, Details: id == 0 || rand.IntN(2) == 0, PageSize: pick([]uint32{7, 33, 100, 1000})}
	l := listing{Event: id, Way: fmt.Sprint([]string{"the client", "pages", "streams"}[way], " of ", req.GetPageSize())}
	before, ok := e.list(&api.ListPathsRequest{EventId: id})
	var paths []path
	l.Start = now()
	if !ok || ![]pager{g.byClient, g.byPages, g.byStreams}[way](ctx, req, func(c call, page *api.ListPathsResponse) {
		for _, p := range page.GetPaths() {
			paths = append(paths, pathOf(p))
			if rand.IntN(16) == 0 {
				g.noteListed(c, event, p)
			}
		}
	}) {
		return
	}
	l.End = now()
	after, ok := e.list(&api.ListPathsRequest{EventId: id})
	if id != 0 {
		res, _ := ask(e, e.GetEvent, &api.GetEventRequest{Id: id})
		ok = ok && res.GetEvent().GetId() == id && res.GetEvent().GetRound() == event.GetRound()
	}
	if ok {
		l.Lacking, l.Extra = without(pathsOf(before), paths), without(paths, pathsOf(after))
		l.Count, l.Distinct = len(paths), len(setOf(paths))
		add(g.rec, &g.rec.Listings, l)
	}
}

// listAnEvent prefers the larger of two events, since most are small.
func (g *rig) listAnEvent(ctx context.Context) {
	e := g.endpoints()[0]
	res, _ := ask(e, e.ListEvents, &api.ListEventsRequest{PageSize: 6})
	if len(res.GetEvents()) == 0 {
		return
	}
	a, b := pick(res.GetEvents()), pick(res.GetEvents())
	if b.GetTally().GetTotal() > a.GetTally().GetTotal() {
		a = b
	}
	g.listBetween(ctx, a)
}

// noteListed hands a listed path to the checks on routes.
func (g *rig) noteListed(c call, event *api.Event, p *api.Path) {
	if event != nil {
		add(g.rec, &g.rec.Moves, moveRead{c.End, momentOf(event.GetBeganAt()), event.GetId(), pathOf(p), p.GetState(), rowOf(p.GetOldRoute()), rowOf(p.GetNewRoute())})
	} else {
		add(g.rec, &g.rec.Routes, routeRead{Call: c, Path: pathOf(p), Route: rowOf(p.GetRoute()), Checked: momentOf(p.GetCheckedAt()), Current: p.GetCurrent()})
	}
}

func pathOf(p *api.Path) path { return path{p.GetVantagePoint(), p.GetDestination()} }

func pathsOf(members []member) (paths []path) {
	for _, m := range members {
		paths = append(paths, m.Path)
	}
	return paths
}

func setOf(paths []path) map[path]bool {
	set := map[path]bool{}
	for _, p := range paths {
		set[p] = true
	}
	return set
}

func without(paths, others []path) (rest []path) {
	set := setOf(others)
	for _, p := range paths {
		if !set[p] {
			rest = append(rest, p)
		}
	}
	return rest
}

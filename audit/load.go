package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
)

// Imports go to vantage points that have no prober, so that all their routes are known to the checks.
const (
	importPrefix          = "imported"
	importVPs, importDsts = 16, 4
)

func (p path) imported() bool { return strings.HasPrefix(p.VP, importPrefix) }

func importPath(n int) path {
	return path{fmt.Sprint(importPrefix, n%importVPs), fmt.Sprint("241.0.0.", 1+n/importVPs)}
}

func anyImportPath() path { return importPath(rand.IntN(importVPs * importDsts)) }

func (g *rig) anyProbedPath() path {
	return path{pick(g.network.VPs).Name, pick(g.network.Destinations)}
}

func pick[T any](list []T) T { return list[rand.IntN(len(list))] }

// An endpoint is one server, with no failover, or the Go client.
type endpoint struct {
	api.ChangewatchClient
	name string
	rec  *record
}

func (g *rig) endpoints() []endpoint {
	all := []endpoint{{g.client, "client", g.rec}}
	for _, p := range g.cluster {
		all = append(all, endpoint{g.direct[p.name], p.name, g.rec})
	}
	return all
}

type dated interface{ GetAsOf() *timestamppb.Timestamp }

// ask makes one call and records it.
func ask[Req any, Res dated](e endpoint, method func(context.Context, *Req) (Res, error), req *Req) (Res, call) {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	c := call{Server: e.name, Method: strings.TrimSuffix(strings.TrimPrefix(fmt.Sprintf("%T", req), "*api."), "Request"), Start: now()}
	res, err := method(ctx, req)
	c.End, c.AsOf = now(), momentOf(res.GetAsOf())
	if err != nil {
		c.Err = err.Error()
	}
	add(e.rec, &e.rec.Calls, c)
	return res, c
}

// startLoad calls at fixed rates, however slow the answers are.
func (g *rig) startLoad(ctx context.Context, wg *sync.WaitGroup) {
	every := func(period time.Duration, do func()) {
		wg.Go(func() {
			for sleep(ctx, period); ctx.Err() == nil; sleep(ctx, period) {
				wg.Go(do)
			}
		})
	}
	all := g.endpoints()
	var imports, excludes atomic.Int64
	every(5*time.Millisecond, func() { pick(all).readRoute(g.anyProbedPath(), false) })
	every(15*time.Millisecond, func() { pick(all).readRoute(anyImportPath(), false) })
	every(50*time.Millisecond, func() { pick(all).readHistory(g.anyProbedPath()) })
	every(50*time.Millisecond, func() { pick(all).readHistory(anyImportPath()) })
	every(30*time.Millisecond, func() { pick(all).importOne(imports.Add(1)) })
	every(200*time.Millisecond, func() { pick(all).readExclusions() })
	every(500*time.Millisecond, func() { pick(all).readEvents(false) })
	every(3*time.Second, func() { all[0].readEvents(true) })
	every(500*time.Millisecond, func() { pick(all).traceAStay() })
	every(time.Second, func() { pick(all).readAnyRound() })
	every(2*time.Second, func() { g.streamMoves(ctx) })
	every(400*time.Millisecond, func() { g.listAnEvent(ctx) })
	every(3*time.Second, func() { g.listBetween(ctx, nil) })
	every(200*time.Millisecond, func() { pick(all).explainInferred() })
	every(time.Second, func() { pick(all).trace(g.anyProbedPath()) })
	every(time.Second, func() {
		n := excludes.Add(1)
		addr := fmt.Sprintf("198.18.%d.%d", n>>8, n&255)
		if n%50 == 0 {
			addr = pick(g.network.Destinations)
		}
		e := pick(all)
		_, c := ask(e, e.UpdateExclusions, &api.UpdateExclusionsRequest{Add: []string{addr}})
		add(e.rec, &e.rec.Excludes, excludeWrite{c, addr})
	})
}

func (e endpoint) readRoute(p path, final bool) {
	res, c := ask(e, e.GetRoute, &api.GetRouteRequest{VantagePoint: p.VP, Destination: p.Dest})
	// "Not found" is an answer too: it says that the path has no route.
	if c.Err == "" || notFound(c) {
		add(e.rec, &e.rec.Routes, routeRead{c, p, rowOf(res.GetRoute()), rowOf(res.GetPredicted()), momentOf(res.GetCheckedAt()), res.GetCurrent(), final})
	} else if final {
		e.rec.trouble("%v: %s", c, c.Err)
	}
}

func notFound(c call) bool { return strings.HasPrefix(c.Err, "not_found") }

func (e endpoint) trace(p path) {
	if res, c := ask(e, e.Trace, &api.TraceRequest{VantagePoint: p.VP, Destination: p.Dest}); c.Err == "" {
		add(e.rec, &e.rec.Routes, routeRead{c, p, rowOf(res.GetRoute()), rowOf(res.GetPredicted()), momentOf(res.GetCheckedAt()), res.GetCurrent(), false})
	}
}

func (e endpoint) readHistory(p path) {
	if res, c := ask(e, e.GetHistory, wholeHistory(p)); c.Err == "" || notFound(c) {
		add(e.rec, &e.rec.Histories, historyRead{c, p, timesOf(res)})
	}
}

func wholeHistory(p path) *api.GetHistoryRequest {
	return &api.GetHistoryRequest{VantagePoint: p.VP, Destination: p.Dest, Limit: 10000}
}

func timesOf(res *api.GetHistoryResponse) (times []moment) {
	for _, change := range res.GetChanges() {
		times = append(times, momentOf(change.GetRoute().GetMeasuredAt()))
	}
	return times
}

func (e endpoint) readExclusions() {
	if res, c := ask(e, e.ListExclusions, &api.ListExclusionsRequest{}); c.Err == "" {
		read := exclusionsRead{Call: c}
		for _, prefix := range res.GetPrefixes() {
			read.Addrs = append(read.Addrs, strings.TrimSuffix(prefix, "/32"))
		}
		add(e.rec, &e.rec.Exclusions, read)
	}
}

var importsBegin = now().Truncate(time.Second) - 2*time.Hour

// importOne writes the nth record, whose time and hops are its own. Some are late, future-dated or sent twice.
func (e endpoint) importOne(n int64) {
	w := importWrite{Path: anyImportPath(), Future: n%101 == 0}
	w.Route.At = importsBegin + moment(n)*10*time.Millisecond
	if w.Future {
		w.Route.At += 24 * time.Hour
	} else if n%7 == 0 {
		w.Route.At -= time.Minute + time.Millisecond
	}
	w.Route.Hops = []string{"242.0.0.1", fmt.Sprintf("243.%d.%d.%d", n>>16, n>>8&255, n&255), w.Path.Dest}
	req := &api.ImportRequest{Records: []*api.Record{{VantagePoint: w.Path.VP, Destination: w.Path.Dest,
		Route: &api.Route{Hops: w.Route.Hops, Stop: api.Stop_STOP_REACHED, MeasuredAt: stamp(w.Route.At)}}}}
	for again := true; again; again = rand.IntN(8) == 0 {
		res, c := ask(e, e.Import, req)
		w.Call, w.Stored = c, res.GetStored() > 0
		add(e.rec, &e.rec.Imports, w)
	}
}

// follow keeps a copy of the events' paths until ctx ends, resuming from its cursor through every fault.
func (g *rig) follow(ctx context.Context) <-chan *client.Members {
	done := make(chan *client.Members, 1)
	go func() {
		members := &client.Members{}
		for ; ctx.Err() == nil; sleep(ctx, time.Second) {
			for update, err := range g.client.Membership(ctx, &api.MembershipRequest{Cursor: members.Cursor}) {
				if err != nil {
					break
				}
				g.noteStreamed("FollowMembership", update)
				if err := members.Apply(update); err != nil {
					g.rec.trouble("the membership stream: %v", err)
				}
			}
		}
		done <- members
	}()
	return done
}

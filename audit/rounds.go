package main

import (
	"fmt"
	"slices"
	"strings"

	"changewatch.dev/changewatch/api"
)

// readAnyRound reads one round of one of the newest events.
func (e endpoint) readAnyRound() {
	res, _ := ask(e, e.ListEvents, &api.ListEventsRequest{PageSize: 6})
	if len(res.GetEvents()) == 0 {
		return
	}
	event := pick(res.GetEvents())
	e.readRound(event.GetId(), event.GetRound())
	if rounds := event.GetRounds(); len(rounds) > 1 {
		e.readRound(event.GetId(), pick(rounds).GetNumber())
	}
}

func (e endpoint) readEveryRound() {
	res, _ := ask(e, e.ListEvents, &api.ListEventsRequest{PageSize: 1000})
	for _, event := range res.GetEvents() {
		for _, round := range event.GetRounds() {
			e.readRound(event.GetId(), round.GetNumber())
		}
	}
}

// readRound records nothing if a call fails, or if the event is merged meanwhile.
func (e endpoint) readRound(id uint64, round uint32) {
	about := &api.GetEventRequest{Id: id, Round: round}
	before, c := ask(e, e.GetEvent, about)
	event := before.GetEvent()
	if event.GetId() != id {
		return
	}
	read := roundRead{Call: c, ID: id, Round: round, Paths: map[path]entry{},
		Frozen: event.GetStatus() != api.EventStatus_EVENT_STATUS_OPEN && event.GetTally().GetShardsBehind() == 0}
	req := &api.ListPathsRequest{EventId: id, Round: round, Routes: true}
	for more := true; more; more = req.GetPageToken() != "" {
		page, c := ask(e, e.ListPaths, req)
		if c.Err != "" {
			return
		}
		for _, p := range page.GetPaths() {
			proof := p.GetProof()
			read.Paths[pathOf(p)] = entry{p.GetState(), spell(p.GetOldRoute()), spell(p.GetNewRoute()), momentOf(proof.GetAt()), proof.GetHop()}
		}
		req.PageToken = page.GetNextPageToken()
	}
	if after, c := ask(e, e.GetEvent, about); after.GetEvent().GetId() == id {
		read.Call.End = c.End
		add(e.rec, &e.rec.Rounds, read)
	}
}

func spell(r *api.Route) string {
	if r.GetPredicted() {
		return strings.Join(r.GetHops(), " ") + "?"
	}
	return strings.Join(r.GetHops(), " ")
}

const (
	changed   = api.PathState_PATH_STATE_CHANGED
	unchanged = api.PathState_PATH_STATE_UNCHANGED
)

var roundChecks = []check{
	{"4l changed stays, with its old route and its proof", changedStays, func(r *record) {
		r.forgeReread(entry{State: changed, Proved: 1}, entry{State: changed, Proved: 2})
	}},
	{"4m unchanged can only become changed or inferred so", unchangedStays, func(r *record) {
		r.forgeReread(entry{State: unchanged}, entry{State: api.PathState_PATH_STATE_PENDING})
	}},
	{"4n a closed round is frozen, and no path in it waits", closedStays, func(r *record) {
		r.forgeReread(entry{New: "192.0.2.1"}, entry{New: "192.0.2.2"})
	}},
	{"4o a proof is a reply or a saved trace on that path", proofsWereSeen, func(r *record) {
		r.forgeReread(entry{State: changed}, entry{State: changed})
	}},
}

// forgeReread adds two reads of a closed round that has one path.
func (r *record) forgeReread(first, second entry) {
	for i, e := range []entry{first, second} {
		r.Rounds = append(r.Rounds, roundRead{Call: call{Start: moment(i), End: moment(i)}, Frozen: true, Paths: map[path]entry{{}: e}})
	}
}

// rereads sets each read of a round beside the last one that had ended before it began.
func (r *record) rereads(compare func(was, is roundRead)) {
	for _, reads := range groupBy(r.Rounds, func(x roundRead) [2]uint64 { return [2]uint64{x.ID, uint64(x.Round)} }) {
		for i, is := range reads {
			for _, was := range slices.Backward(reads[:i]) {
				if was.Call.End < is.Call.Start {
					compare(was, is)
					break
				}
			}
		}
	}
}

func (x roundRead) String() string {
	return fmt.Sprintf("round %d of event %d, read at %s from %s", x.Round, x.ID, x.Call.Server, clock(x.Call.Start))
}

func (e entry) String() string {
	return fmt.Sprintf("%v [%s] > [%s], proved at %s", e.State, e.Old, e.New, clock(e.Proved))
}

// changedStays lets a path pass to another event, if its proof goes with it.
func changedStays(r *record, v *verdict) {
	r.rereads(func(was, is roundRead) {
		for p, old := range was.Paths {
			if old.State != changed {
				continue
			}
			holds := func(x roundRead) bool {
				e := x.Paths[p]
				return e.State == changed && e.Proved == old.Proved && e.Old == old.Old
			}
			v.expect(holds(is) || slices.ContainsFunc(r.Rounds, func(x roundRead) bool { return x.ID != is.ID && x.Call.End > was.Call.Start && holds(x) }),
				"%v has %v as %v; at %s it was %v", is, p, is.Paths[p], clock(was.Call.Start), old)
		}
	})
}

func unchangedStays(r *record, v *verdict) {
	allowed := []api.PathState{unchanged, changed, api.PathState_PATH_STATE_INFERRED_CHANGED}
	r.rereads(func(was, is roundRead) {
		for p, old := range was.Paths {
			if old.State == unchanged {
				v.expect(slices.Contains(allowed, is.Paths[p].State), "%v has %v as %v; at %s it was unchanged", is, p, is.Paths[p].State, clock(was.Call.Start))
			}
		}
	})
}

func closedStays(r *record, v *verdict) {
	waiting := []api.PathState{api.PathState_PATH_STATE_PENDING, api.PathState_PATH_STATE_BUDGET, api.PathState_PATH_STATE_VANTAGE_POINT_OFFLINE}
	r.rereads(func(was, is roundRead) {
		if !was.Frozen {
			return
		}
		v.expect(len(was.Paths) == len(is.Paths), "%v has %d paths; at %s it was closed with %d", is, len(is.Paths), clock(was.Call.Start), len(was.Paths))
		for p, old := range was.Paths {
			v.expect(is.Paths[p] == old && !slices.Contains(waiting, old.State), "%v has %v as %v; at %s it was closed with %v", is, p, is.Paths[p], clock(was.Call.Start), old)
		}
	})
}

// proofsWereSeen allows for a trace that found an earlier round's detour again, which makes no row.
// One that found the old route proves nothing.
func proofsWereSeen(r *record, v *verdict) {
	replies := groupBy(r.Replies, func(p packet) path { return p.Path })
	traces := groupBy(r.Results, func(x result) path { return x.Path })
	for _, read := range r.Rounds {
		for p, e := range read.Paths {
			if e.State != changed {
				continue
			}
			seen := slices.ContainsFunc(replies[p], func(x packet) bool { return x.Hop == e.ProvedBy && (x.At-e.Proved).Abs() < unsure })
			proves := func(x result) bool {
				return x.Trace && x.Route.At == e.Proved && strings.Join(x.Route.Hops, " ") != e.Old
			}
			traced := e.ProvedBy == "" && e.Proved != 0 && (routeAt(r.History[p], e.Proved).At == e.Proved || slices.ContainsFunc(traces[p], proves))
			v.expect(seen || traced, "%v has %v as %v by %q", read, p, e, e.ProvedBy)
		}
	}
}

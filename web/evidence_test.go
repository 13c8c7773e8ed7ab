package web_test

import (
	"context"
	"strconv"
	"strings"
	"testing"

	"changewatch.dev/changewatch/api"
)

// doubtful is the incident as a cluster sees it that has little to go on: it is unsure of the cause, was paused for a while,
// never traced the moves, and finds no unreachable path however long it looks.
type doubtful struct{ incident }

func (doubtful) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	shards := []*api.Shard{{Replicas: []string{"a", "b", "c"}}, {Index: 1, Replicas: []string{"a", "b"}}}
	return &api.GetStatusResponse{AsOf: minute(290), Replicas: 3, Shards: shards, Problems: []string{"Shard 1 has no quorum.", "the catalog has none"}}, nil
}

func (doubtful) ListEvents(_ context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	res := &api.ListEventsResponse{AsOf: minute(290), Coverage: &api.Coverage{Paths: 60}}
	if !req.GetNoWatched() {
		res.Watched = &api.Watched{Since: minute(0), Until: minute(40), Paths: 60, Share: 0.75, Gaps: []*api.Gap{
			{Since: minute(10), Until: minute(20), Reason: api.GapReason_GAP_REASON_PAUSED, Paths: 60, VantagePoints: 3, Names: []string{"ams"}},
		}}
	}
	return res, nil
}

func (in doubtful) DescribeEvent(ctx context.Context, req *api.DescribeEventRequest) (*api.Description, error) {
	d, err := in.incident.DescribeEvent(ctx, req)
	d.Event.Cause.Sure, d.Event.Cause.Ends[0].RouterOnly = false, true
	d.Event.Rounds[0].Effect.Slower = &api.Slowdown{Paths: 900_000, RttBeforeMs: 7, RttAfterMs: 41}
	d.Labels[0].Name = "customer=" + strings.Repeat("W", 200)
	return d, err
}

func (in doubtful) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	if n, _ := strconv.Atoi(req.GetPageToken()); req.GetUnreachable() {
		return &api.ListPathsResponse{AsOf: minute(290), NextPageToken: strconv.Itoa(n + 1)}, nil
	}
	return in.incident.ListPaths(ctx, req)
}

func (in doubtful) ExplainPath(ctx context.Context, req *api.ExplainPathRequest) (*api.ExplainPathResponse, error) {
	res, err := in.incident.ExplainPath(ctx, req)
	if req.GetEarlier() {
		res.Earlier = []*api.EarlierMove{{EventId: 24, Round: in.event(24, 0).Rounds[1], State: api.PathState_PATH_STATE_INFERRED_CHANGED}}
	}
	return res, err
}

func TestFindingNothingComesWithWhatWasNotWatched(t *testing.T) {
	const gap = "Watched for 75% of 2027-01-01 03:00:00 to 03:40:00 UTC. What happened in the gaps may have gone unseen. " +
		"2027-01-01 03:10:00 to 03:20:00: probing was paused (60 paths from ams and 2 more)"
	b := visitOf(t, doubtful{}, "#/events")
	b.see("No events. "+gap, "a current answer. Shard 1 has no quorum. The catalog has none.")
	b.open("#/search?q=customer%3Dacme")
	b.see("Not while it was watched.", gap)
}

func TestShardsAreCountedByTheVotersThatTheyHave(t *testing.T) {
	visitOf(t, doubtful{}, "#/cluster").see("Shards: 1 on 2 servers and 1 on 3 servers;")
}

func TestAnEventHedgesItsCauseAndGivesEachHarm(t *testing.T) {
	b := visitOf(t, doubtful{}, "#/event/24")
	b.see("unsure Link from ams-1 – fra-2 "+hopTable[1], "≈7,000 unreachable ≈900,000 slower, +34.0 ms")
}

func TestAPathThatWasNeverTracedRemembersItsEvent(t *testing.T) {
	b := visitOf(t, doubtful{}, "#/path/ams/"+destination(0))
	b.see("Event 24, round 2,", "The move was inferred from paths like it, and not verified.", "Event 24 moved it from 2027-01-01 07:10:00")
}

func TestALongSearchShowsHowFarItCame(t *testing.T) {
	b := visitOf(t, doubtful{}, "#/event/24?state=unreachable")
	b.see("None of the paths searched so far matches.")
}

func TestALongLabelPushesNoColumnOutOfView(t *testing.T) {
	b := visitOf(t, doubtful{}, "#/event/24")
	b.await(`[document.querySelector("[aria-label='Who is hit'] .scroll")].some((e) => e && e.scrollWidth <= e.clientWidth)`)
}

func (doubtful) ListChanges(context.Context, *api.ListChangesRequest) (*api.ListChangesResponse, error) {
	return &api.ListChangesResponse{}, nil
}

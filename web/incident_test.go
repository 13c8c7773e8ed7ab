package web_test

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
)

// incident stands in for a cluster after a night that would take too long to play: an event of millions of paths
// that flapped, a score of older ones, and one in the background. Every path's new route is predicted.
type incident struct {
	api.UnimplementedChangewatchHandler
}

const (
	incidentPaths  = 2_000_000
	incidentRounds = 5
	// The newest event is the background one, and the one before it the incident.
	incidentEvents = 25
)

var (
	night    = time.Date(2027, 1, 1, 3, 0, 0, 0, time.UTC)
	hopTable = []string{"2001:db8:aaaa:bbbb::1", "2001:db8:aaaa:bbbb::2", "2001:db8:aaaa:bbbb::3", "2001:db8:cccc:dddd::1", "2001:db8:cccc:dddd::2"}
)

func minute(n uint32) *timestamppb.Timestamp {
	return timestamppb.New(night.Add(time.Duration(n) * time.Minute))
}

func destination(n int) string { return fmt.Sprintf("2001:db8:%x:%x::1", n>>16+1, n&0xffff) }

func (incident) event(id uint64, round uint32) *api.Event {
	e := &api.Event{
		Id: id, Status: api.EventStatus_EVENT_STATUS_UNDONE, Round: 1, Background: id == incidentEvents,
		Tally:    &api.Tally{Total: incidentPaths, Reported: incidentPaths, States: map[string]uint32{"inferred_changed": incidentPaths}},
		Cause:    &api.Cause{Kind: api.CauseKind_CAUSE_KIND_LINK, Sure: true, Ends: []*api.Suspect{{Address: hopTable[0], Name: "ams-1"}, {Address: hopTable[1], Name: "fra-2"}}},
		Effect:   &api.Effect{Harm: api.Harm_HARM_SLOWER, Paths: incidentPaths, RttBeforeMs: 20, RttAfterMs: 55.5, Hit: []*api.Share{{Name: "customer=acme"}}},
		Headline: "The link from ams-1 to fra-2 made paths slower.",
	}
	if id == incidentEvents-1 {
		e.Round = incidentRounds
	}
	for n := range e.GetRound() {
		began := 10 * (uint32(id) + n)
		e.Rounds = append(e.Rounds, &api.Round{Number: n + 1, BeganAt: minute(began), ClosedAt: minute(began + 4), Paths: new(uint32(incidentPaths))})
	}
	e.Rounds[0].Effect = &api.Effect{Harm: api.Harm_HARM_UNREACHABLE, Paths: incidentPaths, Unreachable: 7000, Sampled: 2000}
	e.Round = cmp.Or(round, e.GetRound())
	e.Rounds = e.Rounds[:e.GetRound()]
	e.BeganAt, e.ClosedAt = e.GetRounds()[e.GetRound()-1].GetBeganAt(), e.GetRounds()[e.GetRound()-1].GetClosedAt()
	return e
}

func (incident) GetStatus(context.Context, *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	return &api.GetStatusResponse{AsOf: minute(290), Ready: true, Servers: []*api.Server{{Address: "a:7400", Reachable: true, StartedAt: minute(287)}}}, nil
}

func (incident) ListVantagePoints(context.Context, *api.ListVantagePointsRequest) (*api.ListVantagePointsResponse, error) {
	return &api.ListVantagePointsResponse{AsOf: minute(290), VantagePoints: []*api.VantagePoint{{Name: "ams"}}}, nil
}

func (in incident) ListEvents(_ context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	res := &api.ListEventsResponse{AsOf: minute(290)}
	id, _ := strconv.ParseUint(cmp.Or(req.GetPageToken(), strconv.Itoa(incidentEvents)), 10, 64)
	for ; id > 0 && len(res.Events) < int(req.GetPageSize()); id-- {
		if hop, _ := netip.ParseAddr(req.GetHop()); req.GetHop() != "" && !slices.Contains(hopTable[:2], hop.String()) {
			continue
		}
		if e := in.event(id, 0); !e.GetBackground() || !req.GetNoBackground() {
			res.Events = append(res.Events, e)
		}
	}
	if id > 0 {
		res.NextPageToken = strconv.FormatUint(id, 10)
	}
	return res, nil
}

func (in incident) GetEvent(_ context.Context, req *api.GetEventRequest) (*api.GetEventResponse, error) {
	return &api.GetEventResponse{AsOf: minute(290), Event: in.event(req.GetId(), req.GetRound())}, nil
}

func (in incident) DescribeEvent(_ context.Context, req *api.DescribeEventRequest) (*api.Description, error) {
	all := &api.Impact{Name: "customer=acme", Paths: incidentPaths, RttBeforeMs: 20, RttAfterMs: 55.5, Timed: 900, Weight: 9e6}
	return &api.Description{
		AsOf: minute(290), Event: in.event(req.GetId(), req.GetRound()), Sampled: 2000, All: all, Labels: []*api.Impact{all},
		Recovery: &api.Recovery{Back: incidentPaths - 4000, Away: 4000, Sampled: 2000},
	}, nil
}

func (incident) CountPaths(context.Context, *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	return &api.CountPathsResponse{AsOf: minute(290), Paths: incidentPaths}, nil
}

func (incident) ListPaths(_ context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	page := &api.ListPathsResponse{AsOf: minute(290), HopTable: hopTable}
	old := func() *api.Route {
		return &api.Route{HopRefs: []uint32{0, 1, 2}, Stop: api.Stop_STOP_GAP, MeasuredAt: minute(0)}
	}
	add := func(dest string) {
		page.Paths = append(page.Paths, &api.Path{
			VantagePoint: "ams", Destination: dest, State: api.PathState_PATH_STATE_INFERRED_CHANGED, OldRoute: old(),
			NewRoute: &api.Route{HopRefs: []uint32{0, 3, 2}, Stop: api.Stop_STOP_GAP, Predicted: true, Choices: []*api.Choice{{Ttl: 2, OtherRefs: []uint32{4}}}},
		})
	}
	for _, key := range req.GetOnly() {
		if !req.GetUnreachable() {
			add(key.GetDestination())
		}
	}
	from, _ := strconv.Atoi(req.GetPageToken())
	to := min(from+int(req.GetPageSize()), incidentPaths)
	for n := from; n < to; n++ {
		add(destination(n))
	}
	if to < incidentPaths && len(req.GetOnly()) == 0 {
		page.NextPageToken = strconv.Itoa(to)
	}
	if !req.GetCompact() {
		page.Expand()
	}
	return page, nil
}

func (in incident) StreamPaths(ctx context.Context, req *api.ListPathsRequest, stream *connect.ServerStream[api.ListPathsResponse]) error {
	for req.PageSize = 10_000; ; {
		page, _ := in.ListPaths(ctx, req)
		if err := stream.Send(page); err != nil || page.GetNextPageToken() == "" {
			return err
		}
		req.PageToken = page.GetNextPageToken()
	}
}

func (incident) ExplainPath(context.Context, *api.ExplainPathRequest) (*api.ExplainPathResponse, error) {
	now := &api.GetRouteResponse{AsOf: minute(290), Current: true, Route: &api.Route{Hops: slices.Clone(hopTable[:3]), MeasuredAt: minute(0)}}
	return &api.ExplainPathResponse{AsOf: minute(290), Route: now}, nil
}

func (incident) GetHistory(context.Context, *api.GetHistoryRequest) (*api.GetHistoryResponse, error) {
	return &api.GetHistoryResponse{AsOf: minute(290)}, nil
}

package server

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	traceWait = 20 * time.Second
	tracePoll = 100 * time.Millisecond
)

// plannerQuestion asks a shard's planner to explain a path, or to have it traced.
type plannerQuestion struct {
	Path  query.Path `cbor:"1,keyasint"`
	Trace bool       `cbor:"2,keyasint,omitempty"`
}

func (s *Server) askPlanner(ctx context.Context, q *plannerQuestion) (*[]string, error) {
	return callLeader(ctx, s, &s.replicas.shards[s.shardOf(q.Path.VP)].member, askPlanner, s.askPlannerHere, q)
}

func (s *Server) askPlannerHere(ctx context.Context, q *plannerQuestion) (*[]string, error) {
	var reasons []string
	l := s.leaders[s.shardOf(q.Path.VP)]
	return &reasons, l.do(ctx, func(ld *lead.Leader) {
		vp := l.shard.state.VP(q.Path.VP)
		switch d, known := l.shard.state.Table().DestOf(q.Path.Dest); {
		case vp == nil || !known:
		case q.Trace:
			ld.Planner().Request(s.replicas.Now(), vp, d)
		default:
			reasons = ld.Planner().Why(vp, d)
		}
	})
}

// Trace measures a path now, and waits for the result.
func (s *Server) Trace(ctx context.Context, req *api.TraceRequest) (*api.GetRouteResponse, error) {
	path, err := query.ParsePath(req.GetVantagePoint(), req.GetDestination())
	if err != nil {
		return nil, err
	}
	rules, asked, err := s.rules(ctx)
	if err != nil {
		return nil, err
	}
	var ordered time.Time
	for start := time.Now(); time.Since(start) < traceWait; time.Sleep(tracePoll) {
		res, err := s.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: req.GetVantagePoint(), Destination: req.GetDestination()})
		if err != nil || !res.GetImported() && wire.Time(res.GetRoute().GetMeasuredAt()) > asked {
			return res, err
		}
		if err := untraceable(path, rules, res); err != nil {
			return nil, err
		}
		// An order dies with its leader, or if it waits too long at the prober.
		if time.Since(ordered) > probe.OrderLife {
			if _, err := s.askPlanner(ctx, &plannerQuestion{Path: path, Trace: true}); err != nil {
				return nil, err
			}
			ordered = time.Now()
		}
	}
	return nil, connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf("no trace came back within %v: perhaps no hop answers", traceWait))
}

func untraceable(path query.Path, rules *catalog.Rules, now *api.GetRouteResponse) error {
	switch {
	case rules.Policy(path.VP, 0).Paused:
		return refused("probing from %q is paused", path.VP)
	case rules.Excludes(path.Dest):
		return refused("%s is excluded from probing", path.Dest)
	case wire.Time(now.GetAsOf()).Sub(wire.Time(now.GetVantagePointHeardAt())) > shard.UnheardAfter, now.GetVantagePointHeardAt() == nil:
		return refused("vantage point %q is offline", path.VP)
	}
	return nil
}

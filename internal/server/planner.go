package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/summons"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	traceWait = probe.RequestWait
	tracePoll = 100 * time.Millisecond
)

// plannerQuestion asks a shard's planner to explain a path.
type plannerQuestion struct {
	Path query.Path `cbor:"1,keyasint"`
}

func (s *Server) askPlanner(ctx context.Context, q *plannerQuestion) (*[]string, error) {
	ctx, cancel := context.WithTimeout(ctx, quorumWait+taskWait)
	defer cancel()
	return callPlanner(ctx, s, q.Path.VP, askPlanner, s.askPlannerHere, q)
}

// callPlanner is callLeader for a question to a vantage point's planner. A refusal for lack of time is final here too, as it is from another server.
func callPlanner[Req, Res any](ctx context.Context, s *Server, vp route.VP, method link.Method[Req, Res],
	here func(context.Context, *Req) (*Res, error), req *Req,
) (*Res, error) {
	return callLeader(ctx, s, &s.replicas.shards.At(s.ShardOf(vp)).member, method, func(ctx context.Context, req *Req) (*Res, error) {
		res, err := here(ctx, req)
		if errors.Is(err, errPlannerBusy) {
			err = final{err}
		}
		return res, err
	}, req)
}

func (s *Server) askPlannerHere(ctx context.Context, q *plannerQuestion) (*[]string, error) {
	var reasons []string
	return &reasons, s.atPlanner(ctx, q.Path, probe.Operator, func(ld *lead.Leader, vp *shard.VantagePoint, d routeset.Dest) {
		reasons = ld.Planner().Why(vp, d)
	})
}

// traceQuestion asks a shard's leader to have a path traced, and how far that has come.
type traceQuestion struct {
	Path  query.Path    `cbor:"1,keyasint"`
	Since probe.OrderID `cbor:"2,keyasint,omitempty"`
	// Caller is set for a one-off trace.
	Caller string `cbor:"40,keyasint,omitempty"`
	// After is set if any route that was measured after it will do.
	After route.Time `cbor:"41,keyasint,omitempty"`
	// For says who will make do with that. Release 0.4.0 leaves it out.
	For probe.Errand `cbor:"42,keyasint,omitzero"`
	// Shape goes with Caller, from the third cluster version on.
	Shape *probe.Shape `cbor:"43,keyasint,omitempty"`
}

func (s *Server) askTraceHere(ctx context.Context, q *traceQuestion) (*lead.Progress, error) {
	if q.Caller != "" {
		return s.traceOnceHere(q)
	}
	var progress lead.Progress
	errand := probe.Errand{Asker: probe.Operator}
	if q.After != 0 {
		errand = q.For
		errand.Asker, errand.After = cmp.Or(errand.Asker, probe.Alert), q.After
	}
	return &progress, s.atPlanner(ctx, q.Path, errand.Asker, func(ld *lead.Leader, vp *shard.VantagePoint, d routeset.Dest) {
		if q.After != 0 {
			progress = ld.Refresh(s.replicas.Now(), vp, d, q.Since, errand)
		} else {
			progress = ld.Trace(s.replicas.Now(), vp, d, q.Since)
		}
	})
}

// atPlanner runs f in the planner's loop, if the shard knows the path.
func (s *Server) atPlanner(ctx context.Context, path query.Path, asker probe.Asker, f func(*lead.Leader, *shard.VantagePoint, routeset.Dest)) error {
	l := s.leaders.At(s.ShardOf(path.VP))
	return l.do(ctx, asker, func(ld *lead.Leader) {
		if d, known := l.shard.state.Table().DestOf(path.Dest); known && l.shard.state.VP(path.VP) != nil {
			f(ld, l.shard.state.VP(path.VP), d)
		}
	})
}

// Trace measures a path now, and waits for the result.
func (s *Server) Trace(ctx context.Context, req *api.TraceRequest) (*api.GetRouteResponse, error) {
	// A trace stops asking after traceWait. This ends a last question that hangs.
	bounded, cancel := context.WithTimeout(ctx, traceWait+quorumWait)
	defer cancel()
	res, err := s.trace(bounded, req)
	if err != nil && bounded.Err() != nil && ctx.Err() == nil {
		return nil, unavailable("the servers did not answer for the trace within %v", traceWait+quorumWait)
	}
	return res, err
}

func (s *Server) trace(ctx context.Context, req *api.TraceRequest) (*api.GetRouteResponse, error) {
	path, err := s.FindPath(ctx, req.GetVantagePoint(), req.GetDestination())
	if err != nil {
		return nil, err
	}
	if shape, err := wire.ParseTraceShape(req); err != nil {
		return nil, invalid("%w", err)
	} else if shape != nil {
		return s.traceOnce(ctx, path, shape)
	}
	rules, _, err := s.rules(ctx)
	if err != nil {
		return nil, err
	}
	progress, failure := &lead.Progress{}, errNoTrace
	var after route.Time
	for start := time.Now(); time.Since(start) < traceWait; {
		res, err := s.GetRoute(ctx, &api.GetRouteRequest{VantagePoint: req.GetVantagePoint(), Destination: req.GetDestination()})
		standIn := err == nil && res.GetDestination() != path.Dest.String()
		if standIn || connect.CodeOf(err) == connect.CodeNotFound && !strings.Contains(req.GetDestination(), "/") {
			return s.traceOnce(ctx, path, nil)
		} else if err != nil {
			return nil, err
		}
		measured := wire.Time(res.GetRoute().GetMeasuredAt())
		errand := summons.ErrandOf(ctx, wire.Time(res.GetAsOf()))
		if errand.After != 0 {
			after = cmp.Or(after, errand.After)
			if res.GetImported() {
				after = max(after, measured)
			}
		}
		switch {
		case after != 0 && measured > after:
			return res, nil
		case progress.Unsent:
			return nil, refused("the prober of %q cannot send probes to %s", path.VP, path.Dest)
		case progress.Ended != 0 && measured == progress.Ended && !res.GetImported():
			return res, nil
		case progress.Ended != 0:
			progress.Since = 0 // the trace did not become the route, or another has replaced it already
		}
		if err := untraceable(path, rules, res); err != nil {
			return nil, err
		}
		q := &traceQuestion{Path: path, Since: progress.Since, After: after, For: errand}
		switch latest, err := callPlanner(ctx, s, path.VP, askTrace, s.askTraceHere, q); {
		case connect.CodeOf(err) == connect.CodeResourceExhausted: // its order may be under way, so it asks again
			progress.Ended, failure = 0, errPlannerBusy
		case err != nil:
			return nil, err
		default:
			progress, failure = latest, errNoTrace
		}
		if progress.Ended == 0 {
			time.Sleep(tracePoll)
		}
	}
	return nil, failure
}

var errNoTrace = connect.NewError(connect.CodeDeadlineExceeded, fmt.Errorf("no trace came back within %v: perhaps no hop answers", traceWait))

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

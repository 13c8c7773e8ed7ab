package server

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server/lead"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// traceOnce measures the route to an address that a vantage point does not track, or with other packets than the path's. Nothing is stored.
func (s *Server) traceOnce(ctx context.Context, path query.Path, shape *probe.Shape) (*api.GetRouteResponse, error) {
	if !path.Dest.IP().IsGlobalUnicast() {
		return nil, invalid("%s is not an address that routers forward to", path.Dest)
	}
	m, q := &s.replicas.shards.At(s.ShardOf(path.VP)).member, &traceQuestion{Path: path, Caller: rand.Text(), Shape: shape}
	for start := time.Now(); time.Since(start) < traceWait; time.Sleep(tracePoll) {
		res, err := s.mayTrace(ctx, path)
		if err != nil {
			return nil, err
		}
		progress, err := callLeader(ctx, s, m, askTrace, s.askTraceHere, q)
		switch {
		case err != nil:
			return nil, err
		case progress.Busy:
			return nil, connect.NewError(connect.CodeResourceExhausted, lead.ErrBusy)
		case progress.Unshaped:
			return nil, refused("vantage point %q: %s", path.VP, lead.ErrUnshaped.Error())
		case progress.OneOff == nil:
			continue
		case progress.OneOff.Trace == nil:
			return nil, refused("the prober of %q cannot send probes to %s", path.VP, path.Dest)
		}
		t := *progress.OneOff.Trace
		res.Route, res.CheckedAt, res.Current = wire.Route(t), wire.Stamp(t.At), true
		s.replicas.Catalog(func(c *catalog.State) {
			res.Route.Details, res.Packets = wire.Details(t, c.Origins().Of), wire.Packets(cmp.Or(shape, c.Watchlist().Shape(path.Dest)))
		})
		return res, nil
	}
	return nil, errNoTrace
}

// mayTrace returns a one-off trace's answer without its route, or why there will be none.
func (s *Server) mayTrace(ctx context.Context, path query.Path) (*api.GetRouteResponse, error) {
	heard, err := s.LastHeard(ctx, path.VP)
	if err != nil {
		return nil, err
	}
	rules, now, err := s.rules(ctx)
	if err != nil {
		return nil, err
	}
	res := &api.GetRouteResponse{
		AsOf: wire.Stamp(now), VantagePoint: string(path.VP), Destination: path.Dest.String(), VantagePointHeardAt: wire.Stamp(heard), OneOff: true,
	}
	return res, untraceable(path, rules, res)
}

func (s *Server) traceOnceHere(q *traceQuestion) (*lead.Progress, error) {
	l := s.leaders.At(s.ShardOf(q.Path.VP))
	ld := l.current.Load()
	if ld == nil {
		return nil, l.shard.notLeader()
	}
	result, err := ld.TraceOnce(s.replicas.Now(), q.Caller, q.Path.VP, q.Path.Dest, q.Shape)
	return &lead.Progress{OneOff: result, Busy: errors.Is(err, lead.ErrBusy), Unshaped: errors.Is(err, lead.ErrUnshaped)}, nil
}

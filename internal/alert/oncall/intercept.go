package oncall

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/hearsay"
	"changewatch.dev/changewatch/internal/alert/impact"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Interceptor returns what puts the public API in an operator's terms: it takes the inventory's names for addresses,
// and adds names, maintenance windows and effects to answers.
func (d *Desk) Interceptor() connect.Interceptor { return interceptor{d} }

type interceptor struct{ desk *Desk }

func (i interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		if err := i.desk.Resolve(ctx, req.Any()); err != nil {
			return nil, err
		}
		top := 0
		if ask, ok := req.Any().(*api.GetEventRequest); ok && ask.GetEffect() {
			top, ask.Top = int(ask.GetTop()), max(ask.GetTop(), impact.RankedInHeadlines)
		}
		answer := next
		if _, ok := req.Any().(*api.GetHistoryRequest); ok {
			answer = i.desk.withEventsOfPath(next)
		}
		res, err := answer(ctx, req)
		if err == nil {
			err = i.desk.complete(ctx, req.Any(), res.Any())
		}
		if err != nil {
			return nil, err
		}
		if e, ok := res.Any().(*api.GetEventResponse); ok && e.GetEvent().GetEffect() != nil {
			if wire.CutRankings(e, top); top == 0 {
				e.LeftOut = nil
			}
		}
		return res, nil
	}
}

// withEventsOfPath adds to a history the events that moved its path. Each waits for a quorum, so they are read side by side.
func (d *Desk) withEventsOfPath(history connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		ask := req.Any().(*api.GetHistoryRequest)
		its, since, until := &api.PathFilter{VantagePoint: ask.GetVantagePoint(), Prefix: ask.GetDestination()}, ask.GetSince(), ask.GetUntil()
		events := sync.OnceValues(func() ([]uint64, error) { return d.EventsOf(ctx, its, since, until) })
		go func() {
			defer func() { _ = recover() }() // the call below gets the panic, or the error
			_, _ = events()
		}()
		res, err := history(ctx, req)
		ids, failed := events()
		if err = cmp.Or(err, failed); err != nil {
			return nil, err
		}
		out := res.Any().(*api.GetHistoryResponse)
		// The history may be the newer of the two.
		if slices.ContainsFunc(out.GetChanges(), func(c *api.Change) bool { return c.GetEventId() != 0 && !slices.Contains(ids, c.GetEventId()) }) {
			ids, err = d.EventsOf(ctx, its, since, until)
		}
		out.EventIds = ids
		return res, err
	}
}

func (i interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, &stream{StreamingHandlerConn: conn, ctx: ctx, desk: i.desk})
	}
}

func (interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type stream struct {
	connect.StreamingHandlerConn
	ctx     context.Context
	desk    *Desk
	request any
	// effects is set for a watch that wants them.
	effects *effectsLine
}

func (s *stream) Receive(m any) error {
	if err := s.StreamingHandlerConn.Receive(m); err != nil || s.request != nil {
		return err
	}
	s.request = m
	if watch, ok := m.(*api.WatchEventsRequest); ok && watch.GetEffects() {
		s.effects = &effectsLine{cursor: watch.GetCursor(), complete: func(m *api.WatchEventsResponse, effects bool) error {
			return s.desk.complete(s.ctx, &api.WatchEventsRequest{Effects: effects, NoBackground: watch.GetNoBackground()}, m)
		}}
	}
	return s.desk.Resolve(s.ctx, m)
}

func (s *stream) Send(m any) (err error) {
	if s.effects != nil {
		m, err = s.effects.next(m.(*api.WatchEventsResponse))
	} else {
		err = s.desk.complete(s.ctx, s.request, m)
	}
	if err != nil {
		return err
	}
	return s.StreamingHandlerConn.Send(m)
}

// complete adds to an answer what its request asks of the Desk.
func (d *Desk) complete(ctx context.Context, request, answer any) (err error) {
	headlines, a := false, d.Annotator()
	switch req := request.(type) {
	case *api.GetEventRequest:
		if headlines = req.GetEffect(); headlines {
			_, err = d.Assess(ctx, answer.(*api.GetEventResponse), req.GetFilter())
		}
		err = cmp.Or(err, hearsay.AddTo(d.Client, a.Territory, answer.(*api.GetEventResponse).GetEvent()))
	case *api.ListEventsRequest:
		page := answer.(*api.ListEventsResponse)
		if len(req.GetSides()) > 0 || req.GetNeighbourAsn() != 0 {
			if len(a.Networks.Own) == 0 {
				return inventory.ErrNoNetworks
			}
			a.Annotate(page)
			a.Sift(page, req)
		}
		if headlines = req.GetEffects(); headlines {
			var n int
			n, err = d.AddEffects(ctx, page.GetEvents(), req.GetFilter())
			wire.CutEvents(page, n)
		}
	case *api.GetRouteRequest, *api.TraceRequest:
		err = d.AddHiddenHops(ctx, answer.(*api.GetRouteResponse))
	case *api.ExplainPathRequest:
		err = d.AddHiddenHops(ctx, answer.(*api.ExplainPathResponse).GetRoute())
	case *api.ListChangesRequest:
		if filter := proto.CloneOf(cmp.Or(req.GetFilter(), &api.PathFilter{})); req.GetPageToken() == "" {
			filter.VantagePoint = cmp.Or(filter.GetVantagePoint(), req.GetVantagePoint())
			answer.(*api.ListChangesResponse).EventIds, err = d.EventsOf(ctx, filter, req.GetSince(), req.GetUntil())
		}
	case *api.WatchEventsRequest:
		news := answer.(*api.WatchEventsResponse)
		news.Events = slices.DeleteFunc(news.Events, func(e *api.Event) bool { return e.GetBackground() && req.GetNoBackground() })
		if headlines = req.GetEffects(); headlines {
			// A stream cannot wait, so in a flood it is the smallest events that go without.
			largest := slices.SortedFunc(slices.Values(news.Events), func(a, b *api.Event) int {
				return int(b.GetTally().GetReported()) - int(a.GetTally().GetReported())
			})
			_, err = d.AddEffects(ctx, largest, nil)
		}
	}
	a.Headlines = headlines
	a.Annotate(answer)
	return err
}

package oncall

import (
	"context"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/route"
)

// annotator adds to answers what operators have said: the names of hops, and which events were planned.
type annotator struct {
	inventory inventory
	alerts    *alert.State
}

// annotator leaves out what it cannot decode. The calls that are about those settings report the failure.
func (d *Desk) annotator() (a annotator) {
	var names, alerts []byte
	d.peek(func(c *catalog.State) { names, alerts = c.Setting(inventoryKey), c.Setting(alertsKey) })
	a.inventory, _ = d.inventory.of(names, decodeInventory)
	a.alerts, _ = d.alerts.of(alerts, alert.Decode)
	return a
}

func (a annotator) annotate(answer any) {
	switch m := answer.(type) {
	case interface{ GetEvents() []*api.Event }:
		a.events(m.GetEvents()...)
	case *api.GetEventResponse:
		a.events(m.GetEvent())
	case *api.GetRouteResponse:
		a.routes(m.GetRoute(), m.GetPredicted())
	case *api.ExplainPathResponse:
		a.annotate(m.GetRoute())
	case *api.DiffRoutesResponse:
		a.routes(m.GetOldRoute(), m.GetNewRoute())
	case interface{ GetChanges() []*api.Change }:
		for _, c := range m.GetChanges() {
			a.routes(c.GetRoute())
		}
	case *api.ListPathsResponse:
		for _, p := range m.GetPaths() {
			a.routes(p.GetRoute(), p.GetOldRoute(), p.GetNewRoute())
		}
	}
}

func (a annotator) events(events ...*api.Event) {
	for _, e := range events {
		if a.alerts != nil {
			e.Maintenance = a.alerts.Covering(e)
		}
		for _, s := range e.GetSuspects() {
			s.Name = a.name(s.GetAddress())
		}
	}
}

// routes names the hops of routes that have details, unless they are compact.
func (a annotator) routes(routes ...*api.Route) {
	for _, r := range routes {
		for i := range min(len(r.GetHops()), len(r.GetDetails())) {
			r.Details[i].Name = a.name(r.Hops[i])
		}
	}
}

func (a annotator) name(address string) string {
	if len(a.inventory.Ports) == 0 || address == "*" {
		return ""
	}
	addr, _ := route.ParseAddr(address)
	return a.inventory.name(addr)
}

// Annotations returns an interceptor that annotates every answer of the public API.
func (d *Desk) Annotations() connect.Interceptor { return interceptor{d} }

type interceptor struct{ desk *Desk }

func (i interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		res, err := next(ctx, req)
		if err == nil {
			i.desk.annotator().annotate(res.Any())
		}
		return res, err
	}
}

func (i interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		return next(ctx, annotatedStream{conn, i.desk})
	}
}

func (interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

type annotatedStream struct {
	connect.StreamingHandlerConn
	desk *Desk
}

func (s annotatedStream) Send(m any) error {
	s.desk.annotator().annotate(m)
	return s.StreamingHandlerConn.Send(m)
}

package oncall

import (
	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// annotator adds to answers what operators have said: the names and owners of hops, and which events were planned.
type annotator struct {
	territory
	alerts    *alert.State
	headlines bool
}

// annotator leaves out what it cannot decode. The calls that are about those settings report the failure.
func (d *Desk) annotator() (a annotator) {
	var names, alerts, networks []byte
	d.peek(func(c *catalog.State) {
		names, alerts, networks, a.origins = c.Setting(inventoryKey), c.Setting(alertsKey), c.Setting(networksKey), c.Origins()
	})
	a.networks, _ = d.networks.of(networks, decodeNetworks)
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
		a.page(m)
	}
}

// page names the hops of routes that have details, whether the page is compact or not.
func (a annotator) page(m *api.ListPathsResponse) {
	names := make([]string, len(m.GetHopTable()))
	for i, hop := range m.GetHopTable() {
		names[i] = a.name(hop)
	}
	for _, p := range m.GetPaths() {
		for _, r := range [...]*api.Route{p.GetRoute(), p.GetOldRoute(), p.GetNewRoute()} {
			a.routes(r)
			for i := range min(len(r.GetHopRefs()), len(r.GetDetails())) {
				r.Details[i].Name = names[r.HopRefs[i]]
			}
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
		a.cause(e.GetCause())
		e.Locality = a.locality(e.GetCause())
		for _, r := range e.GetRounds() {
			a.cause(r.GetCause())
			r.Locality = a.locality(r.GetCause())
		}
		if a.headlines {
			e.Headline = show.Headline(e)
		}
	}
}

// cause names a cause's ends. A link's near end becomes the port on the link itself, if the inventory has that.
func (a annotator) cause(c *api.Cause) {
	ends := c.GetEnds()
	if len(ends) == 2 && ends[0].GetRouterOnly() {
		if exit, ok := a.inventory.Exit(addrOf(ends[0]), addrOf(ends[1])); ok {
			ends[0].Address, ends[0].RouterOnly = exit.String(), false
		}
	}
	if hasPort(c) && a.inventory.Loopback(addrOf(ends[len(ends)-1])) {
		c.Sure = false // its router answers alike by every link, so all of them may have failed
	}
	for _, end := range ends {
		p := a.inventory.Ports[addrOf(end)]
		if end.GetRouterOnly() {
			p = p.RouterOnly()
		}
		if p.Router != "" || !end.GetRouterOnly() {
			end.Name = p.String()
		}
	}
}

func addrOf(s *api.Suspect) route.Addr {
	addr, _ := route.ParseAddr(s.GetAddress()) // the server has just spelt it
	return addr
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

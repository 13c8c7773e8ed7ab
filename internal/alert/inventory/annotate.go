package inventory

import (
	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// Annotator adds to answers what operators have said: the names and owners of hops, and which events were planned.
type Annotator struct {
	Territory
	alerts    *alert.State
	Headlines bool
	// topology names the hidden routers that the inventory lacks. It may be nil.
	topology *igp.Map
}

// Annotator leaves out what it cannot decode. The calls that are about those settings report the failure.
func (d *Book) Annotator() (a Annotator) {
	var names, networks []byte
	d.Peek(func(c *catalog.State) {
		names, networks, a.Origins = c.Setting(inventoryKey), c.Setting(networksKey), c.Origins()
	})
	a.Networks, _ = d.networks.Of(networks, decodeNetworks)
	a.Inventory, _ = d.inventory.Of(names, decodeInventory)
	a.alerts = d.PeekAlerts()
	a.diverted = a.alerts.Diverted()
	a.topology = d.PeekIGP().Map
	return a
}

func (a Annotator) Annotate(answer any) {
	switch m := answer.(type) {
	case interface{ GetEvents() []*api.Event }:
		a.Events(m.GetEvents()...)
	case *api.GetEventResponse:
		a.Events(m.GetEvent())
	case *api.GetRouteResponse:
		a.routes(m.GetRoute(), m.GetPredicted())
	case *api.ExplainPathResponse:
		a.Annotate(m.GetRoute())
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
func (a Annotator) page(m *api.ListPathsResponse) {
	names := make([]string, len(m.GetHopTable()))
	for i, hop := range m.GetHopTable() {
		names[i] = a.Name(hop)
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

func (a Annotator) Events(events ...*api.Event) {
	for _, e := range events {
		if a.alerts != nil {
			e.Maintenance = a.alerts.Covering(e)
		}
		for _, s := range e.GetSuspects() {
			s.Name = a.Name(s.GetAddress())
		}
		a.Cause(e.GetCause())
		e.Locality = a.Locality(e.GetCause())
		for _, r := range e.GetRounds() {
			a.Cause(r.GetCause())
			r.Locality = a.Locality(r.GetCause())
		}
		if a.Headlines {
			e.Headline = show.Headline(e)
		}
	}
}

// Cause names a cause's ends. A link's near end becomes the port on the link itself, if the inventory has that.
func (a Annotator) Cause(c *api.Cause) {
	ends := c.GetEnds()
	if len(ends) == 2 && ends[0].GetRouterOnly() {
		if exit, ok := a.Inventory.Exit(AddrOf(ends[0]), AddrOf(ends[1])); ok {
			ends[0].Address, ends[0].RouterOnly = exit.String(), false
		}
	}
	if HasPort(c) && !c.GetHidden() && a.Inventory.Loopback(AddrOf(ends[len(ends)-1])) {
		c.Sure = false // its router answers alike by every link, so all of them may have failed
	}
	for _, end := range ends {
		p := a.Inventory.Ports[AddrOf(end)]
		if end.GetRouterOnly() {
			p = p.RouterOnly()
		}
		if p.Router != "" || !end.GetRouterOnly() {
			end.Name = p.String()
		}
		if end.GetName() == "" && c.GetHidden() && a.topology != nil {
			end.Name = a.topology.NameOf(AddrOf(end))
		}
	}
}

func AddrOf(s *api.Suspect) route.Addr {
	addr, _ := route.ParseAddr(s.GetAddress()) // the server has just spelt it
	return addr
}

// routes names the hops of routes that have details, unless they are compact.
func (a Annotator) routes(routes ...*api.Route) {
	for _, r := range routes {
		for i := range min(len(r.GetHops()), len(r.GetDetails())) {
			r.Details[i].Name = a.Name(r.Hops[i])
		}
	}
}

func (a Annotator) Name(address string) string {
	if len(a.Inventory.Ports) == 0 || address == "*" {
		return ""
	}
	addr, _ := route.ParseAddr(address)
	return a.Inventory.Name(addr)
}

package wire

import (
	"cmp"
	"fmt"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
)

// Topology spells one.
func Topology(t igp.Topology) *api.Topology {
	out := &api.Topology{Areas: t.Areas}
	for _, r := range t.Routers {
		out.Routers = append(out.Routers, &api.TopologyRouter{Id: r.ID, Name: r.Name, Addresses: Addrs(r.Addrs), NoTransit: r.NoTransit, Area: r.Area, NoIpv6Transit: r.NoTransit6})
	}
	for _, l := range t.Links {
		out.Links = append(out.Links, TopologyLink(l))
	}
	return out
}

// TopologyLink spells one.
func TopologyLink(l igp.Link) *api.TopologyLink {
	end := func(e igp.End) *api.TopologyEnd {
		out := &api.TopologyEnd{Router: e.Router, Metric: e.Metric}
		if e.Addr.Answers() {
			out.Address = e.Addr.String()
		}
		return out
	}
	out := &api.TopologyLink{A: end(l.A), B: end(l.B)}
	for _, n := range l.Lanes {
		out.Lanes = append(out.Lanes, &api.TopologyLane{Area: n.Area, Ipv6: n.Six, AMetric: n.Metrics[0], BMetric: n.Metrics[1]})
	}
	return out
}

// ParseTopology reverses Topology, and checks it.
func ParseTopology(t *api.Topology) (_ igp.Topology, err error) {
	if len(t.GetRouters()) > igp.MostRouters || len(t.GetLinks()) > igp.MostLinks {
		return igp.Topology{}, igp.ErrTooLarge
	}
	parse := func(router, text string) route.Addr {
		addr, wrong := ParseAddr(text)
		if wrong != nil {
			err = cmp.Or(err, fmt.Errorf("router %.80q: %w", router, wrong))
		}
		return addr
	}
	end := func(e *api.TopologyEnd) igp.End {
		out := igp.End{Router: e.GetRouter(), Metric: e.GetMetric()}
		if e.GetAddress() != "" {
			out.Addr = parse(out.Router, e.GetAddress())
		}
		return out
	}
	var routers []igp.Router
	for _, r := range t.GetRouters() {
		out := igp.Router{ID: r.GetId(), Name: r.GetName(), NoTransit: r.GetNoTransit(), Role: igp.Role{Area: r.GetArea(), NoTransit6: r.GetNoIpv6Transit()}}
		for _, text := range r.GetAddresses() {
			out.Addrs = append(out.Addrs, parse(out.ID, text))
		}
		routers = append(routers, out)
	}
	var links []igp.Link
	for _, l := range t.GetLinks() {
		out := igp.Link{A: end(l.GetA()), B: end(l.GetB())}
		for _, n := range l.GetLanes() {
			out.Lanes = append(out.Lanes, igp.Lane{Area: n.GetArea(), Six: n.GetIpv6(), Metrics: [2]uint32{n.GetAMetric(), n.GetBMetric()}})
		}
		links = append(links, out)
	}
	if err != nil {
		return igp.Topology{}, err
	}
	return igp.New(routers, links, slices.Clone(t.GetAreas())...)
}

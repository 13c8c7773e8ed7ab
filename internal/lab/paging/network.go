package paging

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

// A path goes by its site's gateway and ingress router, a core router, a border router, and two routers of its customer.
// Every router answers from the port by which the probe came in, so a reroute changes the address of the router after it.
const (
	sites   = 2
	borders = 3
	ownAS   = 64500
	// bypass joins a core router to a border router while the link between them is down.
	bypass = "p9"
)

func gateway(site int) string   { return fmt.Sprint("gw", site) }
func ingress(site int) string   { return fmt.Sprint("pe", site) }
func coreOf(border int) string  { return fmt.Sprint("p", border%2) }
func borderAt(index int) string { return fmt.Sprint("br", index) }

// Customer has its own AS and /24, behind one border router.
type Customer struct {
	Number, Border, Hosts int
	// Listed puts it on the watchlist. Imported says that its first routes are imported, and not discovered.
	Listed, Imported bool
}

func (c Customer) name() string  { return fmt.Sprint("c", c.Number) }
func (c Customer) edge() string  { return fmt.Sprint("ce", c.Number) }
func (c Customer) inner() string { return fmt.Sprint("lan", c.Number) }
func (c Customer) asn() uint32   { return uint32(64540 + c.Number) }

func (c Customer) address(last int) route.Addr {
	return route.AddrOf(netip.AddrFrom4([4]byte{198, 19, byte(c.Number), byte(last)}))
}

func (c Customer) host(i int) route.Addr { return c.address(i + 1) }

// network is the truth of a story. Nothing changes it once it is built.
type network struct {
	*Story
	// ports has the address at the far end of each link, and routers the owner of each such address.
	ports     map[[2]string]route.Addr
	routers   map[string]string
	inventory []*api.Interface
}

func newNetwork(s *Story) *network {
	n := &network{Story: s, ports: map[[2]string]route.Addr{}, routers: map[string]string{}}
	for site := range sites {
		n.join("", gateway(site))
		n.join(gateway(site), ingress(site))
		n.join(ingress(site), coreOf(0))
		n.join(ingress(site), coreOf(1))
	}
	n.join(coreOf(0), bypass)
	n.join(coreOf(1), bypass)
	for border := range borders {
		n.join(coreOf(border), borderAt(border))
		n.join(bypass, borderAt(border))
	}
	for _, c := range s.Customers {
		n.join(borderAt(c.Border), c.edge())
		n.ports[[2]string{c.edge(), c.inner()}], n.routers[c.address(254).String()] = c.address(254), c.inner()
	}
	return n
}

// join gives a link its /31.
func (n *network) join(near, far string) {
	link := byte(len(n.ports))
	for side, ends := range [][2]string{{far, near}, {near, far}} {
		address := route.AddrOf(netip.AddrFrom4([4]byte{198, 18, link, byte(side)}))
		n.ports[ends], n.routers[address.String()] = address, ends[1]
		if ends[1] != "" {
			n.inventory = append(n.inventory, &api.Interface{Address: address.String(), Router: ends[1], Name: "to-" + ends[0], PrefixLength: 31})
		}
	}
}

// way returns the true route to a customer's host, at some time into the story.
func (n *network) way(site int, c Customer, host int, at time.Duration) route.Route {
	routers := []string{gateway(site), ingress(site), coreOf(c.Border), borderAt(c.Border), c.edge(), c.inner()}
	if slices.ContainsFunc(n.Faults, func(f Fault) bool { return f.Kind == Reroute && f.hits(c, host, at) }) {
		routers = slices.Insert(routers, 3, bypass)
	}
	r := route.Route{Stop: route.Reached}
	for _, f := range n.Faults {
		if f.Kind == Reroute || !f.hits(c, host, at) {
			continue
		}
		routers = routers[:1+slices.Index(routers, f.lastRouter(site, c))]
		if r.Stop, r.Code = f.Stop, f.Code; r.Stop == route.Loop {
			for len(routers) < 2*route.MaxHops {
				routers = append(routers, routers[len(routers)-2])
			}
		}
	}
	before := ""
	for _, router := range routers {
		r.Hops, before = append(r.Hops, n.ports[[2]string{before, router}]), router
	}
	if r.Stop == route.Reached {
		r.Hops = append(r.Hops, c.host(host))
	}
	return r
}

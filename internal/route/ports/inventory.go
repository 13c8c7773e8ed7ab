// Package ports resolves hops to routers, and ports to both ends of their link, by an operator's inventory.
//
// A router answers from the port by which a probe came in. So a hop names one link exactly, the one into it, and a path
// that leaves by a port never shows that port's address, but the one at the far end.
package ports

import (
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/route"
)

// Inventory holds what is known of some addresses. The zero value is empty.
type Inventory struct {
	Ports map[route.Addr]Port `cbor:"2,keyasint"`
	// Bits has the prefix lengths that were given.
	Bits map[route.Addr]int `cbor:"3,keyasint,omitempty"`
}

// Port is an interface of a router.
type Port struct {
	_                  struct{} `cbor:",toarray"`
	Router, Name, Site string
}

// String returns "router interface at site", or as much of it as is known.
func (p Port) String() string {
	name := strings.TrimSpace(p.Router + " " + p.Name)
	if name == "" || p.Site == "" {
		return name + p.Site
	}
	return name + " at " + p.Site
}

// RouterOnly leaves out which of the router's ports it is.
func (p Port) RouterOnly() Port { return Port{Router: p.Router, Site: p.Site} }

// Names returns all that the port may be called by: "core1", "core1 et-0/0/1", "core1:et-0/0/1", or as answers show it.
// A sub-interface, such as "et-0/0/1.100", also goes by "core1:et-0/0/1".
func (p Port) Names() []string {
	if p.Router == "" {
		return nil
	}
	names := []string{p.Router, p.RouterOnly().String(), p.Router + " " + p.Name, p.Router + ":" + p.Name, p.String()}
	if parent, isUnit := strings.CutSuffix(strings.TrimRight(p.Name, "0123456789"), "."); isUnit {
		names = append(names, p.Router+":"+parent)
	}
	return names
}

// Called reports whether a name is one of Names, in any case, and with the interface's kind in any maker's spelling.
func (p Port) Called(name string) bool {
	if len(name) < len(p.Router) || !strings.EqualFold(name[:len(p.Router)], p.Router) {
		return false // spares nearly all ports the making of their names
	}
	_, respelt := p.respelt(name)
	return respelt || slices.ContainsFunc(p.Names(), func(own string) bool { return strings.EqualFold(own, name) })
}

// respelt reports whether a name that begins with the router's goes on to name the port itself, or the one that it is a unit of.
func (p Port) respelt(name string) (itself, ok bool) {
	rest := name[min(len(p.Router), len(name)):]
	if p.Router == "" || p.Name == "" || rest == "" || rest[0] != ':' && rest[0] != ' ' {
		return false, false
	}
	said, own := ParseName(rest[1:]), ParseName(p.Name)
	itself = said.Covers(own) && said.unit == own.unit
	return itself, itself || said.Covers(own) && said.unit == ""
}

// Own returns, in order, the addresses of the router or port that has a name. A port with none gives those of its sub-interfaces.
func (inv Inventory) Own(name string) (addrs []route.Addr) {
	for addr, p := range inv.Ports {
		if p.Called(name) {
			addrs = append(addrs, addr)
		}
	}
	asSpelt := func(p Port) bool {
		return slices.ContainsFunc(p.Names(), func(own string) bool { return strings.EqualFold(own, name) })
	}
	itself := func(p Port) bool {
		is, _ := p.respelt(name)
		return is
	}
	for _, better := range []func(Port) bool{asSpelt, itself} {
		if worse := func(addr route.Addr) bool { return !better(inv.Ports[addr]) }; len(slices.DeleteFunc(slices.Clone(addrs), worse)) > 0 {
			addrs = slices.DeleteFunc(addrs, worse)
		}
	}
	slices.SortFunc(addrs, route.Addr.Compare)
	return addrs
}

// OneRouter reports whether two addresses are listed under the same router.
func (inv Inventory) OneRouter(a, b route.Addr) bool {
	return inv.Listed(a) && strings.EqualFold(inv.Ports[a].Router, inv.Ports[b].Router)
}

// Loopback reports whether an address is listed as on no link.
func (inv Inventory) Loopback(addr route.Addr) bool {
	bits, given := inv.Bits[addr]
	return given && bits == addr.IP().BitLen()
}

// Listed reports whether an address's router is known.
func (inv Inventory) Listed(addr route.Addr) bool { return inv.Ports[addr].Router != "" }

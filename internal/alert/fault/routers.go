package fault

import (
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
)

// routers tells which addresses are one router's, by the inventory and by what routes have shown.
type routers struct {
	ports.Inventory
	aliases map[route.Addr]route.Addr
}

// router has a name or, failing that, one of its addresses. The zero value is none.
type router struct {
	name string
	addr route.Addr
}

func (r routers) of(hop route.Addr) router {
	if name := r.Ports[hop].Router; name != "" {
		return router{name: strings.ToLower(name)}
	} else if alias, ok := r.aliases[hop]; ok {
		return router{addr: alias}
	} else if hop.Placeholder() {
		return router{}
	}
	return router{addr: hop}
}

// among returns a test of whether a hop is on the router of any of some others.
func (r routers) among(hops []route.Addr) func(route.Addr) bool {
	all := make([]router, len(hops))
	for i, hop := range hops {
		all[i] = r.of(hop)
	}
	return func(hop route.Addr) bool {
		its := r.of(hop)
		return its != router{} && slices.Contains(all, its)
	}
}

// learn notes that an address is the far end of one link, so the hops just before it are one router's.
func (r routers) learn(z route.Zone, dest route.Addr) {
	if !z.Join.Answers() || z.Join == dest || z.Join.Placeholder() || len(z.Old) == 0 || len(z.New) == 0 {
		return
	}
	was, is := r.of(z.Old[len(z.Old)-1]).addr, r.of(z.New[len(z.New)-1]).addr
	if !was.Answers() || !is.Answers() {
		return
	}
	for hop, alias := range r.aliases {
		if alias == is {
			r.aliases[hop] = was
		}
	}
	r.aliases[is] = was
}

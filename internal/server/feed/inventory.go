package feed

import (
	"iter"
	"regexp"
	"strings"
	"unicode"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
)

// inventory finds routers and their interfaces under the names by which their own messages call them.
type inventory struct {
	// byName has each router under its name in lower case, and under each shortening of that unless another shares it.
	byName    map[string]*router
	byAddress map[route.Addr]*router
}

// router holds interfaces by their number, and is known by the lowest of their addresses.
type router struct {
	ports map[string][]port
	addr  route.Addr
	all   []route.Addr
}

type port struct {
	ports.Name
	addr route.Addr
}

func newInventory(interfaces iter.Seq[*api.Interface]) *inventory {
	inv := &inventory{byName: map[string]*router{}, byAddress: map[route.Addr]*router{}}
	for in := range interfaces {
		addr, err := route.ParseAddr(in.GetAddress())
		name := strings.ToLower(in.GetRouter())
		if err != nil || name == "" {
			continue
		}
		if inv.byName[name] == nil {
			inv.byName[name] = &router{ports: map[string][]port{}, addr: addr}
		}
		r, p := inv.byName[name], port{ports.ParseName(in.GetName()), addr}
		if r.all = append(r.all, addr); addr.Compare(r.addr) < 0 {
			r.addr = addr
		}
		if inv.byAddress[addr] = r; p.Number != "" {
			r.ports[p.Number] = append(r.ports[p.Number], p)
		}
	}
	short := map[string][]*router{}
	for name, r := range inv.byName {
		for _, s := range shortenings(name) {
			short[s] = append(short[s], r)
		}
	}
	for name, routers := range short {
		if len(routers) == 1 {
			inv.byName[name] = routers[0]
		}
	}
	return inv
}

// engine matches what Junos adds to a router's name for each routing engine.
var engine = regexp.MustCompile(`-re[01]$`)

// shortenings returns a name with ever less of its domain, since any dot may begin that. It leaves an address as it is.
func shortenings(name string) []string {
	all := []string{name}
	for end := strings.LastIndex(name, "."); end > 0 && strings.ContainsFunc(name[:end], unicode.IsLetter); end = strings.LastIndex(name, ".") {
		name = name[:end]
		all = append(all, name)
	}
	if bare := engine.ReplaceAllString(name, ""); bare != name {
		all = append(all, bare)
	}
	return all
}

// routerAmong returns the first router that the words name, or nil.
func (inv *inventory) routerAmong(words []string) *router {
	for _, word := range words {
		if addr, err := route.ParseAddr(word); err == nil && inv.byAddress[addr] != nil {
			return inv.byAddress[addr]
		}
		// IOS XR writes "RP/0/RP0/CPU0:name:Jan".
		for part := range strings.SplitSeq(word, ":") {
			for _, name := range shortenings(part) {
				if r := inv.byName[name]; r != nil {
					return r
				}
			}
		}
	}
	return nil
}

// interfacesAmong returns the addresses of the interfaces that words name. Some routers put a space before the number.
func (r *router) interfacesAmong(words []string) (addrs []route.Addr) {
	for i, word := range words {
		names := readings(word)
		if i > 0 && strings.IndexFunc(word, unicode.IsDigit) == 0 && !strings.ContainsFunc(words[i-1], unicode.IsDigit) {
			names = append(names, words[i-1]+word)
		}
		for _, name := range names {
			if named := r.addressesOf(ports.ParseName(name)); len(named) > 0 {
				addrs = append(addrs, named...)
				break
			}
		}
	}
	return addrs
}

func (r *router) addressesOf(name ports.Name) (addrs []route.Addr) {
	for _, p := range r.ports[name.Number] {
		if name.Covers(p.Name) && len(addrs) < mostHops {
			addrs = append(addrs, p.addr)
		}
	}
	return addrs
}

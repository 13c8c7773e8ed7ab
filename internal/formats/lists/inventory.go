package lists

import (
	"errors"
	"fmt"

	"changewatch.dev/changewatch/internal/route"
)

// Interface names the router port that has an address.
type Interface struct {
	Addr               route.Addr
	Router, Name, Site string
}

// Inventory reads a table of address, router, interface and site. With a header, the columns may be in any order.
// An address may carry its prefix length, as router configurations write it.
func Inventory(path string) ([]Interface, error) { return load(path, parseInventory) }

func parseInventory(data []byte) (interfaces []Interface, err error) {
	seen := map[route.Addr]Interface{}
	err = eachRow(data, func(r row) error {
		port, err := r.port()
		if err != nil {
			return err
		}
		earlier, repeated := seen[port.Addr]
		if !repeated {
			seen[port.Addr], interfaces = port, append(interfaces, port)
		} else if earlier != port {
			return fmt.Errorf("%v is already listed, as interface %q of router %q at site %q", port.Addr, earlier.Name, earlier.Router, earlier.Site)
		}
		return nil
	})
	return whole(interfaces, err)
}

func (r row) port() (Interface, error) {
	prefix, err := parsePrefix(r.cell(r.key))
	if err != nil {
		return Interface{}, err
	}
	router, name, site := 1, 2, 3
	if r.header != nil {
		router = r.column("router", "router_name", "device", "hostname", "host", "node")
		name = r.column("interface", "interface_name", "ifname", "port")
		site = r.column("site", "site_name", "location", "pop")
	}
	if router < 0 || r.header == nil && r.key != 0 {
		return Interface{}, errors.New("cannot tell which column names the router: use the header address,router,interface,site")
	}
	return Interface{route.AddrOf(prefix.Addr()), r.cell(router), r.cell(name), r.cell(site)}, nil
}

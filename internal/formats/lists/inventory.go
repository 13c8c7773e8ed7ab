package lists

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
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

var routerNames = []string{"router", "router_name", "device", "device_name", "hostname", "host", "node"}

func (r row) port() (Interface, error) {
	prefix, err := parsePrefix(r.cell(r.key))
	if err != nil {
		return Interface{}, err
	}
	router, name, site := 1, 2, 3
	read := []int{r.column("mask", "netmask", "subnet_mask")} // which says no more than a prefix length does
	if r.header != nil {
		router = r.column(routerNames...)
		name = r.column("interface", "interface_name", "ifname", "port")
		site = r.column("site", "site_name", "location", "pop")
		read = append(read, router) // which may be named by its loopback address
	} else if _, err := r.onlyPrefix(false); err != nil {
		return Interface{}, err
	}
	if router < 0 || r.header == nil && (r.key != 0 || slices.ContainsFunc(r.cells[min(4, len(r.cells)):], filled)) {
		return Interface{}, errors.New("cannot tell which column names the router: use the header address,router,interface,site")
	}
	port := Interface{route.AddrOf(prefix.Addr()), r.cell(router), r.cell(name), r.cell(site)}
	return port, cmp.Or(r.secondAddress(beginsWithAddress, read...), r.aligned(), wire.CheckNames(port.Router, port.Name, port.Site))
}

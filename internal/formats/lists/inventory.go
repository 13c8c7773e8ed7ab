package lists

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Interface names the router port that has an address.
type Interface struct {
	Addr               route.Addr
	Router, Name, Site string
	// PrefixLength is that of its subnet, or zero if the table does not say.
	PrefixLength int
}

// Message returns it as requests hold it.
func (p Interface) Message() *api.Interface {
	return &api.Interface{Address: p.Addr.IP().String(), Router: p.Router, Name: p.Name, Site: p.Site, PrefixLength: uint32(p.PrefixLength)}
}

// Inventory reads a table of address, router, interface and site. With a header, the columns may be in any order.
// An address may carry its prefix length, as router configurations write it.
func Inventory(path string) ([]Interface, error) { return load(path, parseInventory) }

func parseInventory(data []byte) (interfaces []Interface, err error) {
	index, everywhere := map[route.Addr]int{}, map[route.Addr]bool{}
	err = eachRow(data, func(r row) error {
		port, err := r.port()
		if err != nil {
			return err
		}
		i, repeated := index[port.Addr]
		if !repeated {
			index[port.Addr], interfaces = len(interfaces), append(interfaces, port)
			return nil
		}
		earlier := &interfaces[i]
		if (port.Addr.IP().IsLinkLocalUnicast() || port.Addr.Placeholder()) && (earlier.Router != port.Router || earlier.Name != port.Name) {
			everywhere[port.Addr] = true // any port may have it, so it names none
			return nil
		}
		earlier.PrefixLength, port.PrefixLength = cmp.Or(earlier.PrefixLength, port.PrefixLength), cmp.Or(port.PrefixLength, earlier.PrefixLength)
		if earlier.PrefixLength != port.PrefixLength {
			return fmt.Errorf("%v is already listed, in a /%d", port.Addr, earlier.PrefixLength)
		} else if *earlier != port {
			return fmt.Errorf("%v is already listed, as interface %q of router %q at site %q", port.Addr, earlier.Name, earlier.Router, earlier.Site)
		}
		return nil
	})
	return whole(slices.DeleteFunc(interfaces, func(p Interface) bool { return everywhere[p.Addr] }), err)
}

var routerNames = []string{"router", "router_name", "device", "device_name", "hostname", "host", "node"}

// unitNames head the number of a sub-interface.
var unitNames = []string{"unit", "logical_unit", "subinterface", "sub_interface"}

func (r row) port() (Interface, error) {
	prefix, err := parsePrefix(r.cell(r.key))
	if err != nil {
		return Interface{}, err
	}
	router, name, site := 1, 2, 3
	mask := r.lengthColumn()
	read := []int{mask}
	if r.header != nil {
		router = r.columnLike(routerNames...)
		name = r.columnLike("interface", "interface_name", "ifname", "if_name", "intf", "iface", "port", "port_name", "ifdescr", "if_descr")
		site = r.columnLike("site", "site_name", "location", "pop")
		read = append(read, router) // which may be named by its loopback address
	}
	if err := r.lengthUnread(mask); err != nil && mask < 0 {
		return Interface{}, err
	}
	if router < 0 || r.header == nil && (r.key != 0 || slices.ContainsFunc(r.cells[min(4, len(r.cells)):], filled)) {
		return Interface{}, errors.New("cannot tell which column names the router: use the header address,router,interface,site")
	}
	port := Interface{route.AddrOf(prefix.Addr()), r.known(router), r.known(name), r.known(site), asn.Canonical(prefix).Bits()}
	port.Name = r.inSlot(port.Name)
	if unit, err := parseWhole(r.cell(r.column(unitNames...))); err == nil && port.Name != "" && !strings.Contains(port.Name, ".") {
		port.Name = fmt.Sprintf("%s.%d", port.Name, unit)
	}
	if !strings.Contains(r.cell(r.key), "/") {
		port.PrefixLength, err = parseMask(r.cell(mask), prefix.Addr())
	}
	_, errServer := wire.ParseInterface(port.Message())
	return port, cmp.Or(err, r.secondAddress(beginsWithAddress, read...), r.aligned(), errServer)
}

// columnLike is column, but if no name fits it also takes one such as "Local Interface" or "Site Code". A far end's does not fit.
func (r row) columnLike(names ...string) int {
	if i := r.column(names...); i >= 0 {
		return i
	}
	bare := row{header: slices.Clone(r.header)}
	for i, name := range bare.header {
		bare.header[i] = qualifier.ReplaceAllString(name, "")
	}
	return bare.column(names...)
}

var qualifier = regexp.MustCompile(`^(local|our|own|physical|logical|l3)_|_(name|code|label|number)$`)

// inSlot puts the numbers of its slot and subslot before a port that is given by its own number alone. Port 1 of each card is another port.
func (r row) inSlot(name string) string {
	if strings.IndexFunc(name, unicode.IsDigit) != 0 || strings.Contains(name, "/") {
		return name
	}
	for _, names := range [][]string{{"subslot", "sub_slot", "pic"}, {"slot", "card", "module", "fpc"}} {
		if slot, err := parseWhole(r.cell(r.columnLike(names...))); err == nil {
			name = fmt.Sprintf("%d/%s", slot, name)
		}
	}
	return name
}

// known is empty for a cell whose formula failed, or all such rows would be one router.
func (r row) known(i int) string {
	if beginsWithError(r.cell(i)) {
		return ""
	}
	return r.cell(i)
}

// parseMask reads "255.255.255.252", "/30" or "30". An empty cell gives zero.
func parseMask(cell string, of netip.Addr) (int, error) {
	if ip, err := netip.ParseAddr(cell); err == nil {
		if ones, bits := net.IPMask(ip.AsSlice()).Size(); bits == of.BitLen() {
			return ones, nil
		}
	}
	length, err := parseWhole(strings.TrimPrefix(cell, "/"))
	if err != nil && !absent(cell) || length > uint64(of.Unmap().BitLen()) {
		return 0, fmt.Errorf("%.80q is not a mask or a prefix length for %v", cell, of)
	}
	return int(length), nil
}

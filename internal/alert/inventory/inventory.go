// Package inventory keeps the names and owners that the operator has given to hops, and says in those terms where a fault is.
package inventory

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
)

const inventoryKey, inventoryFormat = "inventory", 1

// Book keeps the inventory and the networks. It is safe for concurrent use.
type Book struct {
	*host.Client
	inventory host.Decoded[Table]
	networks  host.Decoded[networks]
	drawn     drawn
}

type Table struct {
	Format int `cbor:"1,keyasint"`
	ports.Inventory
	// sorted holds the keys of Ports. It is not stored.
	sorted []route.Addr
}

func decodeInventory(data []byte) (inv Table, err error) {
	if len(data) == 0 {
		return inv, nil
	}
	if err = codec.Unmarshal(data, &inv); err == nil && inv.Format != inventoryFormat {
		err = fmt.Errorf("the inventory is stored in format %d, and this program reads format %d", inv.Format, inventoryFormat)
	}
	inv.sorted = slices.SortedFunc(maps.Keys(inv.Ports), route.Addr.Compare)
	return inv, err
}

func (inv Table) Name(addr route.Addr) string { return inv.Ports[addr].String() }

// BothEnds returns an address, and those that may be at the other end of its link if either is listed.
func (inv Table) BothEnds(addr route.Addr) []route.Addr {
	if far, _ := inv.Across(addr); inv.Listed(addr) {
		return append([]route.Addr{addr}, far...)
	} else if port, found := inv.Exit(route.Silent, addr); found {
		return []route.Addr{addr, port}
	}
	return []route.Addr{addr}
}

// Twins returns the public addresses that the same end of a link may have in the other IP version.
func (inv Table) Twins(addr route.Addr) (twins []route.Addr) {
	port := addr
	if !inv.Listed(addr) {
		port, _ = inv.Exit(route.Silent, addr)
	}
	if inv.Ports[port].Name == "" {
		return nil
	}
	for _, other := range inv.Own(inv.Ports[port].String()) {
		switch far, _ := inv.Across(other); {
		case other.Local() || other.IP().Is4() == addr.IP().Is4():
		case port == addr:
			twins = append(twins, other)
		default:
			twins = append(twins, far...)
		}
	}
	return twins
}

// WholeLink is bothEnds in both IP versions.
func (inv Table) WholeLink(addr route.Addr) []route.Addr {
	ends := inv.BothEnds(addr)
	for _, twin := range inv.Twins(addr) {
		for _, end := range inv.BothEnds(twin) {
			if !slices.Contains(ends, end) {
				ends = append(ends, end)
			}
		}
	}
	return ends
}

func (inv Table) message(addr route.Addr) *api.Interface {
	p := inv.Ports[addr]
	return &api.Interface{Address: addr.String(), Router: p.Router, Name: p.Name, Site: p.Site, PrefixLength: uint32(inv.Bits[addr])}
}

func (d *Book) ReadInventory(ctx context.Context) (Table, route.Time, error) {
	data, now, err := d.Setting(ctx, inventoryKey)
	if err != nil {
		return Table{}, 0, err
	}
	inv, err := d.inventory.Of(data, decodeInventory)
	return inv, now, err
}

// PeekPorts returns this server's own copy of the inventory, which may be old. It is empty if that cannot be decoded.
func (d *Book) PeekPorts() ports.Inventory {
	var data []byte
	d.Peek(func(c *catalog.State) { data = c.Setting(inventoryKey) })
	inv, _ := d.inventory.Of(data, decodeInventory)
	return inv.Inventory
}

// InventorySince returns the interfaces in no order with the inventory's version, or nil if that is still the one given.
func (d *Book) InventorySince(ctx context.Context, version []byte) (iter.Seq[*api.Interface], []byte, error) {
	data, _, err := d.Setting(ctx, inventoryKey)
	if err != nil || bytes.Equal(data, version) {
		return nil, version, err
	}
	inv, err := d.inventory.Of(data, decodeInventory)
	return func(yield func(*api.Interface) bool) {
		for addr := range inv.Ports {
			if !yield(inv.message(addr)) {
				return
			}
		}
	}, data, err
}

// SetInventory replaces the names of hops.
func (d *Book) SetInventory(ctx context.Context, req *api.SetInventoryRequest) (*api.Ack, error) {
	inv := Table{Format: inventoryFormat, Inventory: ports.Inventory{Ports: map[route.Addr]ports.Port{}, Bits: map[route.Addr]int{}}}
	for i, in := range req.GetInterfaces() {
		addr, err := wire.ParseInterface(in)
		if err != nil {
			return nil, host.Refuse(connect.CodeInvalidArgument, "interface %d: %w", i+1, err)
		}
		if bits := int(in.GetPrefixLength()); bits > 0 {
			inv.Bits[addr] = bits
		}
		inv.Ports[addr] = ports.Port{Router: in.GetRouter(), Name: in.GetName(), Site: in.GetSite()}
	}
	return host.Acked(d.Change(ctx, inventoryKey, func(route.Time, []byte) ([]byte, error) { return codec.Marshal(inv) }))
}

// ListInventory returns the named interfaces.
func (d *Book) ListInventory(ctx context.Context, req *api.ListInventoryRequest) (*api.ListInventoryResponse, error) {
	inv, now, err := d.ReadInventory(ctx)
	if err != nil {
		return nil, err
	}
	rest, err := wire.From(inv.sorted, req.GetPageToken(), wire.ParseAddr, route.Addr.Compare)
	if err != nil {
		return nil, err
	}
	res, search := &api.ListInventoryResponse{AsOf: wire.Stamp(now)}, strings.ToLower(req.GetSearch())
	for _, addr := range rest {
		p := inv.Ports[addr]
		if !strings.Contains(strings.ToLower(p.String()), search) && !p.Called(search) {
			continue
		}
		if wire.Full(len(res.Interfaces), req.GetPageSize()) {
			res.NextPageToken = addr.String()
			break
		}
		res.Interfaces = append(res.Interfaces, inv.message(addr))
		if len(res.Interfaces) == int(req.GetLimit()) {
			break
		}
	}
	return res, nil
}

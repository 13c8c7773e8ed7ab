package oncall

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
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/codec"
)

const inventoryFormat = 1

type inventory struct {
	Format int `cbor:"1,keyasint"`
	ports.Inventory
	// sorted holds the keys of Ports. It is not stored.
	sorted []route.Addr
}

func decodeInventory(data []byte) (inv inventory, err error) {
	if len(data) == 0 {
		return inv, nil
	}
	if err = codec.Unmarshal(data, &inv); err == nil && inv.Format != inventoryFormat {
		err = fmt.Errorf("the inventory is stored in format %d, and this program reads format %d", inv.Format, inventoryFormat)
	}
	inv.sorted = slices.SortedFunc(maps.Keys(inv.Ports), route.Addr.Compare)
	return inv, err
}

func (inv inventory) name(addr route.Addr) string { return inv.Ports[addr].String() }

// bothEnds returns an address, and those that may be at the other end of its link if either is listed.
func (inv inventory) bothEnds(addr route.Addr) []route.Addr {
	if far, _ := inv.Across(addr); inv.Listed(addr) {
		return append([]route.Addr{addr}, far...)
	} else if port, found := inv.Exit(route.Silent, addr); found {
		return []route.Addr{addr, port}
	}
	return []route.Addr{addr}
}

// twins returns the public addresses that the same end of a link may have in the other IP version.
func (inv inventory) twins(addr route.Addr) (twins []route.Addr) {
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

// wholeLink is bothEnds in both IP versions.
func (inv inventory) wholeLink(addr route.Addr) []route.Addr {
	ends := inv.bothEnds(addr)
	for _, twin := range inv.twins(addr) {
		for _, end := range inv.bothEnds(twin) {
			if !slices.Contains(ends, end) {
				ends = append(ends, end)
			}
		}
	}
	return ends
}

func (inv inventory) message(addr route.Addr) *api.Interface {
	p := inv.Ports[addr]
	return &api.Interface{Address: addr.String(), Router: p.Router, Name: p.Name, Site: p.Site, PrefixLength: uint32(inv.Bits[addr])}
}

func (d *Desk) readInventory(ctx context.Context) (inventory, route.Time, error) {
	data, now, err := d.setting(ctx, inventoryKey)
	if err != nil {
		return inventory{}, 0, err
	}
	inv, err := d.inventory.of(data, decodeInventory)
	return inv, now, err
}

// InventorySince returns the interfaces in no order with the inventory's version, or nil if that is still the one given.
func (d *Desk) InventorySince(ctx context.Context, version []byte) (iter.Seq[*api.Interface], []byte, error) {
	data, _, err := d.setting(ctx, inventoryKey)
	if err != nil || bytes.Equal(data, version) {
		return nil, version, err
	}
	inv, err := d.inventory.of(data, decodeInventory)
	return func(yield func(*api.Interface) bool) {
		for addr := range inv.Ports {
			if !yield(inv.message(addr)) {
				return
			}
		}
	}, data, err
}

// SetInventory replaces the names of hops.
func (d *Desk) SetInventory(ctx context.Context, req *api.SetInventoryRequest) (*api.Ack, error) {
	inv := inventory{Format: inventoryFormat, Inventory: ports.Inventory{Ports: map[route.Addr]ports.Port{}, Bits: map[route.Addr]int{}}}
	for i, in := range req.GetInterfaces() {
		addr, err := wire.ParseInterface(in)
		if err != nil {
			return nil, refuse(connect.CodeInvalidArgument, "interface %d: %w", i+1, err)
		}
		if bits := int(in.GetPrefixLength()); bits > 0 {
			inv.Bits[addr] = bits
		}
		inv.Ports[addr] = ports.Port{Router: in.GetRouter(), Name: in.GetName(), Site: in.GetSite()}
	}
	return acked(d.change(ctx, inventoryKey, func(route.Time, []byte) ([]byte, error) { return codec.Marshal(inv) }))
}

func acked(at route.Time, err error) (*api.Ack, error) {
	if err != nil {
		return nil, err
	}
	return &api.Ack{AsOf: wire.Stamp(at)}, nil
}

// ListInventory returns the named interfaces.
func (d *Desk) ListInventory(ctx context.Context, req *api.ListInventoryRequest) (*api.ListInventoryResponse, error) {
	inv, now, err := d.readInventory(ctx)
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

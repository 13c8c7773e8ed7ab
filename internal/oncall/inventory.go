package oncall

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/codec"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/wire"
)

const (
	inventoryFormat = 1
	longestName     = 128
)

type inventory struct {
	Format int                 `cbor:"1,keyasint"`
	Ports  map[route.Addr]port `cbor:"2,keyasint"`
}

type port struct {
	_                  struct{} `cbor:",toarray"`
	Router, Name, Site string
}

func decodeInventory(data []byte) (inv inventory, err error) {
	if len(data) == 0 {
		return inv, nil
	}
	if err = codec.Unmarshal(data, &inv); err == nil && inv.Format != inventoryFormat {
		err = fmt.Errorf("the inventory is stored in format %d, and this program reads format %d", inv.Format, inventoryFormat)
	}
	return inv, err
}

// name returns "router interface at site", or as much of it as is known.
func (inv inventory) name(addr route.Addr) string {
	p := inv.Ports[addr]
	name := strings.TrimSpace(p.Router + " " + p.Name)
	if name == "" || p.Site == "" {
		return name + p.Site
	}
	return name + " at " + p.Site
}

// routerOf returns the router that has an address, or "".
func (inv inventory) routerOf(address string) string {
	addr, _ := route.ParseAddr(address)
	return inv.Ports[addr].Router
}

func (inv inventory) hasRouter(name string) bool {
	for _, p := range inv.Ports {
		if name != "" && strings.EqualFold(p.Router, name) {
			return true
		}
	}
	return false
}

func (d *Desk) readInventory(ctx context.Context) (inventory, route.Time, error) {
	data, now, err := d.setting(ctx, inventoryKey)
	if err != nil {
		return inventory{}, 0, err
	}
	inv, err := d.inventory.of(data, decodeInventory)
	return inv, now, err
}

// SetInventory replaces the names of hops.
func (d *Desk) SetInventory(ctx context.Context, req *api.SetInventoryRequest) (*api.Ack, error) {
	inv := inventory{Format: inventoryFormat, Ports: map[route.Addr]port{}}
	for i, in := range req.GetInterfaces() {
		addr, err := wire.ParseAddr(in.GetAddress())
		if err != nil {
			return nil, refuse(connect.CodeInvalidArgument, "interface %d: %w", i+1, err)
		}
		if max(len(in.GetRouter()), len(in.GetName()), len(in.GetSite())) > longestName {
			return nil, refuse(connect.CodeInvalidArgument, "%s: a router, interface or site may have a name of %d bytes at most", addr, longestName)
		}
		inv.Ports[addr] = port{Router: in.GetRouter(), Name: in.GetName(), Site: in.GetSite()}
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
	res, search := &api.ListInventoryResponse{AsOf: wire.Stamp(now)}, strings.ToLower(req.GetSearch())
	for _, addr := range slices.SortedFunc(maps.Keys(inv.Ports), route.Addr.Compare) {
		if p := inv.Ports[addr]; strings.Contains(strings.ToLower(inv.name(addr)), search) {
			res.Interfaces = append(res.Interfaces, &api.Interface{Address: addr.String(), Router: p.Router, Name: p.Name, Site: p.Site})
			if len(res.Interfaces) == int(req.GetLimit()) {
				break
			}
		}
	}
	return res, nil
}

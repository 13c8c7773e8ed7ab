package inventory

import (
	"cmp"
	"context"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

const networksKey = "networks"

// networks is the operator's own ASes and their neighbours. It is stored as the request that sets it, in order.
type networks struct {
	sorted []*api.Network
	Own    []route.ASN
	told   map[route.Addr]route.ASN
}

func decodeNetworks(data []byte) (networks, error) {
	var stored api.SetNetworksRequest
	if err := proto.Unmarshal(data, &stored); err != nil {
		return networks{}, err
	}
	all := networks{sorted: stored.GetNetworks(), told: map[route.Addr]route.ASN{}}
	for _, n := range all.sorted {
		if n.GetRelation() == api.Relation_RELATION_OWN {
			all.Own = append(all.Own, route.ASN(n.GetAsn()))
		}
		for _, text := range n.GetAddresses() {
			addr, _ := wire.ParseAddr(text) // it was checked before it was stored
			all.told[addr] = route.ASN(n.GetAsn())
		}
	}
	return all, nil
}

// Customers returns the ASes that have that relation.
func (all networks) Customers() map[route.ASN]bool {
	customers := map[route.ASN]bool{}
	for _, n := range all.sorted {
		if n.GetRelation() == api.Relation_RELATION_CUSTOMER {
			customers[route.ASN(n.GetAsn())] = true
		}
	}
	return customers
}

// named returns an AS with its name and relation, if it has any.
func (all networks) named(as route.ASN) *api.Network {
	out := &api.Network{Asn: uint32(as)}
	if i, found := slices.BinarySearchFunc(all.sorted, out.Asn, func(n *api.Network, as uint32) int { return cmp.Compare(n.GetAsn(), as) }); found {
		out.Relation, out.Name = all.sorted[i].GetRelation(), all.sorted[i].GetName()
	}
	return out
}

var ErrNoNetworks = host.Refuse(connect.CodeFailedPrecondition, "your own AS is not known: name it with `changewatch networks load`")

func (d *Book) ReadNetworks(ctx context.Context) (networks, route.Time, error) {
	data, now, err := d.Setting(ctx, networksKey)
	if err != nil {
		return networks{}, 0, err
	}
	all, err := d.networks.Of(data, decodeNetworks)
	return all, now, err
}

// SetNetworks replaces the operator's own ASes and their neighbours.
func (d *Book) SetNetworks(ctx context.Context, req *api.SetNetworksRequest) (*api.Ack, error) {
	if err := wire.CheckNetworks(req.GetNetworks()); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	slices.SortFunc(req.GetNetworks(), func(a, b *api.Network) int { return cmp.Compare(a.GetAsn(), b.GetAsn()) })
	return host.Acked(d.Change(ctx, networksKey, func(route.Time, []byte) ([]byte, error) {
		return proto.Marshal(req)
	}))
}

// ListNetworks returns them.
func (d *Book) ListNetworks(ctx context.Context, _ *api.ListNetworksRequest) (*api.ListNetworksResponse, error) {
	all, now, err := d.ReadNetworks(ctx)
	if err != nil {
		return nil, err
	}
	return &api.ListNetworksResponse{AsOf: wire.Stamp(now), Networks: all.sorted}, nil
}

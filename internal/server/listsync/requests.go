package listsync

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/lists"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Cluster is the part of the API that takes lists.
type Cluster interface {
	UpdateDestinations(context.Context, *api.UpdateDestinationsRequest) (*api.Ack, error)
	UpdateExclusions(context.Context, *api.UpdateExclusionsRequest) (*api.Ack, error)
	SetOrigins(context.Context, *api.SetOriginsRequest) (*api.Ack, error)
	SetInventory(context.Context, *api.SetInventoryRequest) (*api.Ack, error)
	SetNetworks(context.Context, *api.SetNetworksRequest) (*api.Ack, error)
	SetWatchlist(context.Context, *api.SetWatchlistRequest) (*api.Ack, error)
}

// Exclusions reads a file as the request that adds them.
func Exclusions(path string) (*api.UpdateExclusionsRequest, error) {
	list, err := lists.Exclusions(path)
	req := &api.UpdateExclusionsRequest{}
	for _, prefix := range list {
		req.Add = append(req.Add, prefix.String())
	}
	return req, err
}

// Origins reads a prefix-to-AS table as the request that loads it.
func Origins(path string) (*api.SetOriginsRequest, error) {
	table, err := lists.Origins(path)
	if err != nil {
		return nil, err
	}
	return &api.SetOriginsRequest{Origins: OriginRows(table)}, nil
}

// OriginRows returns a table as requests hold it.
func OriginRows(table *asn.Table) (rows []*api.Origin) {
	for prefix, origin := range table.Rows() {
		rows = append(rows, &api.Origin{Prefix: prefix.String(), Asn: uint32(origin)})
	}
	return rows
}

// Inventory reads a table of interfaces as the request that loads it.
func Inventory(path string) (*api.SetInventoryRequest, error) {
	ports, err := lists.Inventory(path)
	req := &api.SetInventoryRequest{}
	for _, p := range ports {
		req.Interfaces = append(req.Interfaces, p.Message())
	}
	return req, err
}

// Networks reads a table of own and neighbouring ASes as the request that loads it.
func Networks(path string) (*api.SetNetworksRequest, error) {
	networks, err := lists.Networks(path)
	if err == nil {
		err = wire.CheckNetworks(networks)
	}
	return &api.SetNetworksRequest{Networks: networks}, err
}

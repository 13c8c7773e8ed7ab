package listsync

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/lists"
)

// Cluster is the part of the API that takes lists.
type Cluster interface {
	UpdateDestinations(context.Context, *api.UpdateDestinationsRequest) (*api.Ack, error)
	UpdateExclusions(context.Context, *api.UpdateExclusionsRequest) (*api.Ack, error)
	SetOrigins(context.Context, *api.SetOriginsRequest) (*api.Ack, error)
	SetInventory(context.Context, *api.SetInventoryRequest) (*api.Ack, error)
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

// Destinations reads a file as the request that adds them.
func Destinations(path string) (*api.UpdateDestinationsRequest, error) {
	list, err := lists.Destinations(path)
	return adding(list), err
}

func adding(list []lists.Destination) *api.UpdateDestinationsRequest {
	req := &api.UpdateDestinationsRequest{}
	for _, d := range list {
		req.Add = append(req.Add, &api.Destination{Address: d.Addr.String(), Labels: d.Labels})
	}
	return req
}

// Addresses returns those of some destinations.
func Addresses(list []*api.Destination) []string {
	addresses := make([]string, len(list))
	for i, d := range list {
		addresses[i] = d.GetAddress()
	}
	return addresses
}

// SendDestinations makes a request in parts, which keeps each call short however many vantage points it is for.
func SendDestinations(ctx context.Context, to Cluster, req *api.UpdateDestinationsRequest) (ack *api.Ack, err error) {
	ack = &api.Ack{}
	for _, part := range split(req) {
		if ack, err = to.UpdateDestinations(ctx, part); err != nil {
			break
		}
	}
	return ack, err
}

func split(req *api.UpdateDestinationsRequest) (parts []*api.UpdateDestinationsRequest) {
	const atOnce, bytesAtOnce = 20_000, 4 << 20
	for add := req.GetAdd(); len(add) > 0; {
		n := 0
		for size := 0; n < min(len(add), atOnce) && size < bytesAtOnce; n++ {
			size += proto.Size(add[n])
		}
		parts, add = append(parts, &api.UpdateDestinationsRequest{VantagePoints: req.GetVantagePoints(), Add: add[:n]}), add[n:]
	}
	for remove := range slices.Chunk(req.GetRemove(), atOnce) {
		parts = append(parts, &api.UpdateDestinationsRequest{VantagePoints: req.GetVantagePoints(), Remove: remove})
	}
	return parts
}

// Origins reads a prefix-to-AS table as the request that loads it.
func Origins(path string) (*api.SetOriginsRequest, error) {
	table, err := lists.Origins(path)
	if err != nil {
		return nil, err
	}
	req := &api.SetOriginsRequest{}
	for prefix, origin := range table.All() {
		req.Origins = append(req.Origins, &api.Origin{Prefix: prefix.String(), Asn: uint32(origin)})
	}
	return req, nil
}

// Inventory reads a table of interfaces as the request that loads it.
func Inventory(path string) (*api.SetInventoryRequest, error) {
	ports, err := lists.Inventory(path)
	req := &api.SetInventoryRequest{}
	for _, p := range ports {
		req.Interfaces = append(req.Interfaces, &api.Interface{Address: p.Addr.String(), Router: p.Router, Name: p.Name, Site: p.Site})
	}
	return req, err
}

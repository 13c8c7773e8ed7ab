package listsync

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/lists"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/target"
)

// Destinations reads a file as the request that adds them, and tells of the rows that it merged.
func Destinations(path string) (req *api.UpdateDestinationsRequest, warnings []string, err error) {
	l, err := readDestinations(path)
	return adding(l.rows), l.Warnings, err
}

func readDestinations(path string) (List, error) {
	var repeats target.Warnings
	rows, err := lists.Destinations(path)
	rows = target.Distinct(rows, &repeats)
	target.SetApart(rows, rows)
	req := asWritten(rows)
	return List{Kind: "destinations", Size: len(rows), Warnings: repeats.Sentences(), rows: rows, request: req, members: Addresses(req.GetAdd())}, err
}

func asWritten(rows []target.Row) *api.UpdateDestinationsRequest {
	req := &api.UpdateDestinationsRequest{}
	for _, r := range rows {
		req.Add = append(req.Add, &api.Destination{Address: r.String(), Labels: r.Labels})
	}
	return req
}

// adding puts the most specific first, so that no part of a long list has to move an earlier part's targets.
func adding(rows []target.Row) *api.UpdateDestinationsRequest {
	spread := func(r target.Row) int { return r.Prefix.Addr().BitLen() - r.Prefix.Bits() }
	return asWritten(slices.SortedStableFunc(slices.Values(rows), func(a, b target.Row) int { return spread(a) - spread(b) }))
}

// replacing returns the calls that load a list of destinations, given the members that have left it. One that begins where
// a row does goes in the same call, so that its address can pass to that row with its routes. The others go last.
func (l *List) replacing(gone []string) []*api.UpdateDestinationsRequest {
	first := func(member string) string {
		r, _ := wire.ParseDest(member) // it was parsed before it became one
		return r.First().String()
	}
	going := map[string][]string{}
	for _, member := range gone {
		going[first(member)] = append(going[first(member)], member)
	}
	parts := split(adding(l.rows))
	for _, part := range parts {
		for _, d := range part.GetAdd() {
			addr := first(d.GetAddress())
			part.Remove = append(part.Remove, going[addr]...)
			delete(going, addr)
		}
	}
	rest := slices.DeleteFunc(slices.Clone(gone), func(member string) bool { return going[first(member)] == nil })
	return append(parts, split(&api.UpdateDestinationsRequest{Remove: rest})...)
}

// NeedWants has the catalog record who wants each destination, if an earlier release did not. Without that, a list or a sync would remove what others added.
func NeedWants(ctx context.Context, host Host) error {
	var known bool
	if _, err := host.ReadCatalog(ctx, func(c *catalog.State) { known = c.Wanted() != nil }); known || err != nil {
		return err
	}
	_, err := host.Commit(ctx, &catalog.Entry{}) // any entry begins it
	return err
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
func SendDestinations(ctx context.Context, to Cluster, req *api.UpdateDestinationsRequest) (*api.Ack, error) {
	all, parts := &api.Ack{}, split(req)
	if len(parts) == 0 { // an earlier attempt may have left nothing to do, and the shards may still lack its edits
		parts = append(parts, req)
	}
	for _, part := range parts {
		ack, err := to.UpdateDestinations(ctx, part)
		if err != nil {
			return nil, err
		}
		all.AsOf, all.Warnings = ack.GetAsOf(), append(all.Warnings, ack.GetWarnings()...)
	}
	return all, nil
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

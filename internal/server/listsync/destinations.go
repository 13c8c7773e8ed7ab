package listsync

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/lists"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/target"
)

// Destinations reads a file as the request that adds them, and tells of the rows that it merged.
func Destinations(path string) (req *api.UpdateDestinationsRequest, warnings []string, err error) {
	l, err := readDestinations(path)
	return adding(l.rows, nil), l.Warnings, err
}

// readDestinations knows a list by the addresses that it would have in an empty cluster. Earlier releases sent just those,
// so a file whose prefixes are not in each other's way has the digest that it always had.
func readDestinations(path string) (List, error) {
	var repeats target.Warnings
	rows, err := lists.Destinations(path)
	rows = target.Distinct(rows, &repeats)
	target.SetApart(rows, rows)
	l, alone := List{Kind: "destinations", Size: len(rows), Warnings: repeats.Sentences(), rows: rows}, &api.UpdateDestinationsRequest{}
	targets, _ := new(target.Table).Add(rows, false, func(route.Addr) bool { return false }, &target.Warnings{})
	for i, r := range rows {
		l.members, alone.Add = append(l.members, r.String()), append(alone.Add, &api.Destination{Address: targets[i].String(), Labels: r.Labels})
	}
	l.request = alone
	return l, err
}

// adding puts the most specific first, so that no part of a long list has to move an earlier part's targets.
// An address stands apart from a prefix that is about to go, which would otherwise take it along.
func adding(rows, going []target.Row) *api.UpdateDestinationsRequest {
	rows = slices.Clone(rows)
	target.SetApart(rows, going)
	spread := func(r target.Row) int { return r.Prefix.Addr().BitLen() - r.Prefix.Bits() }
	slices.SortStableFunc(rows, func(a, b target.Row) int { return spread(a) - spread(b) })
	req := &api.UpdateDestinationsRequest{}
	for _, r := range rows {
		req.Add = append(req.Add, &api.Destination{Address: r.String(), Labels: r.Labels})
	}
	return req
}

// replacing returns the request that loads a list of destinations, given the members that have left it.
// An address has not left if the list only names it in another way now.
func (l *List) replacing(gone []string, alone *api.UpdateDestinationsRequest) *api.UpdateDestinationsRequest {
	named := make(map[string]target.Row, len(l.rows))
	for i, d := range alone.GetAdd() {
		if d.GetAddress() == l.rows[i].First().String() { // a prefix takes over no destination but its first host
			named[d.GetAddress()] = l.rows[i]
		}
	}
	var going, narrowed []target.Row
	for _, member := range gone {
		was, _ := wire.ParseDest(member) // it was parsed before it became one
		if now, found := named[was.First().String()]; !found || !was.Bare && (!was.Fixed() || !now.Fixed()) {
			going = append(going, was)
		} else if now.Bare && !was.Prefix.IsSingleIP() { // a bare address would leave the prefix listed
			narrowed = append(narrowed, was)
		}
	}
	req := adding(l.rows, append(narrowed, going...))
	for _, r := range going {
		req.Remove = append(req.Remove, r.String())
	}
	return req
}

// asSent returns the members as they were written to the cluster, in place of those before.
func (l *List) asSent(before []string) []string {
	if alone, ok := l.request.(*api.UpdateDestinationsRequest); ok {
		return union(Addresses(l.replacing(without(before, l.members), alone).GetAdd()))
	}
	return l.members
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

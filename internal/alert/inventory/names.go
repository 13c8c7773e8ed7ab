package inventory

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// resolver puts addresses in place of names. It reads the inventory only once it meets one.
type resolver struct {
	ctx       context.Context
	desk      *Book
	inventory Table
	err       error
}

// Resolve replaces the inventory's names in a request. What is not one is left for the call to refuse.
func (d *Book) Resolve(ctx context.Context, request any) error {
	r := &resolver{ctx: ctx, desk: d}
	switch req := request.(type) {
	case *api.ListPathsRequest:
		r.through(req)
		r.filter(req.GetFilter())
	case interface{ GetFilter() *api.PathFilter }:
		r.filter(req.GetFilter())
	case *api.GetRouteRequest:
		r.one(&req.Destination)
	case *api.GetHistoryRequest:
		r.one(&req.Destination)
	case *api.DiffRoutesRequest:
		r.one(&req.Destination)
	case *api.ExplainPathRequest:
		r.one(&req.Destination)
	case *api.TraceRequest:
		r.one(&req.Destination)
	case *api.UpdateExclusionsRequest:
		req.Add = r.each(req.GetAdd())
	}
	return r.err
}

// named returns nil unless the text is a name of the inventory.
func (r *resolver) named(text string) []route.Addr {
	if _, err := wire.ParsePrefix(text); err == nil || text == "" || r.err != nil {
		return nil
	}
	r.inventory, _, r.err = r.desk.ReadInventory(r.ctx)
	return r.inventory.Own(text)
}

func (r *resolver) filter(f *api.PathFilter) {
	if f != nil {
		r.one(&f.Prefix)
	}
}

func (r *resolver) one(text *string) {
	switch addrs := r.named(*text); len(addrs) {
	case 0:
	case 1:
		*text = addrs[0].String()
	default:
		r.err = host.Refuse(connect.CodeInvalidArgument, "%q has %d addresses, such as %s: name one, or its interface", *text, len(addrs), addrs[0])
	}
}

func (r *resolver) each(texts []string) (all []string) {
	met := map[string]bool{}
	for _, text := range texts {
		if _, err := wire.ParsePrefix(text); err == nil {
			all = append(all, text)
		} else if name := strings.ToLower(text); !met[name] { // a name that is repeated must not multiply the request
			addrs := r.named(text)
			if addrs == nil {
				return []string{text} // the call is refused for it, and looking up the rest could take hours
			}
			all, met[name] = append(all, wire.Addrs(addrs)...), true
		}
	}
	return all
}

// HintedHops returns what to probe for a hint that names a hop or the two ends of a link: single hops, or pairs.
func (d *Book) HintedHops(ctx context.Context, texts []string) (subjects [][]route.Addr, err error) {
	r, ends := &resolver{ctx: ctx, desk: d}, make([][]route.Addr, len(texts))
	for i, text := range texts {
		if ends[i] = r.named(text); ends[i] == nil {
			addr, err := wire.ParseAddr(text)
			if err != nil {
				return nil, cmp.Or(r.err, host.Refuse(connect.CodeInvalidArgument, "%q is neither an address nor a name in the inventory", text))
			}
			ends[i] = []route.Addr{addr}
		}
	}
	if len(ends) == 1 {
		return slices.Collect(slices.Chunk(ends[0], 1)), nil
	}
	if len(ends[0])*len(ends[1]) == 1 {
		return [][]route.Addr{slices.Concat(ends...)}, nil
	}
	// Each end answers the probes that come over the link.
	subjects = slices.Collect(slices.Chunk(r.inventory.EndsBetween(ends[0], ends[1]), 1))
	if len(subjects) == 0 {
		return nil, host.Refuse(connect.CodeInvalidArgument, "no interfaces of %q and %q share a subnet: name the two interfaces, or their addresses", texts[0], texts[1])
	}
	return subjects, nil
}

package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/shard"
)

// commonKey names the catalog's setting that holds the destinations of new vantage points, sorted.
const commonKey = "destinations"

// UpdateDestinations adds and removes destinations.
func (s *Server) UpdateDestinations(ctx context.Context, req *api.UpdateDestinationsRequest) (*api.Ack, error) {
	vps, errVPs := parseEach(req.GetVantagePoints(), wire.ParseVP)
	remove, errRemove := parseEach(req.GetRemove(), wire.ParseDest)
	add, labels, err := parseDestinations(req.GetAdd())
	if err := cmp.Or(errVPs, errRemove, err); err != nil {
		return nil, err
	}
	entries := map[int][]shard.Entry{}
	for index, names := range s.byShard(vps) {
		entries[index] = []shard.Entry{{Tracking: &shard.Tracking{VPs: names, Add: add, Remove: remove}}}
	}
	if len(vps) == 0 {
		// The list comes first, so that a vantage point that appears meanwhile gets the change one way or the other.
		if err := s.editCommon(ctx, add, remove); err != nil {
			return nil, err
		}
		for index := range s.leaders {
			entries[index] = []shard.Entry{{Tracking: &shard.Tracking{Add: add, Remove: remove}}}
		}
	} else if len(add) == 0 {
		if _, err := s.knownVantagePoints(ctx, req.GetVantagePoints()); err != nil {
			return nil, err
		}
	}
	if err := s.commitToShards(ctx, entries, nil); err != nil {
		return nil, err
	}
	entry := &catalog.Entry{Labels: labels}
	if len(vps) == 0 {
		entry.Removed = remove
	}
	if _, err := s.ReadCatalog(ctx, func(c *catalog.State) {
		entry.Returned = slices.DeleteFunc(slices.Clone(add), func(dest route.Addr) bool { return !c.Retired(dest) })
	}); err != nil {
		return nil, err
	}
	return s.commit(ctx, entry)
}

func parseDestinations(list []*api.Destination) (addrs []route.Addr, labels []catalog.Labelled, err error) {
	for _, d := range list {
		addr, err := wire.ParseDest(d.GetAddress())
		if err != nil {
			return nil, nil, invalid("%w", err)
		}
		if err := checkDestinationLabels(d.GetLabels()); err != nil {
			return nil, nil, invalid("%s: %w", addr, err)
		}
		if addrs = append(addrs, addr); len(d.GetLabels()) > 0 {
			labels = append(labels, catalog.Labelled{Dest: addr, Labels: d.GetLabels()})
		}
	}
	return addrs, labels, nil
}

func checkDestinationLabels(labels map[string]string) error {
	if text, given := labels[catalog.WeightLabel]; given {
		if _, ok := catalog.ParseWeight(text); !ok {
			return fmt.Errorf("the weight %.80q is not a plain number of zero or more", text)
		}
	}
	return wire.CheckLabels(labels)
}

func (s *Server) editCommon(ctx context.Context, add, remove []route.Addr) error {
	gone := map[route.Addr]bool{}
	for _, addr := range remove {
		gone[addr] = true
	}
	for {
		swap := &catalog.Swap{Key: commonKey}
		if _, err := s.ReadCatalog(ctx, func(c *catalog.State) { swap.Old = c.Setting(commonKey) }); err != nil {
			return err
		}
		list := slices.DeleteFunc(append(decodeCommon(swap.Old), add...), func(a route.Addr) bool { return gone[a] })
		slices.SortFunc(list, route.Addr.Compare)
		swap.New, _ = codec.Marshal(slices.Compact(list)) // plain data always encodes
		if out, err := s.Commit(ctx, &catalog.Entry{Swap: swap}); err != nil || out.Swapped {
			return err
		}
	}
}

func decodeCommon(setting []byte) (list []route.Addr) {
	_ = codec.Unmarshal(setting, &list) // only editCommon writes it, and until then it is empty
	return list
}

// welcome gives the common list to those of the vantage points that the shard does not have yet.
// It goes in the entry that adds them, so that no failover can come between the two.
func welcome(state *shard.State, vps []route.VP, common []byte) *shard.Tracking {
	vps = slices.DeleteFunc(slices.Clone(vps), func(vp route.VP) bool { return state.VP(vp) != nil })
	if len(vps) == 0 || len(common) == 0 {
		return nil
	}
	return &shard.Tracking{VPs: vps, Add: decodeCommon(common)}
}

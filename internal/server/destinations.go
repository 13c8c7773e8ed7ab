package server

import (
	"cmp"
	"context"
	"fmt"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/edit"
)

// UpdateDestinations adds and removes destinations.
func (s *Server) UpdateDestinations(ctx context.Context, req *api.UpdateDestinationsRequest) (*api.Ack, error) {
	vps, errVPs := parseEach(req.GetVantagePoints(), wire.ParseVP)
	remove, errRemove := parseEach(req.GetRemove(), wire.ParseDest)
	add, labels, err := parseDestinations(req.GetAdd())
	if err := cmp.Or(errVPs, errRemove, err); err != nil {
		return nil, err
	}
	if len(vps) > 0 && len(add) == 0 {
		if _, err := s.knownVantagePoints(ctx, req.GetVantagePoints()); err != nil {
			return nil, err
		}
	}
	return s.commitEdit(ctx, &catalog.Entry{Edit: &edit.Edit{VPs: vps, Add: add, Remove: remove}, Labels: labels})
}

func parseDestinations(list []*api.Destination) (addrs []route.Addr, labels []catalog.Labelled, err error) {
	labelled := map[route.Addr]bool{}
	for _, d := range list {
		addr, err := wire.ParseDest(d.GetAddress())
		if err != nil {
			return nil, nil, invalid("%w", err)
		}
		if err := checkDestinationLabels(d.GetLabels()); err != nil {
			return nil, nil, invalid("%s: %w", addr, err)
		}
		// The last row of an address counts, even if it has no labels.
		if addrs = append(addrs, addr); len(d.GetLabels()) > 0 || labelled[addr] {
			labelled[addr] = true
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

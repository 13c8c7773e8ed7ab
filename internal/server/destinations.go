package server

import (
	"cmp"
	"context"
	"fmt"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/target"
)

// UpdateDestinations adds and removes destinations.
func (s *Server) UpdateDestinations(ctx context.Context, req *api.UpdateDestinationsRequest) (*api.Ack, error) {
	vps, errVPs := parseEach(req.GetVantagePoints(), wire.ParseVP)
	remove, errRemove := parseEach(req.GetRemove(), wire.ParseDest)
	add, err := parseDestinations(req.GetAdd())
	if err := cmp.Or(errVPs, errRemove, err); err != nil {
		return nil, err
	}
	if len(vps) > 0 && len(add) == 0 {
		if _, err := s.knownVantagePoints(ctx, req.GetVantagePoints()); err != nil {
			return nil, err
		}
	}
	var repeats target.Warnings
	add = target.Distinct(add, &repeats)
	target.SetApart(add, add)
	if err := s.checkRoomForRows(add); err != nil {
		return nil, err
	}
	ack, err := s.commit(ctx, &catalog.Entry{Listing: &catalog.Listing{VPs: vps, Add: add, Remove: remove}})
	if err != nil {
		return nil, err
	}
	ack.Warnings = append(repeats.Sentences(), ack.Warnings...)
	return ack, nil
}

func parseDestinations(list []*api.Destination) ([]target.Row, error) {
	rows := make([]target.Row, len(list))
	for i, d := range list {
		r, err := wire.ParseDest(d.GetAddress())
		if err != nil {
			return nil, invalid("%w", err)
		}
		if err := checkDestinationLabels(d.GetLabels()); err != nil {
			return nil, invalid("%s: %w", r, err)
		}
		r.Labels = d.GetLabels()
		rows[i] = r
	}
	return rows, nil
}

func checkDestinationLabels(labels map[string]string) error {
	if text, given := labels[catalog.WeightLabel]; given {
		if _, ok := catalog.ParseWeight(text); !ok {
			return fmt.Errorf("the weight %.80q is not a plain number of zero or more", text)
		}
	}
	return wire.CheckLabels(labels)
}

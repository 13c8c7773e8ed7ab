package server

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"connectrpc.com/connect"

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
	if err := s.refuseAmbiguous(ctx, add, remove); err != nil {
		return nil, err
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

// refuseAmbiguous guards against the command lines of 0.1.0 and 0.2.0, which send a prefix as its first host, and name only their library.
// If a listed prefix begins with that address and is probed at another, nothing tells which of the two is meant.
func (s *Server) refuseAmbiguous(ctx context.Context, add, remove []target.Row) (refusal error) {
	if call, remote := connect.CallInfoForHandlerContext(ctx); !remote || !strings.HasPrefix(call.RequestHeader().Get("User-Agent"), "connect-go/") {
		return nil
	}
	bare := slices.DeleteFunc(slices.Concat(add, remove), func(r target.Row) bool { return !r.Bare })
	_, err := s.ReadCatalog(ctx, func(c *catalog.State) {
		for _, r := range bare {
			for wide := netip.PrefixFrom(r.Prefix.Addr().Prev(), r.Prefix.Bits()-1); wide.Bits() > 0 && wide == wide.Masked(); wide = netip.PrefixFrom(wide.Addr(), wide.Bits()-1) {
				if its, _ := c.Targets().Of(target.Row{Prefix: wide}); its != r.First() {
					refusal = refused("%v may stand for %v, which is probed at %v, so nothing was changed: use this release's command line, or send %v for the address itself", r, wide, its, r.Prefix)
					return
				}
			}
		}
	})
	return cmp.Or(err, refusal)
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

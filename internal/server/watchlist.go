package server

import (
	"context"
	"fmt"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// SetWatchlist replaces the watchlist, if it fits every vantage point's budget.
func (s *Server) SetWatchlist(ctx context.Context, req *api.SetWatchlistRequest) (*api.Ack, error) {
	rows, err := wire.ParseWatchlist(req.GetRows())
	if err != nil {
		return nil, invalid("%w", err)
	}
	ack := &api.Ack{}
	if len(rows) > 0 {
		if ack.Warnings, err = s.admitWatchlist(ctx, rows); err != nil {
			return nil, err
		}
	}
	now, err := s.Change(ctx, watchlist.Setting, func(route.Time, []byte) ([]byte, error) {
		if len(rows) == 0 {
			return nil, nil
		}
		return codec.Marshal(rows)
	})
	ack.AsOf = wire.Stamp(now)
	return ack, err
}

func (s *Server) admitWatchlist(ctx context.Context, rows []watchlist.Row) (warnings []string, _ error) {
	list, err := s.costWatchlist(ctx, rows)
	if err != nil {
		return nil, err
	}
	if r := list.GetReservation(); r.GetShare() > watchlist.MostShare {
		return nil, refused("nothing was changed, since the watchlist %s", overBudget(r))
	}
	for _, row := range list.GetRows() {
		if row.GetPaths() == 0 {
			warnings = append(warnings, fmt.Sprintf("No path that is probed matches %q.", row.GetDestinations()))
		}
	}
	return warnings, nil
}

func overBudget(r *api.Reservation) string {
	return fmt.Sprintf("needs %.0f probes a second at %s, which is %.1f%% of its budget, and only %.0f%% can be reserved: lengthen the intervals, list fewer destinations or raise the budget",
		r.GetProbesPerSecond(), r.GetVantagePoint(), 100*r.GetShare(), 100*watchlist.MostShare)
}

// ListWatchlist returns the rows, with what they cost.
func (s *Server) ListWatchlist(ctx context.Context, _ *api.ListWatchlistRequest) (*api.ListWatchlistResponse, error) {
	var rows []watchlist.Row
	now, err := s.ReadCatalog(ctx, func(c *catalog.State) { rows = c.Watchlist().Rows() })
	if err != nil || len(rows) == 0 {
		return &api.ListWatchlistResponse{AsOf: wire.Stamp(now)}, err
	}
	return s.costWatchlist(ctx, rows)
}

func (s *Server) costWatchlist(ctx context.Context, rows []watchlist.Row) (*api.ListWatchlistResponse, error) {
	list, err := s.ListVantagePoints(ctx, &api.ListVantagePointsRequest{})
	if err != nil {
		return nil, err
	}
	res, err := s.reserve(ctx, rows, list.GetVantagePoints())
	res.AsOf = list.GetAsOf()
	return res, err
}

// reserve sets some rows against the budgets of the vantage points.
func (s *Server) reserve(ctx context.Context, rows []watchlist.Row, vps []*api.VantagePoint) (*api.ListWatchlistResponse, error) {
	res, sum := &api.ListWatchlistResponse{}, &api.Reservation{}
	for _, r := range rows {
		res.Rows = append(res.Rows, wire.WatchlistRow(r))
	}
	all, err := s.Reserved(ctx, rows)
	for _, its := range all {
		at := slices.IndexFunc(vps, func(vp *api.VantagePoint) bool { return vp.GetName() == string(its.VP) })
		if at < 0 {
			continue
		}
		for i, paths := range its.Rows {
			res.Rows[i].Paths += uint64(paths)
		}
		sum.Paths, sum.Overdue = sum.Paths+its.Paths, sum.Overdue+its.Overdue
		if share := its.Probes / float64(vps[at].GetBudget()); share > sum.Share {
			sum.VantagePoint, sum.ProbesPerSecond, sum.Share, res.Reservation = string(its.VP), its.Probes, share, sum
		}
	}
	return res, err
}

// describeWatchlist adds it to the status. It may have ceased to fit, since a lower budget or a new destination is never refused for its sake.
func (s *Server) describeWatchlist(ctx context.Context, vps []*api.VantagePoint, res *api.GetStatusResponse) {
	var rows []watchlist.Row
	if s.replicas.Catalog(func(c *catalog.State) { rows = c.Watchlist().Rows() }); len(rows) == 0 || !res.GetReady() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, statusWait)
	defer cancel()
	list, err := s.reserve(ctx, rows, vps)
	if res.Watchlist = list.GetReservation(); err != nil {
		res.Problems = append(res.Problems, fmt.Sprintf("The watchlist's cost is not known: %v.", err))
	} else if share := res.Watchlist.GetShare(); share > watchlist.MostShare {
		res.Problems = append(res.Problems, fmt.Sprintf("The watchlist %s. Until then its intervals are %.1f times as long there.", overBudget(res.Watchlist), share/watchlist.MostShare))
	}
}

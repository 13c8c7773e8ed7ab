package listsync

import (
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/lists"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/target"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// Watchlist reads a file as the request that loads it.
func Watchlist(path string) (*api.SetWatchlistRequest, error) {
	rows, err := lists.Watchlist(path)
	return &api.SetWatchlistRequest{Rows: rows}, err
}

// Reserved returns how many of the listed destinations the listed watchlist gives an interval, and the probes a second that each vantage point needs for them.
func Reserved(all []List) (dests int, probes float64) {
	var listed []target.Row
	var rows []watchlist.Row
	for _, l := range all {
		if req, ok := l.request.(*api.SetWatchlistRequest); ok {
			rows, _ = wire.ParseWatchlist(req.GetRows()) // they were checked as they were read
		}
		listed = slices.Concat(listed, l.rows)
	}
	list := watchlist.New(rows, func(yield func(route.Addr, map[string]string) bool) {
		for _, r := range listed {
			if !yield(r.First(), r.Labels) {
				return
			}
		}
	})
	for _, r := range listed {
		if interval := list.Interval(r.First()); interval != 0 {
			dests, probes = dests+1, probes+watchlist.Cost(1, interval)
		}
	}
	return dests, probes
}

package wire

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

const (
	maxWatchlistRows = 1000
	// A trace through silence takes some seconds.
	shortestInterval, longestInterval = 10 * time.Second, time.Hour
)

// ParseWatchlist reads all the rows or none.
func ParseWatchlist(rows []*api.WatchlistRow) (out []watchlist.Row, _ error) {
	if len(rows) > maxWatchlistRows {
		return nil, fmt.Errorf("a watchlist may have %d rows at most, not %d: give the destinations a label", maxWatchlistRows, len(rows))
	}
	for _, row := range rows {
		r, err := ParseWatchlistRow(row)
		if err != nil {
			return nil, fmt.Errorf("%.80q: %w", row.GetDestinations(), err)
		}
		out = append(out, r)
	}
	return out, nil
}

// ParseWatchlistRow reads one.
func ParseWatchlistRow(row *api.WatchlistRow) (r watchlist.Row, err error) {
	if name, value, isLabel := strings.Cut(row.GetDestinations(), "="); !isLabel {
		if r.Prefix, err = ParsePrefix(row.GetDestinations()); err != nil {
			return r, errors.New("name the destinations by a label, such as customer=acme, or by an address or prefix")
		}
	} else if r.Name, r.Value = strings.TrimSpace(name), strings.TrimSpace(value); r.Name == "" || r.Value == "" {
		return r, errors.New("a label needs a name and a value, as in customer=acme")
	} else if err := CheckLabels(map[string]string{r.Name: r.Value}); err != nil {
		return r, err
	}
	if r.Interval = row.GetInterval().AsDuration(); row.GetInterval() != nil && (r.Interval < shortestInterval || r.Interval > longestInterval) {
		return r, fmt.Errorf("an interval is from 10s to 1h, not %v", r.Interval)
	}
	if r.Shape, err = ParsePackets(row.GetPackets()); err == nil && r.Shape == nil && r.Interval == 0 {
		err = errors.New("a row needs an interval, a protocol or a size")
	}
	return r, err
}

// WatchlistRow reverses ParseWatchlistRow.
func WatchlistRow(r watchlist.Row) *api.WatchlistRow {
	out := &api.WatchlistRow{Destinations: r.Name + "=" + r.Value, Packets: Packets(r.Shape)}
	if r.Interval != 0 {
		out.Interval = durationpb.New(r.Interval)
	}
	if r.Prefix.IsValid() {
		out.Destinations = r.Prefix.String()
	}
	return out
}

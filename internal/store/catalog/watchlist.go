package catalog

import (
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// Watchlist returns the one in force. The pointer changes only when a row or one of its destinations does, and may be kept.
func (s *State) Watchlist() *watchlist.List { return s.watchlist }

// WatchlistOf returns what that would be with other rows.
func (s *State) WatchlistOf(rows []watchlist.Row) *watchlist.List {
	if slices.EqualFunc(rows, s.watchlist.Rows(), watchlist.Row.Equal) {
		return s.watchlist
	}
	return watchlist.New(rows, maps.All(s.labels))
}

func (s *State) readWatchlist() {
	var rows []watchlist.Row
	_ = codec.Unmarshal(s.settings[watchlist.Setting], &rows) // it fails only if there is none
	s.watchlist = s.WatchlistOf(rows)
}

func (s *State) relabelWatchlist(changes []Labelled) {
	s.watchlist = s.watchlist.With(func(yield func(route.Addr, map[string]string) bool) {
		for _, l := range changes {
			if !yield(l.Dest, l.Labels) {
				return
			}
		}
	})
}

package lists

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
)

// Watchlist reads a CSV whose header names some of watchlistColumns, in any order.
func Watchlist(path string) ([]*api.WatchlistRow, error) { return load(path, parseWatchlist) }

var watchlistColumns = []string{"destinations", "interval", "protocol", "port", "size"}

// remarkColumns are passed over. Any other name is refused, since it may be a misspelt one.
var remarkColumns = []string{"", "note", "notes", "comment", "comments"}

func parseWatchlist(data []byte) (rows []*api.WatchlistRow, _ error) {
	s, err := readSheet(data, keyKind{is: func(cell string) bool { return isPrefix(cell) || strings.Contains(cell, "=") }})
	if err != nil {
		return nil, err
	}
	var header []string
	err = s.eachRecord(func(_ int, cells []string) (err error) {
		if header == nil {
			header, err = watchlistHeader(cells)
			return err
		}
		r := row{header: header, cells: cells, separator: s.separator}
		rows = append(rows, &api.WatchlistRow{})
		return cmp.Or(r.aligned(), readWatchlistRow(rows[len(rows)-1], r))
	})
	if err == nil && header == nil {
		err = errors.New("the file is empty: a watchlist without rows still has its header")
	}
	if err == nil {
		_, err = wire.ParseWatchlist(rows)
	}
	return whole(rows, err)
}

func watchlistHeader(cells []string) (names []string, _ error) {
	for _, cell := range cells {
		name := wire.LabelName(cell)
		if !slices.Contains(remarkColumns, name) && (!slices.Contains(watchlistColumns, name) || slices.Contains(names, name)) {
			return nil, fmt.Errorf("%.80q is no column, or is there twice: begin with a header of %s", cell, strings.Join(watchlistColumns, ","))
		}
		names = append(names, name)
	}
	return names, nil
}

func readWatchlistRow(out *api.WatchlistRow, r row) error {
	cell := func(name string) string { return strings.TrimSpace(r.cell(slices.Index(r.header, name))) }
	out.Destinations = cell("destinations")
	if text := cell("interval"); text != "" {
		interval, err := time.ParseDuration(text)
		if err != nil {
			return fmt.Errorf("the interval %.80q is not a time such as 30s or 5m", text)
		}
		out.Interval = durationpb.New(interval)
	}
	port, errPort := positive("port", cell("port"))
	size, errSize := positive("size", cell("size"))
	if cell("protocol") != "" || port != 0 || size != 0 {
		out.Packets = &api.Packets{Protocol: cell("protocol"), Port: port, Size: size}
	}
	_, err := wire.ParseWatchlistRow(out)
	return cmp.Or(errPort, errSize, err)
}

// positive reads a cell that may be empty.
func positive(name, text string) (uint32, error) {
	n, err := strconv.ParseUint(text, 10, 32)
	if text != "" && (err != nil || n == 0) {
		return 0, fmt.Errorf("the %s %.80q is not a number above zero", name, text)
	}
	return uint32(n), nil
}

package lists

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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

var watchlistKey = keyKind{
	what:  "header of " + strings.Join(watchlistColumns, ","),
	names: watchlistColumns[:1],
	is:    namesDestinations,
	inRow: func(cells []string) bool {
		return slices.ContainsFunc(cells, func(cell string) bool {
			interval, _ := time.ParseDuration(cell)
			return namesDestinations(cell) || interval != 0
		})
	},
	describes: func(names row) bool { return vetWatchlistHeader(names.header) != nil },
	vet:       vetWatchlistHeader,
}

// namesDestinations holds for a prefix or a label, but not for the first cell of a spreadsheet's "sep=,".
func namesDestinations(cell string) bool {
	_, value, _ := strings.Cut(cell, "=")
	return isPrefix(cell) || value != ""
}

func parseWatchlist(data []byte) (rows []*api.WatchlistRow, _ error) {
	s, err := readSheet(data, watchlistKey)
	if err != nil {
		return nil, err
	}
	err = s.eachRow(func(r row) error {
		if r.header == nil {
			return cmp.Or(vetWatchlistHeader(r.cells), errors.New("the file has no header"))
		}
		if _, comment := errors.AsType[*commentError](r.doubt); comment && r.key != len(r.cells)-1 {
			r.doubt = nil // of the cells that are read, only a label can hold a #
		}
		rows = append(rows, &api.WatchlistRow{})
		return cmp.Or(vetWatchlistHeader(r.header), r.aligned(), readWatchlistRow(rows[len(rows)-1], r))
	})
	if err == nil && rows == nil && !s.headed {
		err = errors.New("the file is empty: a watchlist without rows still has its header")
	}
	if err == nil {
		_, err = wire.ParseWatchlist(rows)
	}
	return whole(rows, err)
}

func vetWatchlistHeader(cells []string) error {
	names := columnNames(cells)
	for i, name := range names {
		if !slices.Contains(remarkColumns, name) && (!slices.Contains(watchlistColumns, name) || slices.Contains(names[:i], name)) {
			return fmt.Errorf("%.80q is no column, or is there twice: begin with a header of %s", cells[i], strings.Join(watchlistColumns, ","))
		}
	}
	return nil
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
	n, err := parseWhole(text)
	if text != "" && (err != nil || n == 0) {
		return 0, fmt.Errorf("the %s %.80q is not a number above zero", name, text)
	}
	return uint32(n), nil
}

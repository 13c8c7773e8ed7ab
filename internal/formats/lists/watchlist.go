package lists

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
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

func parseWatchlist(data []byte) (rows []*api.WatchlistRow, _ error) {
	table := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	table.Comment, table.TrimLeadingSpace = '#', true
	var header []string
	for {
		cells, err := table.Read()
		if errors.Is(err, io.EOF) {
			_, err = wire.ParseWatchlist(rows)
			return whole(rows, err)
		} else if err != nil {
			return nil, err
		}
		if header == nil {
			header, err = watchlistHeader(cells)
		} else {
			rows = append(rows, &api.WatchlistRow{})
			err = readWatchlistRow(rows[len(rows)-1], row{header: header, cells: cells})
		}
		if line, _ := table.FieldPos(0); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func watchlistHeader(cells []string) (names []string, _ error) {
	for _, cell := range cells {
		name := wire.LabelName(cell)
		if !slices.Contains(watchlistColumns, name) || slices.Contains(names, name) {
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

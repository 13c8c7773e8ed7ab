package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/server/listsync"
)

func init() {
	command("watchlist", "Operate", "Have some destinations traced on an interval, or with other packets.", &watchlistCmd{})
}

type watchlistCmd struct {
	List listWatchlistCmd `cmd:"" default:"withargs" help:"List the rows, and what they cost."`
	Load loadWatchlistCmd `cmd:"" help:"Replace the watchlist, unless it would take too much of a budget."`
}

type listWatchlistCmd struct{ remote }

func (c *listWatchlistCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.ListWatchlist, &api.ListWatchlistRequest{}, show.Watchlist)
}

type loadWatchlistCmd struct {
	remote
	File string `arg:"" help:"A CSV with a header, of destinations and any of interval, protocol, port and size; - for standard input."`
}

func (c *loadWatchlistCmd) Run(ctx context.Context) error {
	req, err := listsync.Watchlist(c.File)
	if err != nil {
		return err
	}
	return answer(ctx, &c.remote, c.api.SetWatchlist, req, func(w io.Writer, ack *api.Ack) {
		for _, warning := range ack.GetWarnings() {
			fmt.Fprintln(os.Stderr, "Warning:", warning)
		}
		fmt.Fprintf(w, "Rows in the watchlist: %d.\n", len(req.GetRows()))
	})
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/formats/lists"
	"changewatch.dev/changewatch/internal/formats/mrt"
	"changewatch.dev/changewatch/internal/server/listsync"
)

type syncCmd struct {
	remote
	File        string        `arg:"" optional:"" help:"An MRT dump of a table; - for standard input."`
	BMP         bool          `name:"bmp" help:"Take the table that routers have sent by BMP instead."`
	Traffic     string        `help:"A CSV of prefixes and their traffic, which become the weights." placeholder:"FILE"`
	Max         uint32        `help:"The most prefixes to track. By default as many as last time, or 250,000."`
	Keep        time.Duration `help:"How long a prefix is tracked after it has left the table." default:"24h"`
	DryRun      bool          `help:"Only say what would change."`
	AllowShrink bool          `xor:"once" help:"Take a table that has lost over a fifth of its prefixes."`
	Every       time.Duration `xor:"once" help:"Go on, and sync this often."`
}

func (c *syncCmd) Run(ctx context.Context) error {
	if c.BMP == (c.File != "") {
		return errors.New("name an MRT file, or give --bmp")
	}
	for {
		err := c.once(ctx)
		if c.Every <= 0 || refusedForGood(err) {
			return err
		} else if err != nil {
			fmt.Fprintf(os.Stderr, "Not synced, and trying again in %v: %v\n", c.Every, err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(c.Every):
		}
	}
}

func (c *syncCmd) once(ctx context.Context) (err error) {
	req := &api.SyncDestinationsRequest{Bmp: c.BMP, MaxPrefixes: c.Max, Keep: durationpb.New(c.Keep), DryRun: c.DryRun, AllowShrink: c.AllowShrink}
	if c.Traffic != "" {
		if req.Traffic, err = lists.Traffic(c.Traffic); err != nil {
			return err
		}
	}
	if c.File != "" {
		table, err := mrt.Read(c.File)
		if err != nil {
			return err
		}
		req.Routes = listsync.OriginRows(table)
	}
	return answer(ctx, &c.remote, c.api.SyncDestinations, req, func(w io.Writer, res *api.SyncDestinationsResponse) {
		if show.Sync(w, res); c.DryRun {
			fmt.Fprintln(w, "This was a dry run, and nothing was changed.")
		}
	})
}

package main

import (
	"context"
	"errors"

	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/cli/upload"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

func init() { command("import", "Files", "Load traceroute files into a cluster.", &importCmd{}) }

type importCmd struct {
	remote
	Files []string `arg:"" name:"file" sep:"none" help:"RIPE Atlas, scamper, mtr --json, traceroute or Changewatch files, plain or compressed; - is standard input."`
	VP    string   `name:"vp" help:"Take every trace as measured from this vantage point."`
}

func (c *importCmd) Run(ctx context.Context) error {
	if _, err := wire.ParseVP(c.VP); err != nil && c.VP != "" {
		return err
	}
	total, err := upload.New(c.api, route.VP(c.VP)).Files(ctx, c.Files)
	return errors.Join(err, report(&c.remote, total, show.Imported))
}

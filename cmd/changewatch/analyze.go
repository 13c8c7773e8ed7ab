package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"

	"changewatch.dev/changewatch/internal/formats/analyze"
	"changewatch.dev/changewatch/internal/route"
)

func init() {
	command("analyze", "Files", "Find routing events in traceroute files, with no cluster.", &analyzeCmd{})
}

type analyzeCmd struct {
	Files []string `arg:"" name:"file" help:"RIPE Atlas, scamper, mtr --json, traceroute or Changewatch files, plain or compressed; - is standard input."`
	VP    string   `name:"vp" help:"Take every trace as measured from this vantage point."`
	JSON  bool     `help:"Print JSON."`
}

// Run reports on whatever could be read, and then fails if any file was broken.
func (c *analyzeCmd) Run(ctx context.Context) error {
	summary, broken := analyze.Files(ctx, c.Files, route.VP(c.VP))
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if broken != nil && summary.Traces == 0 {
		return broken
	}
	if !c.JSON {
		return errors.Join(summary.Print(os.Stdout), broken)
	}
	out := json.NewEncoder(os.Stdout)
	out.SetIndent("", "  ")
	return errors.Join(out.Encode(summary), broken)
}

package main

import (
	"bufio"
	"context"
	"os"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() {
	command("changes", "Ask", "List every change of route in a span of time, event or not.", &changesCmd{})
}

type changesCmd struct {
	remote
	period
	pathFilter
}

func (c *changesCmd) Run(ctx context.Context) error {
	out := bufio.NewWriter(os.Stdout)
	for page, err := range c.api.Changes(ctx, &api.ListChangesRequest{Since: c.Since.stamp, Until: c.Until.stamp, Filter: c.message()}) {
		if err != nil {
			return err
		}
		show.Untraced(os.Stderr, page.GetEventIds())
		show.Watched(os.Stderr, page.GetWatched())
		for _, change := range page.GetChanges() {
			if !c.JSON {
				show.Change(out, change)
			} else if err := show.Line(out, page.GetAsOf(), change); err != nil {
				return err
			}
		}
		if err := out.Flush(); err != nil {
			return err
		}
	}
	return nil
}

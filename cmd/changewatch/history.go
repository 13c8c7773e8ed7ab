package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() { command("history", "Ask", "List the routes that a path has had.", &historyCmd{}) }

type historyCmd struct {
	remote
	onePath
	period
	Limit uint32 `help:"List the newest this many." default:"1000"`
}

func (c *historyCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.GetHistory, &api.GetHistoryRequest{
		VantagePoint: c.VP, Destination: c.Dest, Since: c.Since.stamp, Until: c.Until.stamp, Limit: c.Limit,
	}, show.History)
}

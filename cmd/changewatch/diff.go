package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() { command("diff", "Ask", "Compare a path's routes at two times.", &diffCmd{}) }

type diffCmd struct {
	remote
	onePath
	From moment `help:"The earlier time: RFC 3339, or a span before now such as 10m. By default, just before the last change." placeholder:"TIME"`
	To   moment `help:"The later time. By default, now." placeholder:"TIME"`
}

func (c *diffCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.DiffRoutes, &api.DiffRoutesRequest{
		VantagePoint: c.VP, Destination: c.Dest, From: c.From.stamp, To: c.To.stamp,
	}, show.Diff)
}

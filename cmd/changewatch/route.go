package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() { command("route", "Ask", "Show a path's route, now or at a past time.", &routeCmd{}) }

type routeCmd struct {
	remote
	onePath
	At moment `help:"The route at this time: RFC 3339, or a span before now such as 10m." placeholder:"TIME"`
}

func (c *routeCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.GetRoute, &api.GetRouteRequest{VantagePoint: c.VP, Destination: c.Dest, At: c.At.stamp}, show.Route)
}

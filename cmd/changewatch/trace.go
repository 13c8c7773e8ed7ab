package main

import (
	"context"
	"fmt"
	"io"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() {
	command("trace", "Operate", "Measure the route to any address now, within the budget.", &traceCmd{})
}

type traceCmd struct {
	remote
	onePath
}

func (c *traceCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.Trace, &api.TraceRequest{VantagePoint: c.VP, Destination: c.Dest}, func(w io.Writer, res *api.GetRouteResponse) {
		if show.Trace(w, res); res.GetOneOff() {
			fmt.Fprintln(w, "This path is not tracked, so its route was not stored.")
		}
	})
}

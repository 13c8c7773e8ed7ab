package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() { command("trace", "Operate", "Measure a path now, within the budget.", &traceCmd{}) }

type traceCmd struct {
	remote
	onePath
}

func (c *traceCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.Trace, &api.TraceRequest{VantagePoint: c.VP, Destination: c.Dest}, show.Trace)
}

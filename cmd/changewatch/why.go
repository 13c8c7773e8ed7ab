package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() { command("why", "Ask", "Explain why a path is in its state.", &whyCmd{}) }

type whyCmd struct {
	remote
	onePath
}

func (c *whyCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.ExplainPath, &api.ExplainPathRequest{VantagePoint: c.VP, Destination: c.Dest, Earlier: true}, show.Why)
}

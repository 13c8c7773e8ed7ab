package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/show"
)

func init() {
	command("event", "Ask", "Show one event: where, who is hit, and how sure that is.", &eventCmd{})
}

type eventCmd struct {
	remote
	ID  uint64 `arg:"" help:"The event's id."`
	Top uint32 `help:"How many vantage points, origins and labels to rank." default:"5"`
}

func (c *eventCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.GetEvent, &api.GetEventRequest{Id: c.ID, Top: c.Top}, show.Event)
}

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() {
	command("event", "Ask", "Show one event: what happened, who is hit, and whether it is over.", &eventCmd{})
}

type eventCmd struct {
	remote
	ID     eventID `arg:"" help:"The event's id."`
	Round  uint32  `help:"Show it as it was in this round of a flap."`
	Top    uint32  `help:"How many vantage points, origins and labels to rank." default:"5"`
	Report bool    `help:"Write a post-mortem page, which needs no other file and no server."`
	Output string  `short:"o" help:"Where to write the page; - for standard output. By default, event-ID.html." placeholder:"FILE"`
}

func (c *eventCmd) Run(ctx context.Context) error {
	if c.Report || c.Output != "" {
		name := fmt.Sprintf("event-%d.html", c.ID)
		if c.Round != 0 {
			name = fmt.Sprintf("event-%d-round-%d.html", c.ID, c.Round)
		}
		return c.writeReport(ctx, cmp.Or(c.Output, name))
	}
	return answer(ctx, &c.remote, c.api.GetEvent, &api.GetEventRequest{Id: uint64(c.ID), Round: c.Round, Top: c.Top, Effect: true, Watched: true}, show.Event)
}

func (c *eventCmd) writeReport(ctx context.Context, path string) error {
	page, err := c.api.GetReport(ctx, &api.DescribeEventRequest{Id: uint64(c.ID), Round: c.Round})
	if err != nil {
		return err
	}
	err = writeFile(path, func(w io.Writer) error {
		_, err := io.WriteString(w, page.GetHtml())
		return err
	})
	if err == nil && path != "-" {
		fmt.Printf("Wrote %s.\n", path)
	}
	return err
}

package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() { command("watch", "Ask", "Follow events as they open, grow and close.", &watchCmd{}) }

type watchCmd struct {
	remote
	MinPaths   uint32 `help:"Only events that moved at least this many paths."`
	Background bool   `help:"Also follow everyday changes at the edge."`
	Cursor     string `help:"Go on from this cursor. With --json each line has the one that follows it."`
}

func (c *watchCmd) Run(ctx context.Context) error {
	for shown := map[uint64]string{}; ; {
		for update, err := range c.api.Watch(ctx, &api.WatchEventsRequest{Cursor: c.Cursor, Effects: true, NoBackground: !c.Background}) {
			if ctx.Err() != nil {
				return nil
			}
			if err != nil && (c.Cursor == "" || refusedForGood(err)) {
				return err
			}
			if err != nil {
				fmt.Fprintf(os.Stderr, "Not current, and still trying: %v\n", err)
				time.Sleep(2 * time.Second)
				break
			}
			if err := c.print(os.Stdout, update, shown); err != nil {
				return err
			}
			c.Cursor = update.GetCursor()
		}
	}
}

// refusedForGood is true of a token that has ended, and of a cursor from before a restore.
func refusedForGood(err error) bool {
	final := []connect.Code{connect.CodeInvalidArgument, connect.CodeUnauthenticated, connect.CodePermissionDenied}
	return connect.IsWireError(err) && slices.Contains(final, connect.CodeOf(err))
}

// print passes over an event whose line would tell nothing new. shown holds the gist of each one's last line.
// A closed event may come again with its final counts.
func (c *watchCmd) print(w io.Writer, update *api.WatchEventsResponse, shown map[uint64]string) error {
	events := slices.DeleteFunc(slices.Clone(update.GetEvents()), func(e *api.Event) bool {
		return e.GetTally().GetReported() < c.MinPaths && shown[e.GetId()] == ""
	})
	for i, e := range events {
		last, gist, cursor := shown[e.GetId()], show.Gist(e), c.Cursor
		if i == len(events)-1 { // or a reader that stops before it would lose the rest
			cursor = update.GetCursor()
		}
		shown[e.GetId()] = gist
		if c.JSON {
			if err := show.LineWithCursor(w, update.GetAsOf(), cursor, e); err != nil {
				return err
			}
		} else if gist != last && (e.GetTally().GetReported() > 0 || e.GetStatus() != api.EventStatus_EVENT_STATUS_OPEN) {
			if _, err := fmt.Fprintf(w, "%s  %s\n", show.When(update.GetAsOf()), show.Standing(e)); err != nil {
				return err
			}
		}
	}
	return nil
}

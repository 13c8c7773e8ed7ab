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
}

func (c *watchCmd) Run(ctx context.Context) error {
	for cursor, shown := "", map[uint64]string{}; ; {
		for update, err := range c.api.Watch(ctx, &api.WatchEventsRequest{Cursor: cursor, Effects: true, NoBackground: !c.Background}) {
			if ctx.Err() != nil {
				return nil
			}
			if err != nil && (cursor == "" || refusedForGood(err)) {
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
			cursor = update.GetCursor()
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
	for _, e := range update.GetEvents() {
		last, gist := shown[e.GetId()], show.Gist(e)
		if e.GetTally().GetReported() < c.MinPaths && last == "" {
			continue
		}
		shown[e.GetId()] = gist
		if c.JSON {
			if err := show.Line(w, update.GetAsOf(), e); err != nil {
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

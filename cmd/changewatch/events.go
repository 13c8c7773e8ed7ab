package main

import (
	"context"
	"fmt"
	"io"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() { command("events", "Ask", "List routing events, newest first.", &eventsCmd{}) }

type eventsCmd struct {
	remote
	period
	pathFilter
	Status     []string `help:"Only events that are open, undone or settled."`
	Where      []string `help:"Only events inside your network, at its border, beyond it, or unknown."`
	Neighbour  asNumber `help:"Only events at your border with this AS, or in that neighbour." placeholder:"AS" aliases:"neighbor"`
	MinPaths   uint32   `help:"Only events that moved at least this many paths."`
	Background bool     `help:"Also list everyday changes at the edge, as a search by --prefix, --as, --label or --neighbour does."`
	Limit      uint32   `help:"List at most this many." default:"100"`
}

func (c *eventsCmd) Run(ctx context.Context) error {
	statuses, err := enums[api.EventStatus]("--status", c.Status)
	if err != nil {
		return err
	}
	sides, err := enums[api.Side]("--where", c.Where)
	if err != nil {
		return err
	}
	req := &api.ListEventsRequest{
		Statuses: statuses, Since: c.Since.stamp, Until: c.Until.stamp, Filter: c.message(), MinPaths: c.MinPaths, Coverage: true, Effects: true,
		NoBackground: !c.Background && !c.picksDestinations() && c.Neighbour == 0, OrAtAsn: true,
		Sides: sides, NeighbourAsn: uint32(c.Neighbour),
	}
	return answer(ctx, &c.remote, c.list, req, func(w io.Writer, list *api.ListEventsResponse) {
		if show.Events(w, list); req.GetNoBackground() {
			fmt.Fprintln(w, "Background changes are left out: --background lists them.")
		}
	})
}

// list joins pages up to the limit. The answer is as old as the first of them.
func (c *eventsCmd) list(ctx context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	all := &api.ListEventsResponse{}
	for {
		req.PageSize = min(c.Limit-uint32(len(all.Events)), 1000)
		page, err := c.api.ListEvents(ctx, req)
		if err != nil {
			return nil, err
		}
		if all.AsOf == nil {
			all.AsOf, all.Watched = page.GetAsOf(), page.GetWatched()
		}
		all.Events, all.NextPageToken = append(all.Events, page.GetEvents()...), page.GetNextPageToken()
		if len(all.Events) == 0 {
			all.Coverage = page.GetCoverage()
		} else {
			req.Coverage = false
		}
		if req.PageToken = page.GetNextPageToken(); req.PageToken == "" || len(all.Events) >= int(c.Limit) {
			return all, nil
		}
	}
}

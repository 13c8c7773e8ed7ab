package main

import (
	"context"
	"os"
	"slices"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/formats/export"
)

type exportEventsCmd struct {
	exportFlags
	period
	pathFilter
	Background bool `help:"Also everyday changes at the edge, as with --prefix, --as or --label."`
}

func (c *exportEventsCmd) Run(ctx context.Context) error {
	req := &api.ListEventsRequest{
		Since: c.Since.stamp, Until: c.Until.stamp, Filter: c.message(), MinPaths: 1, Coverage: true, NoBackground: !c.Background && !c.picksDestinations(),
		OrAtAsn: true,
	}
	return exportRows(c.exportFlags, export.Rounds, func(rows export.Writer[export.Round]) error {
		for more := true; more; more = req.PageToken != "" {
			page, err := c.api.ListEvents(ctx, req)
			if err != nil {
				return err
			}
			show.Watched(os.Stderr, page.GetWatched())
			for _, e := range page.GetEvents() {
				if err := c.writeRounds(ctx, rows, e); err != nil {
					return err
				}
			}
			req.PageToken = page.GetNextPageToken()
		}
		return nil
	})
}

func (c *exportEventsCmd) writeRounds(ctx context.Context, rows export.Writer[export.Round], latest *api.Event) error {
	for _, r := range slices.Backward(latest.GetRounds()) {
		if r.GetPaths() == 0 {
			continue
		}
		filter := c.message()
		if r.Presence != nil { // it was at the AS, so it counts with its paths to any origin
			filter.Asn = 0
		}
		res, err := c.api.GetEvent(ctx, &api.GetEventRequest{Id: latest.GetId(), Round: r.GetNumber(), Filter: filter, Effect: true})
		if connect.CodeOf(err) == connect.CodeNotFound || res.GetMergedFrom() != 0 {
			continue // it has been merged or has aged out since it was listed
		} else if err != nil {
			return err
		}
		e := res.GetEvent()
		if latest.GetAtAsn() && e.GetTally().GetReported() == 0 {
			continue // only other rounds were at the AS
		}
		x, neighbour := e.GetEffect(), e.GetLocality().GetNeighbour()
		row := export.Round{
			Event: e.GetId(), Round: e.GetRound(), Status: api.Name(latest.GetStatus()), Began: e.GetBeganAt().AsTime(), Background: e.GetBackground(), Maintenance: e.GetMaintenance(),
			Paths: e.GetTally().GetReported(), Verified: e.GetTally().GetStates()["changed"], Unreachable: x.GetUnreachable(), Unknown: x.GetUnknown(), Weight: res.GetWeight(),
			Place: show.Link(e.GetCause()), Sure: e.GetCause().GetSure(), Headline: e.GetHeadline(),
			Side: api.Name(e.GetLocality().GetSide()), Neighbour: neighbour.GetAsn(), Relation: api.Name(neighbour.GetRelation()),
		}
		if e.GetClosedAt() != nil {
			row.Closed = e.GetClosedAt().AsTime()
		}
		for _, share := range x.GetHit() {
			row.Hit = append(row.Hit, share.GetName())
		}
		if err := rows.Write(row); err != nil {
			return err
		}
	}
	return nil
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() {
	command("paths", "Ask", "List the paths of an event, or those through a hop.", &pathsCmd{})
}

// pathChoice holds the flags that say which paths to list.
type pathChoice struct {
	pathFilter
	Event       eventID  `help:"The paths that this event accounts for." placeholder:"ID"`
	ExposedBy   eventID  `help:"The paths that this event did not move, though it hit another equal-cost branch of a balancer that they cross." placeholder:"ID"`
	Round       uint32   `help:"With --event: those of this round of a flap."`
	Unreachable bool     `help:"Only the paths that are refused, looping or dark now, by their own traces. With --event: those that it left so, traced or not."`
	Through     string   `help:"The paths that cross this hop, or a router or interface of the inventory." placeholder:"HOP"`
	ZonesOf     []string `help:"The paths that crossed the zones of one change in a path's history." placeholder:"VP,DEST,TIME"`
	State       []string `help:"Only paths in these states, such as changed,inferred_changed."`
	At          moment   `help:"Go by the routes of this time: RFC 3339, or a span before now such as 10m." placeholder:"TIME"`
}

func (p pathChoice) request() (*api.ListPathsRequest, error) {
	states, err := enums[api.PathState]("--state", p.State)
	if err != nil {
		return nil, err
	}
	req := &api.ListPathsRequest{EventId: uint64(p.Event), Through: p.Through, States: states, At: p.At.stamp, Filter: p.message(), ExposedBy: uint64(p.ExposedBy)}
	if req.Round, req.Unreachable = p.Round, p.Unreachable; p.Round != 0 && p.Event == 0 && p.ExposedBy == 0 {
		return nil, errors.New("--round needs --event")
	}
	if p.ZonesOf != nil {
		var at moment
		if len(p.ZonesOf) != 3 {
			return nil, errors.New("--zones-of takes a vantage point, a destination and a time, with commas between")
		}
		if err := at.UnmarshalText([]byte(p.ZonesOf[2])); err != nil {
			return nil, err
		}
		req.ZonesOf = &api.ChangeKey{VantagePoint: p.ZonesOf[0], Destination: p.ZonesOf[1], At: at.stamp}
	}
	return req, nil
}

type pathsCmd struct {
	remote
	pathChoice
	Routes  bool `help:"Show each path's routes."`
	Count   bool `help:"Only count the paths."`
	NotBack bool `help:"With --event: the paths that are not known to be back on their routes from before it."`
	Limit   int  `help:"Stop after this many paths."`
}

func (c *pathsCmd) Run(ctx context.Context) error {
	req, err := c.request()
	if err != nil {
		return err
	}
	if err := c.warnIfBehind(ctx, os.Stderr, req); err != nil {
		return err
	}
	c.warnIfHidden(ctx, os.Stderr, req)
	if c.NotBack {
		if c.Event == 0 || c.ExposedBy != 0 || c.Count || c.Limit > 0 || req.GetUnreachable() || len(c.State) > 0 || req.GetAt() != nil || req.GetZonesOf() != nil {
			return errors.New("--not-back needs --event, and takes no other flag but --routes, --round, --through and the filters on a path's ends")
		}
		return c.listUnreturned(ctx, &api.ListUnreturnedRequest{
			EventId: req.GetEventId(), Round: req.GetRound(), Filter: req.GetFilter(), Through: req.GetThrough(), Routes: c.Routes,
		})
	}
	if c.Count {
		count := c.api.CountPaths
		if c.Unreachable || c.Event != 0 && c.Through != "" {
			count = c.countListed
		}
		return answer(ctx, &c.remote, count, req, func(w io.Writer, n *api.CountPathsResponse) {
			fmt.Fprintln(w, n.GetPaths())
			show.Watched(os.Stderr, n.GetWatched())
		})
	}
	req.Routes = c.Routes
	if c.Limit > 0 && c.Limit < 1000 {
		req.PageSize = uint32(c.Limit)
	}
	pages := func(yield func(*api.ListPathsResponse, error) bool) {
		for page, err := range c.api.Paths(ctx, req) {
			if show.Watched(os.Stderr, page.GetWatched()); !yield(page, err) {
				return
			}
		}
	}
	return show.Paths(os.Stdout, pages, c.Limit, c.JSON)
}

// countListed is for paths that no index counts. Reading millions of them takes longer than one call may.
func (c *pathsCmd) countListed(ctx context.Context, req *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	count := &api.CountPathsResponse{}
	for page, err := range c.api.Paths(ctx, req) {
		if err != nil {
			return nil, err
		}
		count.Add(page)
	}
	return count, nil
}

// warnIfBehind says so if a list of an event's paths may be partial. Ask before listing: a shard may catch up half way through.
func (r *remote) warnIfBehind(ctx context.Context, w io.Writer, req *api.ListPathsRequest) error {
	if req.GetEventId() == 0 {
		return nil
	}
	res, err := r.api.GetEvent(ctx, &api.GetEventRequest{
		Id: req.GetEventId(), Round: req.GetRound(), Filter: &api.PathFilter{VantagePoint: req.GetFilter().GetVantagePoint()}, Watched: true,
	})
	if len(res.GetWatched().GetGaps()) > 0 {
		show.Watched(w, res.GetWatched())
	}
	if n := res.GetEvent().GetTally().GetShardsLost(); n > 0 {
		fmt.Fprintf(w, "Warning: this may be partial, since data was lost in %s.\n", show.Count(n, "shard"))
	}
	if n := res.GetEvent().GetTally().GetShardsBehind(); n > 0 {
		fmt.Fprintf(w, "Warning: this may be partial, since the event as it now stands has yet to reach %s. Ask again in a moment.\n", show.Count(n, "shard"))
	}
	return err
}

// warnIfHidden keeps an empty list of the paths through a hop from passing for all that it carries.
func (r *remote) warnIfHidden(ctx context.Context, w io.Writer, req *api.ListPathsRequest) {
	if req.GetThrough() == "" || req.GetEventId() != 0 || req.GetAt() != nil {
		return
	}
	// The listing itself reports what is wrong with the request.
	if n, err := r.api.CountPaths(ctx, req); err != nil || n.GetPaths() > 0 {
		return
	}
	if res, _ := r.api.GetImpact(ctx, &api.GetImpactRequest{Hop: req.GetThrough(), Filter: req.GetFilter()}); res.GetCannotTell() {
		fmt.Fprintln(w, "Warning: cannot tell what it carries. No route shows it, but it may be hidden in a tunnel.")
	}
}

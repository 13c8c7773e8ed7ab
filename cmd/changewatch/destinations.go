package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/server/listsync"
)

func init() {
	command("destinations", "Operate", "List, add and remove destinations, or take them from BGP.", &destinationsCmd{Remove: destinationListCmd{remove: true}})
}

type destinationsCmd struct {
	List   listDestinationsCmd `cmd:"" default:"withargs" help:"List the destinations."`
	Sync   syncCmd             `cmd:"" help:"Bring the destinations and origins in line with a BGP table."`
	Add    destinationListCmd  `cmd:"" help:"Track the destinations in a file. Their routes are then discovered."`
	Remove destinationListCmd  `cmd:"" help:"Stop tracking the destinations in a file. Their history stays."`
}

type listDestinationsCmd struct {
	remote
	pathFilter
}

func (c *listDestinationsCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.Destinations, c.message(), show.Destinations)
}

type destinationListCmd struct {
	remote
	File string   `arg:"" help:"Addresses or prefixes, one a line or as CSV with labels; - for standard input."`
	VP   []string `name:"vp" help:"Only at these vantage points. By default at all, and at those that come later."`
	vpSelector
	remove bool
}

func (c *destinationListCmd) Run(ctx context.Context) error {
	req, repeats, err := listsync.Destinations(c.File)
	if err == nil {
		c.VP, err = c.and(ctx, &c.remote, c.VP)
	}
	if err != nil {
		return err
	}
	if req.VantagePoints = c.VP; c.remove {
		req.Add, req.Remove = nil, listsync.Addresses(req.Add)
		return c.drop(ctx, req)
	}
	ack, err := listsync.SendDestinations(ctx, c.api, req)
	if err != nil {
		return err
	}
	ack.Warnings = append(repeats, ack.Warnings...)
	return c.report(ack, say("Destinations added: %d.", len(req.Add)))
}

func (c *destinationListCmd) report(ack *api.Ack, done func(io.Writer, *api.Ack)) error {
	for _, warning := range ack.GetWarnings() {
		fmt.Fprintln(os.Stderr, "Warning:", warning)
	}
	return report(&c.remote, ack, done)
}

// drop gives the count of paths, since a destination that was never tracked is no error. Others may be changing it too.
func (c *destinationListCmd) drop(ctx context.Context, req *api.UpdateDestinationsRequest) error {
	before, errBefore := c.api.CountPaths(ctx, &api.ListPathsRequest{})
	ack, err := listsync.SendDestinations(ctx, c.api, req)
	if err != nil {
		return err
	}
	after, errAfter := c.api.CountPaths(ctx, &api.ListPathsRequest{})
	done := say("Saved. The cluster had %s before, and has %s now.", show.Count(before.GetPaths(), "path"), show.Count(after.GetPaths(), "path"))
	if errBefore != nil || errAfter != nil {
		done = say("Saved.")
	}
	return c.report(ack, done)
}

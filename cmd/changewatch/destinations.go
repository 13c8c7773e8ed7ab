package main

import (
	"context"

	"changewatch.dev/changewatch/internal/listsync"
)

func init() {
	command("destinations", "Operate", "Add and remove destinations.", &destinationsCmd{Remove: destinationListCmd{remove: true}})
}

type destinationsCmd struct {
	Add    destinationListCmd `cmd:"" help:"Track the destinations in a file. Their routes are then discovered."`
	Remove destinationListCmd `cmd:"" help:"Stop tracking the destinations in a file. Their history stays."`
}

type destinationListCmd struct {
	remote
	File   string   `arg:"" help:"Addresses or prefixes, one a line or as CSV with labels; - for standard input."`
	VP     []string `name:"vp" help:"Only at these vantage points. By default at all, and at those that come later."`
	remove bool
}

func (c *destinationListCmd) Run(ctx context.Context) error {
	req, err := listsync.Destinations(c.File)
	if err != nil {
		return err
	}
	done := say("Destinations added: %d.", len(req.Add))
	if req.VantagePoints = c.VP; c.remove {
		req.Add, req.Remove = nil, listsync.Addresses(req.Add)
		done = say("Destinations removed: %d.", len(req.Remove))
	}
	ack, err := listsync.SendDestinations(ctx, c.api, req)
	if err != nil {
		return err
	}
	return report(&c.remote, ack, done)
}

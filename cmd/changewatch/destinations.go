package main

import (
	"context"
	"maps"
	"slices"
	"strconv"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/lists"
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

// destinationsAtOnce keeps each call short, however many vantage points it is for.
const destinationsAtOnce = 20_000

func (c *destinationListCmd) Run(ctx context.Context) error {
	list, err := lists.Destinations(c.File)
	if err != nil {
		return err
	}
	ack := &api.Ack{}
	for part := range slices.Chunk(list, destinationsAtOnce) {
		req := &api.UpdateDestinationsRequest{VantagePoints: c.VP}
		for _, d := range part {
			if c.remove {
				req.Remove = append(req.Remove, d.Addr.String())
			} else {
				req.Add = append(req.Add, &api.Destination{Address: d.Addr.String(), Labels: labelsOf(d)})
			}
		}
		if ack, err = c.api.UpdateDestinations(ctx, req); err != nil {
			return err
		}
	}
	if c.remove {
		return report(&c.remote, ack, say("Destinations removed: %d.", len(list)))
	}
	return report(&c.remote, ack, say("Destinations added: %d.", len(list)))
}

// labelsOf keeps a destination's weight as one more label.
func labelsOf(d lists.Destination) map[string]string {
	if d.Weight == 1 {
		return d.Labels
	}
	labels := map[string]string{"weight": strconv.FormatFloat(d.Weight, 'g', -1, 64)}
	maps.Copy(labels, d.Labels)
	return labels
}

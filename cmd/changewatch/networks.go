package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/server/listsync"
)

func init() {
	command("networks", "Operate", "Name your own ASes, and your customers, peers and transits.", &networksCmd{})
}

type networksCmd struct {
	List listNetworksCmd `cmd:"" default:"withargs" help:"List the networks."`
	Load loadNetworksCmd `cmd:"" help:"Replace the table."`
}

type listNetworksCmd struct{ remote }

func (c *listNetworksCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.ListNetworks, &api.ListNetworksRequest{}, show.Networks)
}

type loadNetworksCmd struct {
	remote
	File string `arg:"" help:"A CSV of asn, relation, name and address; - for standard input."`
}

func (c *loadNetworksCmd) Run(ctx context.Context) error {
	req, err := listsync.Networks(c.File)
	if err != nil {
		return err
	}
	return answer(ctx, &c.remote, c.api.SetNetworks, req, say("Networks named: %d.", len(req.GetNetworks())))
}

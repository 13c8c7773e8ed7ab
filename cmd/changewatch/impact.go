package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() {
	command("impact", "Ask", "Show what work on a link, port, router or neighbour would move, and where to.", &impactCmd{})
}

type impactCmd struct {
	remote
	Hop       string   `xor:"place" required:"" aliases:"router,port" help:"A router or interface of the inventory, or an address, which stands for its link."`
	Link      []string `xor:"place" required:"" help:"The two ends of a link." placeholder:"HOP,HOP"`
	Neighbour asNumber `xor:"place" required:"" aliases:"neighbor" help:"All your links with this AS." placeholder:"AS"`
	pathFilter
	Top uint32 `help:"How many detours, labels, origins and vantage points to rank." default:"10"`
}

func (c *impactCmd) Run(ctx context.Context) error {
	req := &api.GetImpactRequest{Hop: c.Hop, Link: c.Link, NeighbourAsn: uint32(c.Neighbour), Filter: c.message(), Top: c.Top}
	return answer(ctx, &c.remote, c.api.GetImpact, req, show.Work)
}

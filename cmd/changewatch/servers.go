package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() { command("servers", "Operate", "List, add and remove servers.", &serversCmd{}) }

type serversCmd struct {
	List   listServersCmd  `cmd:"" default:"withargs" help:"List the servers."`
	Add    addServerCmd    `cmd:"" help:"Add a server. Shards and leaders move to it by themselves."`
	Remove removeServerCmd `cmd:"" help:"Remove a server, running or dead."`

	Shards     setShardsCmd  `cmd:"" help:"Add shards, for the vantage points that are still to come. It cannot be undone."`
	AcceptLoss acceptLossCmd `cmd:"" help:"Let shards that have lost their copies go on without that data. It cannot be undone."`
}

type listServersCmd struct{ remote }

func (c *listServersCmd) Run(ctx context.Context) error {
	status, err := c.api.Status(ctx)
	if err != nil {
		return err
	}
	return report(&c.remote, status, show.Servers)
}

type addServerCmd struct {
	remote
	Address string `arg:"" help:"Where the other servers reach it, as host:port."`
}

func (c *addServerCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.AddServer, &api.AddServerRequest{Address: c.Address}, say("Added %s.", c.Address))
}

type removeServerCmd struct {
	remote
	Address string `arg:"" help:"Its address, as the list shows it."`
}

func (c *removeServerCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.RemoveServer, &api.RemoveServerRequest{Address: c.Address},
		say("Removing %s. Keep it running until it has left the list.", c.Address))
}

type setShardsCmd struct {
	remote
	Total uint32 `arg:"" help:"How many the cluster is to have in all."`
}

func (c *setShardsCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.SetShards, &api.SetShardsRequest{Shards: c.Total},
		say("The cluster has %s. New vantage points go to those that have fewest.", show.Count(c.Total, "shard")))
}

type acceptLossCmd struct {
	remote
	Shards []uint32 `arg:"" name:"shard" help:"Their numbers, as 'changewatch status' gives them."`
}

func (c *acceptLossCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.AcceptLoss, &api.AcceptLossRequest{Shards: c.Shards},
		say("Accepted. In 10 s each shard goes on from the best copy that is left, or empty."))
}

package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() {
	command("vantage-points", "Operate", "List vantage points, and set their budgets and labels.", &vantagePointsCmd{})
}

type vantagePointsCmd struct {
	List   listVPsCmd   `cmd:"" default:"withargs" help:"List the vantage points."`
	Set    setVPsCmd    `cmd:"" aliases:"add" help:"Add vantage points, or change their budget or labels."`
	Remove removeVPsCmd `cmd:"" help:"Stop probing from vantage points. Their history stays."`
}

type listVPsCmd struct {
	remote
	vpSelector
}

func (c *listVPsCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.ListVantagePoints, &api.ListVantagePointsRequest{Labels: c.VPLabel}, show.VantagePoints)
}

type setVPsCmd struct {
	remote
	Names  []string          `arg:"" optional:"" name:"vp" sep:"none" help:"Vantage points. With none, --budget sets the default."`
	Budget *uint32           `help:"Probes a second; 0 returns to the default."`
	Label  map[string]string `help:"A label to set. An empty value removes it." placeholder:"KEY=VALUE" mapsep:"none" removes:""`
	vpSelector
}

func (c *setVPsCmd) Run(ctx context.Context) (err error) {
	if c.Names, err = c.and(ctx, &c.remote, c.Names); err != nil {
		return err
	}
	return answer(ctx, &c.remote, c.api.SetVantagePoints, &api.SetVantagePointsRequest{Names: c.Names, Budget: c.Budget, Labels: c.Label}, say("Saved."))
}

type removeVPsCmd struct {
	remote
	Names []string `arg:"" optional:"" name:"vp" sep:"none" help:"Vantage points."`
	vpSelector
}

func (c *removeVPsCmd) Run(ctx context.Context) (err error) {
	if c.Names, err = c.and(ctx, &c.remote, c.Names); err != nil {
		return err
	}
	return answer(ctx, &c.remote, c.api.RemoveVantagePoints, &api.RemoveVantagePointsRequest{Names: c.Names}, say("Removed."))
}

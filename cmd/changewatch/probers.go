package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() { command("probers", "Operate", "List and revoke enrolled probers.", &probersCmd{}) }

type probersCmd struct {
	List   listProbersCmd  `cmd:"" default:"withargs" help:"List the enrolled probers."`
	Revoke revokeProberCmd `cmd:"" help:"Shut a prober out. Its routes stay."`
}

type listProbersCmd struct{ remote }

func (c *listProbersCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.ListCredentials, &api.ListCredentialsRequest{}, show.Probers)
}

type revokeProberCmd struct {
	remote
	VP string `arg:"" name:"vp" help:"Its vantage point."`
}

func (c *revokeProberCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.RevokeProber, &api.RevokeRequest{Name: c.VP}, say("Revoked."))
}

package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() {
	command("alerts", "Ask", "List the alerts that fire or have lately closed, and what webhooks are owed.", &alertsCmd{})
}

type alertsCmd struct{ remote }

func (c *alertsCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.ListAlerts, &api.ListAlertsRequest{}, show.Alerts)
}

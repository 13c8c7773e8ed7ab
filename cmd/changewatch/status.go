package main

import (
	"context"
	"errors"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/show"
)

func init() {
	command("status", "Ask", "Show the state of the cluster. Exit 1 if it is not ready.", &statusCmd{})
}

type statusCmd struct{ remote }

func (c *statusCmd) Run(ctx context.Context) error {
	status, err := c.api.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil {
		return err
	}
	if err := report(&c.remote, status, show.Status); err != nil || status.GetReady() {
		return err
	}
	return errors.New("the cluster is not ready")
}

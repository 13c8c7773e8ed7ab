package main

import (
	"context"
	"errors"

	"changewatch.dev/changewatch/internal/cli/show"
)

func init() {
	command("status", "Ask", "Show the state of the cluster. Exit 1 if no server is ready.", &statusCmd{})
}

type statusCmd struct{ remote }

func (c *statusCmd) Run(ctx context.Context) error {
	status, err := c.api.Status(ctx)
	if err != nil {
		return err
	}
	if err := report(&c.remote, status, show.Status); err != nil || status.GetReady() {
		return err
	}
	return errors.New("the cluster is not ready")
}

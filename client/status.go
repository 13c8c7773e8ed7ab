package client

import (
	"context"
	"time"

	"changewatch.dev/changewatch/api"
)

// secondOpinionWait is longer than a server takes to give its status, even without a quorum.
const secondOpinionWait = 3 * time.Second

// Status describes the cluster as a server that is ready sees it, if any is.
// GetStatus alone takes the word of the first server to answer, which may only be restarting or cut off.
func (c *Client) Status(ctx context.Context) (*api.GetStatusResponse, error) {
	first, err := c.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil || first.GetReady() || len(c.pool.servers) == 1 {
		return first, err
	}
	ctx, cancel := context.WithTimeout(ctx, secondOpinionWait)
	defer cancel()
	opinions := make(chan *api.GetStatusResponse, len(c.pool.servers))
	for _, server := range c.pool.servers {
		go func() {
			alone := over(newPool(c.pool.net, []string{server}, c.pool.token))
			status, _ := alone.GetStatus(ctx, &api.GetStatusRequest{}) // a server that fails is not ready
			opinions <- status
		}()
	}
	for range c.pool.servers {
		if status := <-opinions; status.GetReady() {
			return status, nil
		}
	}
	return first, nil
}

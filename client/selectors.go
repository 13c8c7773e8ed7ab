package client

import (
	"context"

	"changewatch.dev/changewatch/api"
)

// Servers of earlier releases drop a binary field that they do not know, and would take these calls to be about every vantage point.
// All releases refuse such a field in JSON.

// ListVantagePoints fails at a server that cannot select as it is asked to.
func (c *Client) ListVantagePoints(ctx context.Context, req *api.ListVantagePointsRequest) (*api.ListVantagePointsResponse, error) {
	return c.inJSON.ListVantagePoints(ctx, req)
}

// SetPaused fails at a server that cannot select as it is asked to.
func (c *Client) SetPaused(ctx context.Context, req *api.SetPausedRequest) (*api.Ack, error) {
	return c.inJSON.SetPaused(ctx, req)
}

// SetWindow fails at a server that cannot select as it is asked to.
func (c *Client) SetWindow(ctx context.Context, req *api.SetWindowRequest) (*api.Ack, error) {
	return c.inJSON.SetWindow(ctx, req)
}

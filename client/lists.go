package client

import (
	"context"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
)

const largestPage = 10_000

// Exclusions returns all the exclusions, which it reads a page at a time.
func (c *Client) Exclusions(ctx context.Context) (*api.ListExclusionsResponse, error) {
	return gather(func(token string) (*api.ListExclusionsResponse, error) {
		return c.ListExclusions(ctx, &api.ListExclusionsRequest{PageSize: largestPage, PageToken: token})
	})
}

// Inventory returns all the interfaces whose names hold search, which it reads a page at a time.
func (c *Client) Inventory(ctx context.Context, search string) (*api.ListInventoryResponse, error) {
	return gather(func(token string) (*api.ListInventoryResponse, error) {
		return c.ListInventory(ctx, &api.ListInventoryRequest{Search: search, PageSize: largestPage, PageToken: token})
	})
}

// Destinations returns all that pass a filter, which it reads a page at a time.
func (c *Client) Destinations(ctx context.Context, filter *api.PathFilter) (*api.ListDestinationsResponse, error) {
	return gather(func(token string) (*api.ListDestinationsResponse, error) {
		return c.ListDestinations(ctx, &api.ListDestinationsRequest{Filter: filter, PageSize: largestPage, PageToken: token})
	})
}

type page interface {
	proto.Message
	GetNextPageToken() string
}

// gather joins a list's pages into one answer, which is as old as the first of them.
func gather[P page](read func(token string) (P, error)) (P, error) {
	all, err := read("")
	fields := all.ProtoReflect().Descriptor().Fields()
	for err == nil && all.GetNextPageToken() != "" {
		var next P
		if next, err = read(all.GetNextPageToken()); err != nil {
			return next, err
		}
		all.ProtoReflect().Clear(fields.ByName("next_page_token"))
		next.ProtoReflect().Clear(fields.ByName("as_of"))
		proto.Merge(all, next)
	}
	return all, err
}

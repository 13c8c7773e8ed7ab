package web_test

import (
	"context"
	"testing"

	"changewatch.dev/changewatch/api"
)

// unconfirmed has a path that was cut off before its detour, and whose return no probe has shown or denied.
type unconfirmed struct{ hedged }

func (u *unconfirmed) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	req.Unreachable = false
	return u.hedged.ListPaths(ctx, req)
}

func (*unconfirmed) ListUnreturned(context.Context, *api.ListUnreturnedRequest) (*api.ListPathsResponse, error) {
	return &api.ListPathsResponse{AsOf: minute(290), Paths: []*api.Path{{VantagePoint: "ams", Destination: destination(0), Current: new(false)}}}, nil
}

func TestAPathsPartInAnEventIsToldAsTheAPIHasIt(t *testing.T) {
	b := visitOf(t, &unconfirmed{}, "#/path/ams/"+destination(0)+"?event=3")
	b.see("It cut this path off for a time, and moved it. Whether the path is back is not known yet.")
}

package server_test

import (
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestAFieldOfALaterReleaseIsRefused(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	later := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	remove, add := &api.UpdateDestinationsRequest{Remove: []string{"10.0.0.1"}}, adding(1, 2)
	remove.ProtoReflect().SetUnknown(later)
	add.GetAdd()[1].ProtoReflect().SetUnknown(later)
	for _, req := range []*api.UpdateDestinationsRequest{remove, add} {
		_, err := c.Client.UpdateDestinations(t.Context(), req)
		refusedWith(t, err, connect.CodeInvalidArgument, "field 999")
	}
}

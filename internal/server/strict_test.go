package server_test

import (
	"net/http"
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

func TestAnEarlierCommandLineCannotRemoveOnePrefixForAnother(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	must(c.Client.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Add: []*api.Destination{{Address: "10.0.0.0/16"}, {Address: "10.0.0.0/24"}, {Address: "10.9.0.0/24"}}}))
	old, either := api.NewChangewatchClient(http.DefaultClient, "http://"+c.Addresses[0]), &api.UpdateDestinationsRequest{Remove: []string{"10.0.0.1"}}
	_, err := old.UpdateDestinations(t.Context(), either)
	refusedWith(t, err, connect.CodeFailedPrecondition, "may stand for 10.0.0.0/16")
	must(old.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Remove: []string{"10.9.0.1"}}))
	must(c.Client.UpdateDestinations(t.Context(), either))
}

package server_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestCancellingAWindowAndRemovingAServerMayBeRepeated(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 2, server.Config{Shards: 1})
	ctx, cl := t.Context(), c.Dial(c.Addresses[0])
	must(cl.SetWindow(ctx, &api.SetWindowRequest{Window: &api.Window{
		Name: "optics", Asns: []uint32{64500}, Start: timestamppb.New(time.Now().Add(time.Hour)), End: timestamppb.New(time.Now().Add(2 * time.Hour)),
	}}))
	for i := range 2 {
		if _, err := cl.EndWindow(ctx, &api.EndWindowRequest{Name: "optics"}); err != nil {
			t.Errorf("cancelling %d: %v", i+1, err)
		}
		if _, err := cl.RemoveServer(ctx, &api.RemoveServerRequest{Address: c.Addresses[1]}); err != nil {
			t.Errorf("removal %d: %v", i+1, err)
		}
		servertest.Await(t, "the server to leave", func() bool {
			status, _ := cl.GetStatus(ctx, &api.GetStatusRequest{})
			return len(status.GetServers()) == 1
		})
	}
	_, err := cl.EndWindow(ctx, &api.EndWindowRequest{Name: "optic"})
	refusedWith(t, err, connect.CodeNotFound, "optic")
}

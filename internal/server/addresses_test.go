package server_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestImportsCannotFillAShardWithAddresses(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1, MaxRouters: 20})
	load := func(net int) error {
		r := &api.Route{Stop: api.Stop_STOP_GAP, MeasuredAt: timestamppb.New(time.Now().Add(-time.Minute))}
		for hop := range 12 {
			r.Hops = append(r.Hops, fmt.Sprintf("198.18.%d.%d", net, hop+1))
		}
		_, err := c.Client.Import(t.Context(), &api.ImportRequest{Records: []*api.Record{{VantagePoint: "vp", Destination: servertest.Dest(net), Route: r}}})
		return err
	}
	must(0, load(0))
	must(0, load(1))
	refusedWith(t, load(2), connect.CodeFailedPrecondition, "addresses of routers")
	if problems := must(c.Client.GetStatus(t.Context(), &api.GetStatusRequest{})).GetProblems(); !strings.Contains(fmt.Sprint(problems), "refuses imports") {
		t.Errorf("the problems are %q", problems)
	}
}

func TestDestinationsPastTheLimitAreRefused(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1, MaxDestinations: 3})
	add := func(dests ...int) error {
		req := &api.UpdateDestinationsRequest{}
		for _, d := range dests {
			req.Add = append(req.Add, &api.Destination{Address: servertest.Dest(d)})
		}
		_, err := c.Client.UpdateDestinations(t.Context(), req)
		return err
	}
	must(0, add(0, 1))
	refusedWith(t, add(2, 3), connect.CodeFailedPrecondition, "takes 3 at most")
	must(0, add(0, 1, 2))
	must(c.Client.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Remove: []string{servertest.Dest(0)}}))
	must(0, add(3))
}

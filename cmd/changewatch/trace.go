package main

import (
	"context"
	"fmt"
	"io"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() {
	command("trace", "Operate", "Measure the route to any address now, within the budget.", &traceCmd{})
}

type traceCmd struct {
	remote
	onePath
	Protocol string `help:"icmp, udp or tcp, in place of the path's own. The route is then not stored."`
	Port     uint32 `help:"The destination port, in place of 33435 for UDP and 443 for TCP."`
	Size     uint32 `placeholder:"BYTES" help:"That of each IP packet, from 64 to 1500, for icmp or udp."`
}

func (c *traceCmd) Run(ctx context.Context) error {
	req := &api.TraceRequest{VantagePoint: c.VP, Destination: c.Dest}
	if c.Protocol != "" || c.Port != 0 || c.Size != 0 {
		req.Packets = &api.Packets{Protocol: c.Protocol, Port: c.Port, Size: c.Size}
	}
	return answer(ctx, &c.remote, c.api.Trace, req, func(w io.Writer, res *api.GetRouteResponse) {
		switch show.Trace(w, res); {
		case req.Packets != nil:
			fmt.Fprintln(w, "A trace with packets of its own is not stored.")
		case res.GetOneOff():
			fmt.Fprintln(w, "This path is not tracked, so its route was not stored.")
		}
	})
}

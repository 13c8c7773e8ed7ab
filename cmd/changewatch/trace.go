package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/prober/probe"
)

func init() {
	command("trace", "Operate", "Measure the route to any address now, within the budget.", &traceCmd{})
}

type traceCmd struct {
	remote
	onePath
	Protocol string  `help:"icmp, udp or tcp, in place of the path's own. The route is then not stored."`
	Port     uint32  `help:"The destination port, in place of 33435 for UDP and 443 for TCP."`
	Size     uint32  `placeholder:"BYTES" help:"That of each IP packet, from 64 to 1500, for icmp or udp."`
	Flows    *uint32 `placeholder:"N" help:"Trace from so many source ports, up to 64, to show each equal-cost branch. The protocol is then tcp by default."`
}

func (c *traceCmd) Run(ctx context.Context) error {
	req := &api.TraceRequest{VantagePoint: c.VP, Destination: c.Dest}
	if c.Protocol != "" || c.Port != 0 || c.Size != 0 {
		req.Packets = &api.Packets{Protocol: c.Protocol, Port: c.Port, Size: c.Size}
	}
	if c.Flows != nil {
		return c.traceFlows(ctx, req, *c.Flows)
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

// traceFlows asks for one after another, as the prober would trace them. With --json each is a line.
func (c *traceCmd) traceFlows(ctx context.Context, req *api.TraceRequest, flows uint32) error {
	if flows < 1 || flows > probe.MostFlows {
		return fmt.Errorf("--flows is from 1 to %d, not %d", probe.MostFlows, flows)
	}
	var traces []*api.GetRouteResponse
	for req.Flow = 1; req.Flow <= flows; req.Flow++ {
		res, err := c.api.Trace(ctx, req)
		if err == nil && c.JSON {
			asOf := res.AsOf
			res.AsOf = nil
			err = show.Line(os.Stdout, asOf, res)
		}
		if err != nil {
			return err
		}
		traces = append(traces, res)
	}
	if !c.JSON {
		show.Flows(os.Stdout, traces)
	}
	return nil
}

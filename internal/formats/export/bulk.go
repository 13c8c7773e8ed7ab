package export

import (
	"fmt"
	"io"
	"slices"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
)

// bulkWriter writes packs. It takes one vantage point's routes together, and keeps no details of hops.
type bulkWriter struct {
	to       io.Writer
	vp       route.VP
	encoders [2]*routepack.Encoder // other flows, and the prober's own
	history  bool
}

func (b *bulkWriter) Write(r Route) error {
	if b.history && r.Trace.Mixed {
		return fmt.Errorf("a trace from %s to %s is mixed, and the bulk format would pass it off as the route: export the history as %s", r.VP, r.Dest, JSONLines)
	}
	if r.VP != b.vp {
		if err := b.Close(); err != nil {
			return err
		}
		b.vp = r.VP
	}
	flow := 0
	if r.OwnFlow {
		flow = 1
	}
	if b.encoders[flow] == nil {
		b.encoders[flow] = routepack.NewEncoder(r.VP, r.OwnFlow)
	}
	b.encoders[flow].Add(r.Dest, r.Trace.Route, r.Trace.At)
	return nil
}

func (b *bulkWriter) Close() error {
	for flow, e := range b.encoders {
		if b.encoders[flow] = nil; e != nil {
			if _, err := b.to.Write(slices.Concat(e.Packs()...)); err != nil {
				return err
			}
		}
	}
	return nil
}

package query

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// traces visits each path's route at a time, with where it came from.
func traces(s *shard.State, vp *shard.VantagePoint, dests []routeset.Dest, t route.Time, visit func(routeset.Dest, route.Trace, routeset.Source)) error {
	for _, d := range dests {
		trace, ok, err := s.RouteAt(vp, d, t)
		if err != nil {
			return err
		}
		if ok {
			visit(d, trace, vp.Routes.Source(d))
		}
	}
	return nil
}

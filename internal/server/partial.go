package server

import (
	"context"

	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/border"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/watched"
)

// Without implements host.Host.
func (s *Server) Without(shards []int) host.Host {
	return struct {
		*Server
		*query.Service
	}{s, s.Omitting(shards)}
}

// Among implements host.Host.
func (s *Server) Among(own *watched.Own, region *border.Region) host.Paths {
	return s.Narrowed(own, region)
}

// Mixed implements host.Host.
func (s *Server) Mixed() bool { return s.replicas.node.Version() < roster.FourthVersion }

// Trails implements host.Host.
func (s *Server) Trails(ctx context.Context, paths map[route.VP][]route.Addr, since, until route.Time) ([]route.Trail, error) {
	return s.ReadTrails(ctx, paths, since, until)
}

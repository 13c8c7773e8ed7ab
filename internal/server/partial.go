package server

import (
	"changewatch.dev/changewatch/internal/alert/oncall"
	"changewatch.dev/changewatch/internal/server/query"
)

// Without implements oncall.Host.
func (s *Server) Without(shards []int) oncall.Host {
	return struct {
		*Server
		*query.Service
	}{s, s.Omitting(shards)}
}

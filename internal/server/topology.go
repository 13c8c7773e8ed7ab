package server

import (
	"fmt"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/igp"
)

// Submit implements host.Host.
func (s *Server) Submit(d *igp.Docket) {
	if p := s.pool.Load(); p != nil {
		p.Submit(d)
	}
}

func (s *Server) describeTopology(res *api.GetStatusResponse) {
	g := s.PeekIGP()
	if g.Now = s.replicas.Now(); g.Map != nil && g.SetAside() != "" && res.GetReady() {
		res.Problems = append(res.Problems, fmt.Sprintf("The IGP's topology is set aside, so nothing is inferred from it: %s.", g.SetAside()))
	}
}

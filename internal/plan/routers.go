package plan

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
)

// AskRouters returns what to ask a server of the routers that are connected to it, or nil if nothing is due.
func (p *Planner) AskRouters(now route.Time, server string) *bestpath.Question {
	return p.bgp.Ask(now, server)
}

// HearRouters takes its answer. firstRouter returns the address that a vantage point's label gives, if any.
func (p *Planner) HearRouters(now route.Time, server string, a *bestpath.Answer, firstRouter func(route.VP) route.Addr) {
	p.bgp.Hear(now, server, a, firstRouter)
}

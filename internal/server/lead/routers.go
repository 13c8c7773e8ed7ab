package lead

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// RoutersEvery is how often a planner fetches what routers have told each server. None of that goes through a log.
const RoutersEvery = 250 * time.Millisecond

// AskRouters returns what to ask a server of its routers, or nil. It belongs to the planner's loop, and so does HearRouters.
func (l *Leader) AskRouters(now Now, server string) *bestpath.Question {
	if own, ok := l.planning.Planner.(ownPlanner); ok && l.planning.learnt {
		return own.AskRouters(now.Time, server)
	}
	return nil
}

// HearRouters takes the answer to the last such question.
func (l *Leader) HearRouters(now Now, server string, a *bestpath.Answer) {
	var rules *catalog.Rules
	l.tray.with(func() { rules = l.tray.news.rules })
	if own, ok := l.planning.Planner.(ownPlanner); ok {
		own.HearRouters(now.Time, server, a, func(vp route.VP) route.Addr {
			addr, _ := route.ParseAddr(rules.VPs[vp].Labels[bestpath.Label]) // any other text names no router that we know
			return addr
		})
	}
}

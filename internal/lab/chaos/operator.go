package chaos

import (
	"time"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// pausing follows the operator's one pause of all probing.
type pausing struct {
	asked bool
	// acked is when the pause was acknowledged. It is zero again from when the operator asks to resume.
	acked time.Duration
	over  bool
}

func (p *product) pauseProbing(lasts time.Duration) {
	if p.pausing.asked {
		return
	}
	p.pausing.asked = true
	p.setPaused(true, func() {
		p.count("pauses of probing")
		p.say("probing is paused for %v", lasts)
		p.pausing.acked = p.now
		p.after(nil, lasts, func() {
			p.pausing.acked = 0
			p.setPaused(false, func() { p.pausing.over = true })
		})
	})
}

// setPaused asks again and again until that is acknowledged, and then calls then once.
func (p *product) setPaused(paused bool, then func()) {
	done := false
	var ask func()
	ask = func() {
		if done {
			return
		}
		p.after(nil, 500*time.Millisecond, ask)
		for _, r := range p.leaders(roster.Catalog) {
			r.propose(r.term, encode(&catalog.Entry{Now: r.clocks().Time, Rules: &catalog.RuleChange{Paused: &paused}}), func(_ any, known bool) {
				if known && !done {
					done = true
					then()
				}
			})
		}
	}
	ask()
}

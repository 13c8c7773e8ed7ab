package report

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/route"
)

// Rouse has the account's work looked at with the next orders.
func (a *Account) Rouse() {
	if a.wake != 0 && !a.e.Over() {
		a.wake, a.desk.awake = 0, append(a.desk.awake, a)
	}
}

// AwakeLanes adds the work of a vantage point's accounts. Each that has none says when to ask it again, unless it is roused.
func (p *Books) AwakeLanes(now route.Time, v *scene.Vantage, lanes []spend.Lane, of func(*Account, []spend.Lane) ([]spend.Lane, route.Time)) []spend.Lane {
	k := p.desks[v.Index]
	if now >= k.alarms {
		k.alarms = now.Add(time.Second)
		for _, a := range k.accounts {
			if a.wake <= now {
				a.Rouse()
			}
		}
	}
	k.awake = slices.DeleteFunc(k.awake, func(a *Account) bool {
		if !a.e.Over() {
			lanes, a.wake = of(a, lanes)
		}
		return a.e.Over() || a.wake != 0
	})
	return lanes
}

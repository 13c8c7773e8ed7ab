package report

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// StillDetoured takes in that a path was traced on the detour of an event that is over. Either a later round has put it
// there again, or routers are slow to converge, or it is there to stay.
func (p *Books) StillDetoured(v *scene.Vantage, d routeset.Dest, at route.Time) {
	stack := v.Formers(d)
	if len(stack) == 0 || !stack[len(stack)-1].By.Over() {
		return
	}
	top := stack[len(stack)-1]
	i := slices.IndexFunc(p.AccountsAt(v), func(a *Account) bool {
		// An event that took the path over has traced it while the other was live.
		owed := !a.IsTraced(d) || slices.ContainsFunc(a.e.Sites(), func(q *scene.Site) bool { return q.TookOver(top) })
		// One that hit the detour itself has not moved a path that is still on it.
		spared := a.e.ID != top.By.ID && a.e.Ledger().Spares(top.From, v.Stored(d))
		return a.Reports(d) && owed && !spared && a.e.Began > top.By.Began
	})
	if i < 0 && at.Sub(top.By.Closed) >= term.Converging {
		// Two events may stand for one flapping link, and only one of them be taken for undone.
		r := v.Stored(d)
		i = slices.IndexFunc(p.AccountsAt(v), func(a *Account) bool {
			return !a.e.Over() && !a.IsTraced(d) && slices.ContainsFunc(a.e.Sites(), func(q *scene.Site) bool {
				return q.Cell.Wide() && q.Cell.Admits(v.Name, a.e.p.Table.Addr(d), 0) && q.Cell.Left(top.From, r)
			})
		})
	}
	switch {
	case i >= 0:
		a := p.AccountsAt(v)[i]
		v.MovedAgain(d, len(stack)-1, a.e.Footprint)
		a.traced.Add(uint32(d))
		a.Prove(d)
	case at.Sub(top.By.Closed) < term.Converging:
	case top.Lingered == 0 && top.By.Opened != 0:
		v.Linger(d, at) // the link may just have failed again, and only an event that was shown has rounds
	case at.Sub(top.Lingered) < term.EarlySign:
	default:
		v.Forget(d, len(stack)-1)
	}
}

// ResumeDetours takes a path to have been where it is stored in the present rounds too, of the events that had left it there.
// It reports whether any of those has come again.
func (p *Books) ResumeDetours(v *scene.Vantage, d routeset.Dest) (resumed bool) {
	for i, was := range v.Formers(d) {
		for _, a := range p.AccountsAt(v) {
			if was.By.Over() && a.e.ID == was.By.ID && a.Reports(d) && !a.IsTraced(d) {
				v.MovedAgain(d, i, a.e.Footprint)
				resumed = true
				a.traced.Add(uint32(d))
				a.Prove(d)
			}
		}
	}
	return resumed
}

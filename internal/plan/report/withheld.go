package report

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// Background changes and stale imports follow no pattern, so much of what is inferred from them is wrong. But they are small,
// and all their paths can be probed in seconds. So clients are told of an event's inferences only once it has proved to be more.
const (
	// fewDests are too few to show a pattern.
	fewDests = 24
	// quickSeconds is how long clients may be left waiting for a vantage point to probe every path.
	quickSeconds = 4
)

// Establish lets an event's inferences through if it has moved many destinations, or cuts paths off, which is slow to prove.
// Otherwise it needs two of three things: some destinations, an emptied link that was in use, and samples from after convergence.
func (e *Report) Establish(now route.Time) {
	if e.established {
		return
	}
	dests := e.CountMoved()
	some, aged := dests >= fewDests, now.Sub(e.Began) >= term.Converging
	emptied := e.estimator.EmptiedLink()
	many := func(a *Account) bool { return !a.shown.IsEmpty() && dests >= quickSeconds*a.v.Budget() }
	e.established = e.Cuts() || emptied && aged || some && (emptied || aged || slices.ContainsFunc(e.accounts, many))
	for i := 0; e.established && i < len(e.accounts); i++ {
		e.accounts[i].stale = true
	}
}

// withhold picks those of some moved paths that are to wait for their probes.
func (a *Account) withhold(moved *roaring.Bitmap, held *ledger.Account) {
	if a.withheld.Clear(); !a.e.established {
		a.withheld = *roaring.AndNot(moved, held.Paths(ledger.InferredChanged))
		a.withheld.AndNot(&a.vouched)
	}
}

// Withheld counts the paths that are believed to have moved, and that clients have not been told of.
func (e *Report) Withheld() (n int) {
	for i := 0; !e.established && i < len(e.accounts); i++ {
		a := e.accounts[i]
		n += int(a.withheld.GetCardinality() - a.withheld.AndCardinality(&a.shown))
	}
	return n
}

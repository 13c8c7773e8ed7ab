package plan

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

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

// establish lets an event's inferences through if it has moved many destinations, or cuts paths off, which is slow to prove.
// Otherwise it needs two of three things: some destinations, an emptied link that was in use, and samples from after convergence.
func (e *dossier) establish(now route.Time) {
	if e.established {
		return
	}
	dests := len(e.survey.has)
	some, aged := dests >= fewDests, now.Sub(e.Began) >= converging
	emptied := slices.ContainsFunc(e.inquiries, func(q *inquiry) bool { return q.Held != 0 && q.failed() })
	many := func(a *account) bool { return !a.shown.IsEmpty() && dests >= quickSeconds*a.v.budget }
	e.established = e.cuts() || emptied && aged || some && (emptied || aged || slices.ContainsFunc(e.accounts, many))
	for i := 0; e.established && i < len(e.accounts); i++ {
		e.accounts[i].stale = true
	}
}

// withhold picks those of some moved paths that are to wait for their probes.
func (a *account) withhold(moved *roaring.Bitmap, held *ledger.Account) {
	if a.withheld.Clear(); !a.e.established {
		a.withheld = *roaring.AndNot(moved, held.Paths(ledger.InferredChanged))
	}
}

// withheld counts the paths that are believed to have moved, and that clients have not been told of.
func (e *dossier) withheld() (n int) {
	for i := 0; !e.established && i < len(e.accounts); i++ {
		a := e.accounts[i]
		n += int(a.withheld.GetCardinality() - a.withheld.AndCardinality(&a.shown))
	}
	return n
}

// tooSoon reports whether the samples of a large site that is still in use cannot yet speak for its other paths.
// A run of moves among the first is common: a moved path answers at once, and one that stayed may first wait out a ration.
func (q *inquiry) tooSoon(now route.Time) bool {
	const inFlight, enough, longest = 2 * time.Second, 32, 10 * time.Second
	fresh, waited := q.model.Fresh(), now.Sub(q.firstAssessed)
	if q.paths <= manyPaths/30 || q.Dark || q.e.cuts() || q.failed() && fresh.Stayed == 0 {
		return false
	}
	return waited < longest && fresh.Total() < enough || waited < inFlight && q.First.Total() == 0
}

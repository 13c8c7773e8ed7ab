package search

import "changewatch.dev/changewatch/internal/route"

// allowance holds the work of finding probes to a multiple of those that are found. Where routers are booked up, or other
// work has all the paths, thousands of candidates would otherwise be read for none. Its unit is the reading of a route.
type allowance struct {
	spent float64
	at    route.Time
}

const (
	// A probe earns perProbe, and a second perSecond. At most mostSaved are kept.
	perProbe, perSecond, mostSaved = 4, 8, 64
)

// left reports whether there is any.
func (a *allowance) left(now route.Time) bool {
	a.spent, a.at = max(a.spent-perSecond*now.Sub(a.at).Seconds(), 0), now
	return a.spent < mostSaved
}

func (a *allowance) spend(routes float64) { a.spent += routes }

func (a *allowance) earn() { a.spent = max(a.spent-perProbe, 0) }

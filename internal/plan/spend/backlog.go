package spend

import (
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// A narrow event may leave one vantage point with 30,000 groups to sample, which takes two minutes of all its probes.
// While it has such a backlog, work that finds few paths is held to a trickle or put off.

const (
	// backlogSeconds of the budget would not give each group of a backlog one sample.
	backlogSeconds = 10
	// trickleShare of the budget is left to each kind of work that can wait.
	trickleShare = 0.03
)

type backlog struct {
	// at is when the vantage point last had one, and rich when its samples were last worth more than any other work.
	at, rich route.Time
	// bursts and rechecks are the times until which their trickles are spent.
	bursts, rechecks route.Time
}

// IsBacklog reports whether so many groups that need samples would be one.
func (v *Prober) IsBacklog(groups int) bool { return groups > backlogSeconds*v.budget }

// HasBacklog reports whether a site with that many has just pressed.
func (v *Prober) HasBacklog(now route.Time) bool { return now.Sub(v.backlog.at) < time.Second }

// Press says that a site needs all the samples that the vantage point can take, and how many paths the next is expected to put right.
func (v *Prober) Press(now route.Time, isBacklog bool, worth float64) {
	// The other searches find about one path in so many probes.
	const searches = 1.0 / 16
	if v.shares.pressed = now; isBacklog {
		if v.backlog.at = now; worth > searches {
			v.backlog.rich = now
		}
	}
}

// trickle returns a share of the budget, or what a backlog leaves of it.
func (v *Prober) trickle(now route.Time, share float64) float64 {
	if v.HasBacklog(now) {
		return min(share, trickleShare)
	}
	return share
}

// AffordsBurst reports whether a trickle has room for a test of so many probes, and counts it if so.
func (v *Prober) AffordsBurst(now route.Time, probes int) bool {
	return Allow(&v.backlog.bursts, now, trickleShare*float64(max(v.budget, 1))/float64(probes))
}

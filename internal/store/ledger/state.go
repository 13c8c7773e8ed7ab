// Package ledger keeps the account of one event at one vantage point: the state of every path that crossed it.
package ledger

import "time"

// Deadline is how long a path may stay Pending.
const Deadline = 30 * time.Second

// State is what is known of one path in one event.
type State uint8

// The values are stored; add new ones at the end. Those after Unchanged are the reasons for deferral.
const (
	// None means that the path is not in the account.
	None State = iota
	// Pending paths are about to be probed.
	Pending
	// Changed paths were shown to have moved by a probe on that very path.
	Changed
	// Unchanged paths were shown not to have moved by a probe on that very path.
	Unchanged
	// InferredChanged paths belong to a group whose samples all moved.
	InferredChanged
	// InferredUnchanged paths were found in place at the event's sites, but not traced.
	InferredUnchanged
	// NotSpreading paths cross a zone that was found not to move other paths.
	NotSpreading
	// Budget paths wait for probes to spare.
	Budget
	// NoAnswer paths were probed, and only silence came back.
	NoAnswer
	// Offline paths wait for their vantage point to return.
	Offline
	// Excluded paths may not be probed, or are no longer tracked.
	Excluded
	// Superseded paths were overtaken by a later change or by the event settling, or no sample speaks for them.
	Superseded
	// Undone paths were still waiting when the event was undone.
	Undone
	// States is the number of states.
	States
)

var names = [States]string{
	"none", "pending", "changed", "unchanged", "inferred_changed", "inferred_unchanged", "not_spreading",
	"budget", "no_answer", "vantage_point_offline", "excluded", "superseded", "undone",
}

func (s State) String() string { return names[s] }

// Reported says whether clients are told that the path moved.
func (s State) Reported() bool { return s == Changed || s == InferredChanged }

// Deferred says whether s is a reason for not having verified the path.
func (s State) Deferred() bool { return s > Unchanged }

// Counts holds a number of paths for each state.
type Counts [States]int

// Total returns the number of paths in any state.
func (c Counts) Total() int {
	total := 0
	for _, n := range c {
		total += n
	}
	return total
}

// Reported returns the number of paths that clients are told have moved.
func (c Counts) Reported() int { return c[Changed] + c[InferredChanged] }

// Add adds o to c.
func (c *Counts) Add(o Counts) {
	for s, n := range o {
		c[s] += n
	}
}

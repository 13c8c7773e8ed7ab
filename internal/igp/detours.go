package igp

import (
	"cmp"
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// Detours follows which steps the lost links keep off their ways, with no change that a trace could show. Each look starts afresh from
// the present topology, and puts back every link that has left since the step was last undisturbed.
// The zero value is ready for use, and needs only the open events to take over from another.
type Detours struct {
	// Links that left before calm have moved no step but those in since, which has when each of them left its way.
	calm  route.Time
	since map[route.Step]route.Time
	// looked is when the charges were drawn up.
	looked  route.Time
	charges []charge
}

// charge is the event that a loss makes once it is due.
type charge struct {
	due   route.Time
	event event.Event
}

// Look is given the steps, whether those are all shards', and the open events of the topology.
func (d *Detours) Look(m *Map, now route.Time, steps Steps, whole bool, open []*event.Event) {
	if now.Sub(d.looked) > newsFor {
		*d = Detours{calm: now.Add(-newsFor), since: map[route.Step]route.Time{}}
		for _, e := range open {
			for _, c := range e.Loss.Crossings {
				d.since[c.Step] = min(cmp.Or(d.since[c.Step], d.calm), e.Began)
			}
		}
	}
	// A step that no path takes now may be one whose paths are dark, or on a silent shard.
	all, oldest := Steps{}, d.calm
	for s, since := range d.since {
		all[s], oldest = 0, min(oldest, since)
	}
	maps.Copy(all, steps)
	cuts := slices.DeleteFunc(m.cuts(oldest), func(c cut) bool { return now.Sub(c.losses[0].At) >= event.HomeKeptFor })
	// waiting has the steps whose ways are to be found as they were just before each cut.
	waiting, cutOf := make([]Steps, len(cuts)+1), map[int]int{}
	for i, c := range cuts {
		waiting[i] = Steps{}
		for arc := range c.spot {
			cutOf[arc] = i
		}
	}
	waiting[len(cuts)] = Steps{}
	for s, paths := range all {
		i, _ := slices.BinarySearchFunc(cuts, cmp.Or(d.since[s], d.calm), func(c cut, t route.Time) int { return cmp.Compare(c.last, t) })
		waiting[i][s] = paths
	}
	d.looked, d.since, d.charges = now, map[route.Step]route.Time{}, nil
	concealed := map[route.Step]bool{}
	for i, c := range cuts {
		before, unseen := c.losses[0].before, make([]route.Crossings, len(c.losses))
		for _, s := range before.inOrder(waiting[i]) {
			// Its ways stay as they are until one of their own links leaves.
			next := len(cuts)
			for _, arc := range before.way(s).arcs {
				if at, lost := cutOf[arc]; lost {
					next = min(next, at)
				}
			}
			if next == i {
				d.since[s], next = cmp.Or(d.since[s], c.losses[0].At), i+1
				if concealed[s] = concealed[s] || before.way(s).concealed; concealed[s] && steps[s] > 0 && m.Fit(s) == Hidden {
					c.blame(s, unseen)
				}
			}
			waiting[next][s] = steps[s]
		}
		for j, l := range c.losses {
			if l.before = nil; len(unseen[j]) > 0 { // which frees its memo
				slices.SortStableFunc(unseen[j], func(a, b route.Crossing) int { return steps[b.Step] - steps[a.Step] })
				d.charges = append(d.charges, charge{l.due, l.Opening(unseen[j][:min(len(unseen[j]), mostCrossings)].Sorted(), steps)})
			}
		}
	}
	if whole && len(cuts) > 0 {
		d.calm = max(d.calm, cuts[len(cuts)-1].last+1)
	}
}

// blame adds a step to the crossings of each loss that it crossed. If they took all its ways between them, the one with most answers for it.
func (c cut) blame(s route.Step, unseen []route.Crossings) {
	before, shares := c.losses[0].before, make([]float32, len(c.losses))
	for i, l := range c.losses {
		shares[i] = before.share(s, l.spot)
	}
	if before.share(s, c.spot) >= 1 {
		shares[slices.Index(shares, slices.Max(shares))] = 1
	}
	for i, share := range shares {
		if share > 0 {
			unseen[i] = append(unseen[i], route.Crossing{Step: s, Share: share})
		}
	}
}

// Docket returns what the latest look has found, as far as that is due. The map must be that look's.
func (d *Detours) Docket(m *Map, now route.Time, steps Steps) *Docket {
	docket := &Docket{Map: m, steps: steps}
	for _, c := range d.charges {
		if now >= c.due {
			docket.openings = append(docket.openings, c.event)
		} else {
			docket.awaited = append(docket.awaited, c.event)
		}
	}
	return docket
}

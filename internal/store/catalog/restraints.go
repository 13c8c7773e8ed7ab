package catalog

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// Dates tell a prober's memory that is out of date from one that a backup lacks. They begin with the second cluster version.
type Dates struct {
	Paused route.Time `cbor:"1,keyasint,omitempty"`
	Budget route.Time `cbor:"2,keyasint,omitempty"`
}

func (d Dates) after(c *RuleChange, now route.Time) Dates {
	at := cmp.Or(c.FirstSet, now)
	if c.Paused != nil || c.Removed != nil && *c.Removed {
		d.Paused = max(at, d.Paused+1)
	}
	if c.Budget != nil {
		d.Budget = max(at, d.Budget+1)
	}
	return d
}

// date is for the copy of the rules that a change has just made.
func (r *Rules) date(c *RuleChange, now route.Time) {
	if len(c.VPs) == 0 {
		r.Set = r.Set.after(c, now)
	}
	for _, name := range c.VPs {
		vp := r.VPs[name]
		vp.Set = vp.Set.after(c, now)
		r.VPs[name] = vp
	}
	if c.Remembered != nil {
		r.Unclaimed = editPrefixes(r.Unclaimed, c.Remembered.Excluded, nil)
	} else if len(r.Unclaimed) > 0 && len(c.Exclude)+len(c.Allow) > 0 {
		r.Unclaimed = editPrefixes(r.Unclaimed, nil, slices.Concat(c.Exclude, c.Allow))
	}
	if c.FirstSet != 0 {
		r.RestrainedAt = now
	} else if c.Paused != nil || c.Budget != nil {
		r.RestrainedAt = 0
	}
}

func (r *Rules) restraints(name route.VP) probe.Restraints {
	vp := r.VPs[name]
	return probe.Restraints{
		All: probe.Restraint{Paused: r.Paused, PausedAt: r.Set.Paused, Budget: r.Budget, BudgetAt: r.Set.Budget},
		Own: probe.Restraint{Paused: vp.Paused || vp.Removed, PausedAt: vp.Set.Paused, Budget: vp.Budget, BudgetAt: vp.Set.Budget},
	}
}

// Restraining returns the changes that bring back the later pauses and lower budgets that a prober remembers.
// No prober can end a pause, or raise a budget. fallback is as for Policy.
func (r *Rules) Restraining(name route.VP, theirs probe.Restraints, fallback int) (changes []*RuleChange) {
	take := func(c *RuleChange) { changes, r = append(changes, c), r.with(c) }
	weigh := func(of route.VP, vps []route.VP, ours, theirs probe.Restraint) {
		// What was set before there were dates goes before all that has one, and after what has none.
		if at := max(theirs.PausedAt, 1); theirs.Paused && !ours.Paused && at > ours.PausedAt {
			take(&RuleChange{VPs: vps, Paused: new(true), FirstSet: at})
		}
		budget := &RuleChange{VPs: vps, Budget: &theirs.Budget, FirstSet: max(theirs.BudgetAt, 1)}
		set := theirs.Budget > 0 || theirs.Budget == 0 && theirs.BudgetAt > 0
		if set && budget.FirstSet > ours.BudgetAt && r.with(budget).Policy(of, fallback).Budget < r.Policy(of, fallback).Budget {
			take(budget)
		}
	}
	weigh("", nil, r.restraints(name).All, theirs.All)
	weigh(name, []route.VP{name}, r.restraints(name).Own, theirs.Own)
	return changes
}

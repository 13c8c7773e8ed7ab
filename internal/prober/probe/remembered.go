package probe

import (
	"net/netip"

	"changewatch.dev/changewatch/internal/route"
)

// rememberedPage is how many networks go in one request, so that a long list does not make it too slow to succeed.
const rememberedPage = 10_000

// Remembered is the list of exclusions that a prober last obeyed, or a page of it, and its pauses and budgets. A backup may lack some of them.
type Remembered struct {
	// At is the policy's ExcludedAt.
	At       route.Time     `cbor:"1,keyasint,omitempty"`
	Excluded []netip.Prefix `cbor:"2,keyasint,omitempty"`
	// Next is the number of the page that follows, or zero.
	Next       int        `cbor:"3,keyasint,omitempty"`
	Restraints Restraints `cbor:"4,keyasint,omitzero"`
}

// Restraints are the settings of the whole cluster, and of one vantage point.
type Restraints struct {
	All Restraint `cbor:"1,keyasint,omitzero"`
	Own Restraint `cbor:"2,keyasint,omitzero"`
}

// Restraint is a pause and a budget, with when each was last set. Before the second cluster version they have no times.
type Restraint struct {
	Paused   bool       `cbor:"1,keyasint,omitempty"`
	PausedAt route.Time `cbor:"2,keyasint,omitempty"`
	Budget   int        `cbor:"3,keyasint,omitempty"`
	BudgetAt route.Time `cbor:"4,keyasint,omitempty"`
}

// Under returns what a prober remembers once it has a policy. One that names no restraints lifts none that has a date,
// since its cluster may have been started empty by mistake. But the lifting of an undated one leaves no other trace than what is in force.
func (r Restraints) Under(p Policy) Restraints {
	switch {
	case p.Version == 0:
		return r
	case p.Restraints != Restraints{}:
		return p.Restraints
	}
	return Restraints{r.All.under(p), r.Own.under(p)}
}

func (r Restraint) under(p Policy) Restraint {
	if r.Paused = r.Paused && (r.PausedAt != 0 || p.Paused); r.BudgetAt == 0 && r.Budget != p.Budget {
		r.Budget = 0
	}
	return r
}

// Page returns one of the list's pages, which count from 1.
func (r Remembered) Page(number int) *Remembered {
	rest := r.Excluded[min((number-1)*rememberedPage, len(r.Excluded)):]
	if len(rest) > rememberedPage {
		return &Remembered{r.At, rest[:rememberedPage], number + 1, r.Restraints}
	}
	return &Remembered{At: r.At, Excluded: rest, Restraints: r.Restraints}
}

// Between returns what was set later than another prober remembers, and by a time.
func (r Remembered) Between(other Remembered, t route.Time) *Remembered {
	if r.At <= other.At || r.At > t {
		r.Excluded, r.Next = nil, 0
	}
	r.Restraints = Restraints{r.Restraints.All.between(other.Restraints.All, t), r.Restraints.Own.between(other.Restraints.Own, t)}
	return &r
}

func (r Restraint) between(other Restraint, t route.Time) Restraint {
	if r.Paused = r.Paused && r.PausedAt > other.PausedAt && r.PausedAt <= t; r.BudgetAt <= other.BudgetAt || r.BudgetAt > t {
		r.Budget, r.BudgetAt = 0, 0
	}
	return r
}

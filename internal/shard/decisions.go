package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/detour"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
)

// Decisions are what a planner has concluded. They are applied in the order of the fields.
type Decisions struct {
	Fates []Fate `cbor:"1,keyasint,omitempty"`
	// Varying lists hops found to be a per-packet balancer's alternatives. They count as such for VariesFor.
	Varying []route.Addr  `cbor:"2,keyasint,omitempty"`
	Events  []EventUpdate `cbor:"3,keyasint,omitempty"`
	// Refreeze lists vantage points whose overlays are to be folded into new trees.
	Refreeze []route.VP `cbor:"4,keyasint,omitempty"`
}

// Empty reports whether there is nothing to commit.
func (d Decisions) Empty() bool {
	return len(d.Fates)+len(d.Varying)+len(d.Events)+len(d.Refreeze) == 0
}

// EventUpdate changes one event's ledger. It is ignored if that round is closed, or a later one has begun.
type EventUpdate struct {
	ID event.ID `cbor:"1,keyasint"`
	// Round starts an empty ledger if it is higher than before.
	Round int `cbor:"2,keyasint"`
	// Leads never goes down within a round. Missing replaces the earlier figure.
	Leads   int             `cbor:"3,keyasint,omitempty"`
	Missing int             `cbor:"4,keyasint,omitempty"`
	Detours []detour.Detour `cbor:"5,keyasint,omitempty"`
	Moves   []Move          `cbor:"6,keyasint,omitempty"`
	// Close is Undone, Settled or Merged to close the ledger after the moves.
	Close event.Status `cbor:"7,keyasint,omitempty"`
	// Since goes with Undone. A reported path that was traced from then on may have been stored on the detour.
	Since route.Time `cbor:"8,keyasint,omitempty"`
}

// Move gives some of a vantage point's paths a state.
type Move struct {
	VP    route.VP        `cbor:"1,keyasint"`
	To    ledger.State    `cbor:"2,keyasint,omitempty"`
	Paths *roaring.Bitmap `cbor:"3,keyasint"`
}

// waiting lists the states of paths that an event may have moved, and that are still to be probed.
var waiting = []ledger.State{ledger.Pending, ledger.Budget, ledger.NoAnswer, ledger.Offline}

func (a *applier) decide(d *Decisions) {
	for _, f := range d.Fates {
		a.settle(f)
	}
	for _, hop := range d.Varying {
		if hop.Answers() {
			a.varying[hop] = a.now.Add(VariesFor)
		}
	}
	for i := range d.Events {
		a.update(&d.Events[i])
	}
	for _, name := range d.Refreeze {
		if vp := a.VP(name); vp != nil {
			vp.Routes.Refreeze()
		}
	}
}

func (a *applier) update(u *EventUpdate) {
	l := a.Event(u.ID)
	switch {
	case l == nil && !u.Close.Live() && len(u.Moves) == 0:
		return // it may have been closed long ago, and its row must stand
	case l == nil || u.Round > l.Round:
		l = a.openLedger(u.ID, u.Round)
	case u.Round < l.Round || l.Closed:
		return
	}
	l.Leads, l.Missing, l.Version = max(l.Leads, u.Leads), u.Missing, a.version
	for _, d := range u.Detours {
		l.Detours.Add(d)
	}
	for _, m := range u.Moves {
		vp := a.VP(m.VP)
		if vp == nil || m.Paths == nil || m.To >= ledger.States {
			continue
		}
		a.move(l, vp, m.Paths, m.To)
		if slices.Contains(waiting, m.To) { // paths may have been removed since the decision
			a.move(l, vp, roaring.AndNot(m.Paths, vp.Routes.Tracked()), ledger.Excluded)
		}
	}
	if !u.Close.Live() {
		if u.Close == event.Undone && u.Since != 0 {
			l.noteTracedSince(u.Since)
		}
		a.closeLedger(l, u.Close)
	}
}

package shard

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Decisions are what a planner has concluded. They are applied in the order of the fields.
type Decisions struct {
	Fates   []Fate     `cbor:"1,keyasint,omitempty"`
	Late    []LateMove `cbor:"20,keyasint,omitempty"`
	Revised []Revision `cbor:"90,keyasint,omitempty"`
	// Varying lists hops found to be a per-packet balancer's alternatives. They count as such for VariesFor.
	Varying []route.Addr `cbor:"2,keyasint,omitempty"`
	// VaryingAt lists those with local addresses, which are other routers at other vantage points.
	VaryingAt []SeenHop `cbor:"12,keyasint,omitempty"`
	// Unvarying lists hops that a balancer has ceased to choose. A change that leaves one is a change again.
	Unvarying []SeenHop `cbor:"24,keyasint,omitempty"`
	// Ways says which of a balancer's hops a vantage point's own packets have ceased to take, or take again.
	Ways []Way `cbor:"52,keyasint,omitempty"`
	// Shown lists the events whose open round clients have just been told of.
	Shown   []event.ID    `cbor:"5,keyasint,omitempty"`
	Events  []EventUpdate `cbor:"3,keyasint,omitempty"`
	Presume []Presume     `cbor:"87,keyasint,omitempty"`
	// Refreeze lists vantage points whose overlays are to be folded into new trees. A large tree comes a moment later.
	Refreeze []route.VP `cbor:"4,keyasint,omitempty"`
}

// Empty reports whether there is nothing to commit.
func (d Decisions) Empty() bool {
	return len(d.Fates)+len(d.Late)+len(d.Revised)+len(d.Varying)+len(d.VaryingAt)+len(d.Unvarying)+len(d.Ways)+len(d.Shown)+len(d.Events)+len(d.Presume)+len(d.Refreeze) == 0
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
	// Audit replaces the earlier one, unless it is nil.
	Audit *ledger.Audit `cbor:"60,keyasint,omitempty"`
	// Followed has the leads that this update adds to Leads. Routes through them may have been stored since their paths were listed.
	// It needs the second cluster version.
	Followed []event.Lead `cbor:"84,keyasint,omitempty"`
	// Crossed has the leads of a round that is about to close. Traces through them may have been saved since its paths were listed.
	Crossed []event.Lead `cbor:"52,keyasint,omitempty"`
	// Close is Undone, Settled or Merged to close the ledger after the moves.
	Close event.Status `cbor:"7,keyasint,omitempty"`
	// Since is found only in the entries of format 1.
	Since route.Time `cbor:"8,keyasint,omitempty"`
	// Began is the round's first sign. Until it is given, that is taken to be the time of the first update.
	Began route.Time `cbor:"9,keyasint,omitempty"`
	// Left adds to the hops that the event takes paths off, and Holes to those after which paths break off.
	// They tell the event's changes from a path's others, and let its undo find the detours that no Move or Fate named.
	Left  []route.Addr `cbor:"10,keyasint,omitempty"`
	Holes []route.Addr `cbor:"11,keyasint,omitempty"`
	// Background goes with Undone, and says that the event was no incident. Its undo then doubts only the changes at its own paths and sites,
	// where an incident's doubts every change since it began.
	Background bool `cbor:"14,keyasint,omitempty"`
	// Incident says that the event is no background change, so that it casts doubt on the old routes of later ones. It needs the second cluster version.
	Incident bool `cbor:"83,keyasint,omitempty"`
	// Joined goes with Undone, and has hops of the detours.
	Joined []route.Addr `cbor:"64,keyasint,omitempty"`
	// Into and IntoRound go with Merged. They name the round that takes over every path, with its state and proof.
	Into      event.ID `cbor:"12,keyasint,omitempty"`
	IntoRound int      `cbor:"13,keyasint,omitempty"`
	// Unshown goes with Merged, and says that no client has seen the round. Its proofs from before the other began then do not pass:
	// those paths are InferredChanged there until a new one comes.
	Unshown bool `cbor:"15,keyasint,omitempty"`
	// Unseen says that the event is one of the IGP's topology. It needs the third cluster version.
	Unseen bool `cbor:"160,keyasint,omitempty"`
}

// Move gives some of a vantage point's paths a state. It skips those that are Changed and, unless it reports them, those
// that are Unchanged. A path for which the shard has no probe to show gets the inferred state in place of either,
// and Changed once a proof comes.
type Move struct {
	VP    route.VP        `cbor:"1,keyasint"`
	To    ledger.State    `cbor:"2,keyasint,omitempty"`
	Paths *roaring.Bitmap `cbor:"3,keyasint"`
	// From names an open event that first hands the paths over, with their states and proofs. To may then be None, to leave them so.
	From event.ID `cbor:"4,keyasint,omitempty"`
	// Unsuspected goes with a waiting state, and leaves the routes current. It needs the second cluster version.
	Unsuspected bool `cbor:"5,keyasint,omitempty"`
}

func (a *applier) decide(d *Decisions) {
	var claims []Fate
	a.warmFates(d.Fates)
	for _, f := range d.Fates {
		if w := a.settle(f); w != nil && a.format1 {
			a.settle1(f, w.Change)
		} else if w != nil {
			a.noteFate(f)
			claims = append(claims, f)
		}
	}
	a.noteStrays(claims)
	for _, m := range d.Late {
		a.noteLateMove(m)
	}
	for _, r := range d.Revised {
		a.revise(r)
	}
	for _, hop := range d.Varying {
		a.noteVarying(SeenHop{Hop: hop})
	}
	for _, h := range d.VaryingAt {
		a.noteVarying(h)
	}
	for _, h := range d.Unvarying {
		delete(a.varying, h)
	}
	for _, w := range d.Ways {
		a.noteWay(w)
	}
	for _, id := range d.Shown {
		if l := a.Event(id); l != nil && !l.Closed {
			a.reportAgain(l)
		}
	}
	for i := range d.Events {
		if a.format1 {
			a.update1(&d.Events[i])
		} else {
			a.update(&d.Events[i])
		}
	}
	for _, p := range d.Presume {
		a.presume(p)
	}
	for _, name := range d.Refreeze {
		if vp := a.VP(name); vp != nil {
			a.refreeze(vp)
		}
	}
}

func (a *applier) update(u *EventUpdate) {
	l := a.ledgerFor(u.ID, u.Round)
	if l == nil {
		return
	}
	l.revise(u, a.version)
	l.began, l.background = cmp.Or(u.Began, l.began), u.Background
	if u.Unseen || l.unseen {
		a.updateUnseen(l, u)
		return
	}
	l.sites.add(u.Left, u.Holes)
	a.noteStir(l, u.Incident, u.Detours)
	for _, m := range u.Moves {
		vp := a.VP(m.VP)
		if vp == nil || m.Paths == nil || m.To >= ledger.States {
			continue
		}
		if from := a.Event(m.From); from != nil && from != l && !from.Closed {
			// A path that has a proof in both cannot pass with the giver's, so it stays.
			a.handOver(from, l, vp, roaring.AndNot(m.Paths, roaring.And(from.Account(vp).Paths(ledger.Changed), l.Account(vp).Paths(ledger.Changed))))
		}
		if m.From == 0 || m.To != ledger.None {
			a.label(l, vp, m.Paths, m.To)
			l.noteSuspicion(vp, m)
		}
	}
	for _, lead := range u.Followed {
		a.listOverlooked(l, lead)
	}
	for _, lead := range u.Crossed {
		a.listTraced(l, lead)
	}
	a.doubtDiscovered(l, u.Joined)
	status := u.Close
	if status == event.Merged && u.Into != 0 && u.Into != u.ID {
		status = a.mergeInto(l, u)
	}
	if !status.Live() {
		a.closeLedger(l, status)
	}
}

// listTraced gives a state to the paths that have lately been traced through a lead, and have none.
func (a *applier) listTraced(l *EventLedger, lead event.Lead) {
	for _, vp := range a.vps {
		if lead.Only == "" || lead.Only == vp.Name {
			listed := l.Account(vp)
			paths := slices.DeleteFunc(vp.Routes.ThroughOverlay(lead.Hop), func(d routeset.Dest) bool { return listed.State(d) != ledger.None })
			a.move(l, vp, routeset.Bitmap(paths), ledger.Pending)
		}
	}
}

func (l *EventLedger) revise(u *EventUpdate, version uint64) {
	l.Leads, l.Missing, l.Version, l.revised = max(l.Leads, u.Leads), u.Missing, version, version
	if u.Audit != nil {
		l.Audit = *u.Audit
	}
	for _, d := range u.Detours {
		l.Detours.Add(d)
	}
}

// mergeInto returns how the merged round is to be closed. If the other is already frozen, it ends as that did.
func (a *applier) mergeInto(l *EventLedger, u *EventUpdate) event.Status {
	round, last := max(u.IntoRound, 1), a.Event(u.Into)
	if u.IntoRound == 0 && last != nil {
		round = last.Round
	}
	if into := a.ledgerFor(u.Into, round); into != nil {
		if u.Unshown {
			a.voidProofs(l, into.began)
		} else {
			into.began = min(into.began, l.began)
		}
		a.merge(l, into)
	} else if last != nil && last.Closed {
		return last.ClosedAs
	}
	return event.Merged
}

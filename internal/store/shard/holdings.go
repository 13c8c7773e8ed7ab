package shard

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// holdings finds the rounds that may hold a path of one vantage point. That may be in a thousand rounds, nearly all with
// one or two of its paths, and looking into each would be most of the cost of storing a trace or reading a route.
// It is not stored, and which other rounds it gives depends on when the replica started. So it is read through roundsOf.
type holdings struct {
	// narrow lists, by path, each one that was ever put in a small account. wide has the other rounds.
	narrow []holding
	wide   []*EventLedger
	// hashes has a bit for the hash of each path in narrow. A search of that waits for memory at each step.
	hashes [64]uint64
}

type holding struct {
	dest   routeset.Dest
	ledger *EventLedger
}

// widestNarrow is the most paths that are listed of one account.
const widestNarrow = 256

// add is told how many paths the account had without these.
func (h *holdings) add(l *EventLedger, had int, paths *roaring.Bitmap) {
	switch {
	case slices.Contains(h.wide, l):
	case had+int(paths.GetCardinality()) > widestNarrow:
		h.remove(l)
		h.wide = append(h.wide, l)
	default:
		for d := range routeset.Dests(paths) {
			if i, listed := h.listed(d); !slices.Contains(listed, holding{d, l}) {
				h.narrow = slices.Insert(h.narrow, i, holding{d, l})
				h.hashes[hashBit(d)/64] |= 1 << (hashBit(d) % 64)
			}
		}
	}
}

func (h *holdings) remove(l *EventLedger) {
	h.narrow = slices.DeleteFunc(h.narrow, func(x holding) bool { return x.ledger == l })
	clear(h.hashes[:])
	for _, x := range h.narrow {
		h.hashes[hashBit(x.dest)/64] |= 1 << (hashBit(x.dest) % 64)
	}
	h.wide = slices.DeleteFunc(h.wide, func(o *EventLedger) bool { return o == l })
}

func hashBit(d routeset.Dest) uint32 { return uint32(d) * 0x9e3779b9 >> 20 }

func (h *holdings) listed(d routeset.Dest) (first int, _ []holding) {
	first = sort.Search(len(h.narrow), func(i int) bool { return h.narrow[i].dest >= d })
	end := first
	for end < len(h.narrow) && h.narrow[end].dest == d {
		end++
	}
	return first, h.narrow[first:end]
}

// of appends, in no particular order, those of the rounds that may hold a path which pass a test.
func (h *holdings) of(found []*EventLedger, d routeset.Dest, wanted func(*EventLedger) bool) []*EventLedger {
	if h.hashes[hashBit(d)/64]>>(hashBit(d)%64)&1 != 0 {
		_, listed := h.listed(d)
		for _, x := range listed {
			if wanted(x.ledger) {
				found = append(found, x.ledger)
			}
		}
	}
	for _, l := range h.wide {
		if wanted(l) {
			found = append(found, l)
		}
	}
	return found
}

// ofAny returns, in no particular order and perhaps more than once, the rounds that may hold any of the paths.
func (h *holdings) ofAny(paths *roaring.Bitmap) []*EventLedger {
	found := slices.Clone(h.wide)
	for _, x := range h.narrow {
		if paths.Contains(uint32(x.dest)) {
			found = append(found, x.ledger)
		}
	}
	return found
}

// enter notes that paths have come into an open ledger's account here, which may be a new one.
func (v *VantagePoint) enter(l *EventLedger, paths *roaring.Bitmap) {
	if l.unseen {
		return
	}
	if i, ok := findLedger(v.ledgers, l.ID); !ok {
		v.ledgers = slices.Insert(v.ledgers, i, l)
	}
	v.holdings.add(l, l.enrol(v).Counts().Total(), paths)
}

// leave notes that a round has closed. It stays in the holdings for as long as it is in memory.
func (v *VantagePoint) leave(l *EventLedger) { v.ledgers = withoutLedger(v.ledgers, l) }

// roundsOf appends, in no particular order, those of the rounds in memory that hold a path which pass a test.
// Before the fourth cluster version some rules went by whatever the holdings gave.
func (v *VantagePoint) roundsOf(found []*EventLedger, d routeset.Dest, wanted func(*EventLedger) bool) []*EventLedger {
	return v.holdings.of(found, d, func(l *EventLedger) bool {
		return wanted(l) && (l.Account(v).State(d) != ledger.None || !l.Closed && l.account(v).keepsInMind(d) || !l.shard.Follows(roster.FourthVersion))
	})
}

// ledgersOf visits, by ID, the open ones of those.
func (v *VantagePoint) ledgersOf(d routeset.Dest) iter.Seq[*EventLedger] {
	return func(yield func(*EventLedger) bool) {
		open := v.roundsOf(make([]*EventLedger, 0, 16), d, func(l *EventLedger) bool { return !l.Closed })
		slices.SortFunc(open, byID)
		for _, l := range open {
			if !yield(l) {
				return
			}
		}
	}
}

// openRounds appends, by ID, the open rounds whose accounts pass a test, which only one that holds the path may do.
// That costs less than asking first whether each does.
func (v *VantagePoint) openRounds(found []*EventLedger, d routeset.Dest, wanted func(*account) bool) []*EventLedger {
	found = v.holdings.of(found, d, func(l *EventLedger) bool { return !l.Closed && wanted(l.account(v)) })
	slices.SortFunc(found, byID)
	return found
}

func byID(a, b *EventLedger) int { return cmp.Compare(a.ID, b.ID) }

// everReporting appends, by ID, the open rounds that have, or may have, reported a path.
func (v *VantagePoint) everReporting(found []*EventLedger, d routeset.Dest) []*EventLedger {
	return v.openRounds(found, d, func(acc *account) bool { return acc.everReported(d) })
}

func (v *VantagePoint) inOpenEvent(d routeset.Dest) bool {
	return len(v.openRounds(make([]*EventLedger, 0, 4), d, func(acc *account) bool { return acc.held(d) })) > 0
}

// inRound reports whether a round is open, and has an account here.
func (v *VantagePoint) inRound(r roundID) bool {
	i, ok := findLedger(v.ledgers, r.event)
	return ok && v.ledgers[i].Round == r.number
}

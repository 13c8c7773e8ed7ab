// Package shard is the replicated state of some vantage points: their routes, histories and event ledgers.
//
// It stores what it is told and decides nothing; the planner reads it, and commits Decisions to it.
// Current routes, open ledgers and undecided changes live in memory and in checkpoints. History lives in rows,
// which applying an entry writes but never reads.
//
// A State is not safe for concurrent use, except that methods other than Load, Apply, Do and Checkpoint only read.
package shard

import (
	"hash/fnv"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// DefaultCount is how many shards a new cluster has.
const DefaultCount = 16

// Of returns the shard that a vantage point belongs to. Stored data depends on it, so it must never change.
func Of(vp route.VP, shards int) int {
	h := fnv.New64a()
	h.Write([]byte(vp))
	return int(h.Sum64() % uint64(shards))
}

// State is one shard. It implements kv.Machine.
type State struct {
	// Unwatched may be set while nobody reads the Findings of entries, as at a follower. They are then left out.
	Unwatched bool

	rows    kv.Reader
	version uint64
	now     route.Time
	// clusterVersion is zero for the first, whose checkpoints lack it.
	clusterVersion int

	table   *routeset.Table
	vps     []*VantagePoint
	byName  map[route.VP]*VantagePoint
	varying map[SeenHop]route.Time // until when
	// mayVary has a bit for the hash of each of those hops. Most hops are asked about, and few vary.
	mayVary [varyingBits / 64]uint64
	// lost holds the hops that do not vary at one vantage point, whatever they do at the others.
	lost map[SeenHop]route.Time

	undecided undecided
	ledgers   []*EventLedger // by ID
	closed    []*EventLedger // the lately closed, oldest first; ledgers has only each event's latest round
	ended     endedRounds
	// undone holds the sites of those closed rounds that were incidents, and were undone.
	undone sites
	// lastUndone is when the latest of the undone rounds that have left memory closed.
	lastUndone route.Time
	stirs      []stir
	seal       seal
	// strays holds the changes that were given to events which have no open ledger here yet.
	strays       map[event.ID][]ChangeKey
	sweep        sweepCursor
	frozenAtOnce int
	smallTree    int
	books        *bookCache
	old          oldCache
	// format1 is set from an entry or checkpoint of format 1 until the first later entry.
	format1 bool
	// lastDay1 is the day on which that came, or zero.
	lastDay1 day
	// lastTime1 is that of the last entry in format 1, or zero.
	lastTime1 route.Time

	days       []day // those that have rows, in order
	retainDays int
	// oldest holds, for each of those days, the earliest time in any path's row. It lacks the days of earlier releases.
	oldest map[day]route.Time

	recall    recall
	origin    origin
	watermark *Watermark
	edited    uint64
	excluded  *roaring.Bitmap

	saved savedState
	spare Saves
	room  room
}

// New returns an empty shard. Questions about the past need rows, which Load provides.
func New() *State {
	return &State{
		rows: NewMemRows(), table: routeset.NewTable(), byName: map[route.VP]*VantagePoint{}, varying: map[SeenHop]route.Time{}, lost: map[SeenHop]route.Time{},
		retainDays: DefaultRetainDays, oldest: map[day]route.Time{}, excluded: roaring.New(),
		strays: map[event.ID][]ChangeKey{}, books: newBookCache(), old: newOldCache(), frozenAtOnce: usualFrozenAtOnce, smallTree: usualSmallTree,
		saved: savedState{dropped: map[roundID]bool{}},
	}
}

// NewInMemory returns an empty shard with the rows to pass to Do.
func NewInMemory() (*State, *MemRows) {
	s, rows := New(), NewMemRows()
	s.rows = rows
	return s, rows
}

// Version counts the entries applied, so it means the same at every replica.
func (s *State) Version() uint64 { return s.version }

// Now returns the latest time of any entry applied.
func (s *State) Now() route.Time { return s.now }

// Table returns the numbers of hops and destinations.
func (s *State) Table() *routeset.Table { return s.table }

// VPs returns the vantage points, removed ones included, in the order in which they came. It is read-only.
func (s *State) VPs() []*VantagePoint { return s.vps }

// VP returns a vantage point, or nil if the shard never had it.
func (s *State) VP(name route.VP) *VantagePoint { return s.byName[name] }

// VariesFor is how long a hop counts as varying once it has been learnt. Changes among such hops go unseen,
// so a lesson that was wrong, or has ceased to be true, must not last. A real balancer is simply learnt again.
const VariesFor = 15 * time.Minute

// Varies reports whether a hop is known, at every vantage point, to be one of several that a router picks from packet by packet.
func (s *State) Varies(hop route.Addr) bool {
	return s.hashVaries(hop) && s.varying[SeenHop{Hop: hop}] > s.now
}

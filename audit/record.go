package main

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"changewatch.dev/changewatch/api"
)

// A moment is the time since 1970. All processes share this machine's clock, so their moments compare.
type moment = time.Duration

func now() moment { return moment(time.Now().UnixNano()) }

func momentOf(t *timestamppb.Timestamp) moment {
	if t == nil {
		return 0
	}
	return moment(t.AsTime().UnixNano())
}

func stamp(m moment) *timestamppb.Timestamp { return timestamppb.New(time.Unix(0, int64(m))) }

func clock(m moment) string { return time.Unix(0, int64(m)).UTC().Format("15:04:05.000") }

// A record is all that one run saw. The checks read nothing else.
type record struct {
	mu sync.Mutex

	Servers int
	Faults  []fault
	// Troubles are things that should have happened and did not, such as a recovery.
	Troubles []string

	Calls      []call // every one, failed or not
	Routes     []routeRead
	Histories  []historyRead
	Imports    []importWrite
	Excludes   []excludeWrite
	Exclusions []exclusionsRead
	Events     []eventRead
	Rounds     []roundRead
	Moves      []moveRead
	Inferred   []inferredRead // of paths that the same answer gave as inferred_changed in an open event
	Streamed   []call         // stream messages, with Start equal to End
	Notices    []notice
	Listings   []listing

	Probes, Replies []packet
	Results         []result
	Orders          []order

	// These are read at the end, when all is healed and probing is paused.
	Paused      moment
	History     map[path][]row
	Zones       []zoneRead
	Copies      []memberCopy
	Watched     []watchCopy
	Alerts      []alertRead
	Comparisons []comparison
}

func add[T any](r *record, list *[]T, item T) {
	r.mu.Lock()
	defer r.mu.Unlock()
	*list = append(*list, item)
}

type path struct{ VP, Dest string }

// A call's Server is a name such as "server0", or "client" for the Go client with its failover.
type call struct {
	Server, Method   string
	Start, End, AsOf moment
	Err              string
}

func (c call) String() string {
	return fmt.Sprintf("%s at %s, %s to %s", c.Method, c.Server, clock(c.Start), clock(c.End))
}

// A fault was in force from From to To at least.
type fault struct {
	Kind, Target string
	From, To     moment
}

func (f fault) covers(c call, after time.Duration) bool {
	return c.Start > f.From+after && c.End < f.To
}

type row struct {
	At       moment
	Hops     []string
	Measured []bool
	Mixed    bool
	Guessed  bool // labelled as predicted
	Fate     api.Fate
	Event    uint64   // that its fate names
	Left     []string // the old hops of its zones
}

type routeRead struct {
	Call      call
	Path      path
	Route     row
	Predicted row
	Checked   moment
	Current   bool
	Final     bool
}

type inferredRead struct {
	Read routeRead
	// Began is when the event's round did.
	Began moment
}

type historyRead struct {
	Call  call
	Path  path
	Times []moment
}

type importWrite struct {
	Call   call
	Path   path
	Route  row
	Future bool
	Stored bool
}

type excludeWrite struct {
	Call call
	Addr string
}

type exclusionsRead struct {
	Call  call
	Addrs []string
}

type member struct {
	Path  path
	State api.PathState
}

// An eventRead has Members only if Listed; they were read after Call, by ListedBy, and in the same round.
type eventRead struct {
	Call                call
	Asked, ID           uint64
	Round               uint32
	Open, Undone, Gone  bool
	Began, PendingSince moment
	Closed              moment
	Leads               []string
	Total, Reported     uint32
	States              map[string]uint32
	Listed, Final       bool
	ListedBy            moment
	Members             []member
}

// A roundRead is all the paths of one round. It is Frozen if every shard had closed the round before they were read.
type roundRead struct {
	Call   call
	ID     uint64
	Round  uint32
	Frozen bool
	Paths  map[path]entry
}

// An entry is what a round says of a path. ProvedBy is empty if the proof is a trace.
type entry struct {
	State    api.PathState
	Old, New string
	Proved   moment
	ProvedBy string
}

// A moveRead is one path of an event's stream, with its routes.
type moveRead struct {
	At, Began moment
	Event     uint64
	Path      path
	State     api.PathState
	Old, New  row
}

// A listing is one reading of an event's paths, or of all paths if Event is 0. Lacking holds those of a listing just
// before it that it did not have, and Extra those of its own that a listing just after it did not have.
type listing struct {
	Event           uint64
	Way             string
	Start, End      moment
	Count, Distinct int
	Lacking, Extra  []path
}

// A comparison sets all that one server streamed beside pages read from the first server, before a restart if Restarted.
type comparison struct {
	Server      string
	Restarted   bool
	Items       int
	Differences []string
}

// A watchCopy sets what a watch last said of an event beside a fresh listing.
type watchCopy struct{ Watched, Listed string }

// A notice is one attempt to deliver to the webhook.
type notice struct {
	At       moment
	ID, Body string
	Alert    uint64
	Kind     api.NoticeKind
	Accepted bool
	Signed   bool
}

// An alertRead's Event is the one that it follows now.
type alertRead struct {
	ID, Event uint64
	Closed    bool
}

type zoneRead struct {
	Path    path
	Change  row
	Members []member
}

// A memberCopy sets the membership that a stream built up beside a fresh listing.
type memberCopy struct {
	Event            uint64
	Followed, Listed []member
}

// A packet's Hop is set for a reply. Process tells apart the probers of one vantage point.
type packet struct {
	At      moment
	Path    path
	Process int
	Hop     string
}

// A result is an observation that a prober was told is saved: a trace, or else Hop answering at TTL.
type result struct {
	Path  path
	Acked moment
	Route row
	Trace bool
	TTL   int
	Hop   string
}

type order struct {
	VP string
	ID uint64
}

func rowOf(r *api.Route) row {
	out := row{At: momentOf(r.GetMeasuredAt()), Hops: r.GetHops(), Mixed: r.GetMixed(), Guessed: r.GetPredicted()}
	for _, hop := range r.GetDetails() {
		out.Measured = append(out.Measured, hop.GetEvidence() == api.Evidence_EVIDENCE_MEASURED)
	}
	return out
}

func (r *record) save(name string) error {
	file, err := os.Create(name)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(r), file.Close())
}

func load(name string) (*record, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r := &record{}
	return r, gob.NewDecoder(bufio.NewReader(file)).Decode(r)
}

func (r *record) summarize(w io.Writer) {
	failed, rounds := 0, map[[2]uint64]bool{}
	for _, c := range r.Calls {
		if c.Err != "" {
			failed++
		}
	}
	for _, e := range r.Events {
		rounds[[2]uint64{e.ID, uint64(e.Round)}] = true
	}
	fmt.Fprintf(w, "%d servers, %d faults, %d calls (%d failed), %d imports, %d probes, %d acknowledged results, %d event rounds\n",
		r.Servers, len(r.Faults), len(r.Calls), failed, len(r.Imports), len(r.Probes), len(r.Results), len(rounds))
}

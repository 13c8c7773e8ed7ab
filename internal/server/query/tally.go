package query

import (
	"cmp"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/plan/audit"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/shard"
)

// round is what a shard needs to know of an event in order to find its ledger.
type round struct {
	_       struct{} `cbor:",toarray"`
	ID      event.ID
	Number  int
	Status  event.Status
	Leads   int
	Revised uint64
	Closed  route.Time
}

func roundOf(e *event.Event) round {
	return round{ID: e.ID, Number: e.Round, Status: e.Status, Leads: len(e.Leads), Revised: e.Revised, Closed: e.Closed}
}

// endedBefore reports whether a round is past a limit of retention.
func (r round) endedBefore(kept route.Time) bool { return r.Closed != 0 && r.Closed < kept }

// keptBy keeps a deleted ledger from passing for an empty one, in the moment before the catalog drops its round too.
func (r round) keptBy(s *shard.State) error {
	if r.endedBefore(s.KeptFrom()) {
		return connect.NewError(connect.CodeUnavailable, fmt.Errorf("event %d is being deleted by retention: ask again", r.ID))
	}
	return nil
}

// tally is some part of one event's ledgers, added up.
type tally = event.Sum

func tallyMessage(t tally) *api.Tally {
	out := &api.Tally{
		Total: uint32(t.Counts.Total()), States: map[string]uint32{}, Reported: uint32(t.Counts.Reported()),
		Missing: uint32(max(t.Missing, 0)), VantagePoints: uint32(t.Reporting), PendingSince: wire.Stamp(t.PendingSince), ShardsLost: uint32(t.Lost),
	}
	if t.Behind > 0 {
		// Shards are alike, so those that have counted nothing yet hold about their share.
		out.ShardsBehind = uint32(t.Behind)
		out.Missing += uint32(max(1, t.Counts.Reported()*t.Absent/max(t.Shards-t.Absent, 1)))
	}
	shareFound := func(missing uint32) float64 {
		return float64(out.Reported) / max(float64(out.Reported)+float64(missing), 1)
	}
	switch most, ok := audit.Bound(t.Audit); {
	case ok && t.Behind == 0:
		a := t.Audit
		out.Audit = &api.Audit{
			MissingAtMost: uint32(most), Candidates: uint32(a.Open), Sampled: uint32(a.InPlace + a.Misses), Moved: uint32(a.Misses),
			Unsampled: uint32(a.Unknown), Unrouted: uint32(a.Unrouted),
		}
		out.Missing, out.Completeness = min(max(out.Missing, uint32(a.Moved)), uint32(most)), shareFound(uint32(most))
	case t.Audit.Shards == 0 && t.Shards > 0: // a round from before audits keeps its estimate
		out.Completeness = shareFound(out.Missing)
	}
	for state, n := range t.Counts {
		if n > 0 {
			out.States[ledger.State(state).String()] = uint32(n)
		}
	}
	return out
}

type tallyQuestion struct {
	Rounds []round
	Filter filter
}

func (q *tallyQuestion) brief() bool { return q.Filter.empty() && len(q.Rounds) <= talliesAtOnce }

// oldestTotals is the age at which the totals in the catalog no longer tell a watcher which counts have moved, and the shards are asked.
const oldestTotals = 2 * time.Second

// totalsStand reports whether the totals that came with the events are recent enough.
func (a *answer) totalsStand() bool { return a.store.Now().Sub(a.countedAt) <= oldestTotals }

// sums adds up each event's ledgers. It asks the shards unless the total is final: any other may lack what was just acknowledged.
func (a *answer) sums(events []*event.Event, f filter) ([]tally, error) {
	sums := make([]tally, len(events))
	var asked []*event.Event
	var places []int
	for i, e := range events {
		if f.empty() && e.Counted() {
			sums[i] = e.Total.Sum
		} else {
			asked, places = append(asked, e), append(places, i)
		}
	}
	if len(asked) == 0 {
		return sums, nil
	}
	gathered, err := a.gather(asked, f)
	for i, sum := range gathered {
		sums[places[i]] = sum
	}
	return sums, err
}

func (a *answer) lostSince(t route.Time) bool {
	for index := range a.store.Shards() {
		if a.store.LostAt(index) > t {
			return true
		}
	}
	return false
}

func (a *answer) gather(events []*event.Event, f filter) ([]tally, error) {
	q := &tallyQuestion{Filter: f}
	for _, e := range events {
		q.Rounds = append(q.Rounds, roundOf(e))
	}
	parts, err := tallyOp.askAll(a, a.shardsOf(f.VP), q)
	if err != nil {
		return nil, err
	}
	sums := make([]tally, len(events))
	for _, part := range parts {
		for i := range sums {
			sums[i].Add((*part)[i])
		}
	}
	for i, e := range events {
		if f.empty() && e.Counted() { // a salvage may lack ledgers that were counted
			lost := max(0, e.Total.Sum.Counts.Reported()-sums[i].Counts.Reported())
			sums[i].Add(tally{Missing: lost, Audit: ledger.Audit{Blind: min(lost, 1)}})
		}
	}
	return sums, nil
}

// tallied returns the events with their counts.
func (a *answer) tallied(events []*event.Event, f filter) ([]*api.Event, error) {
	sums, err := a.sums(events, f)
	return a.withTallies(events, sums), err
}

func (a *answer) withTallies(events []*event.Event, sums []tally) []*api.Event {
	out, origins := make([]*api.Event, len(sums)), a.origins()
	for i, sum := range sums {
		out[i] = eventMessage(events[i], origins)
		out[i].Tally = tallyMessage(sum)
	}
	return out
}

// talliesAtOnce is how many events' counts are read in one hold. So many make a short answer, which waits for no turn:
// a turn at every shard for each page of events would take all the turns that a large cluster has.
const talliesAtOnce = 128

var tallyOp = newOp("tally", func(r *read, q *tallyQuestion) (*[]tally, error) {
	dests, err := r.matching(q.Filter)
	// One vantage point's part of a ledger that is in memory is as quick. Every path's history asks that of all open events.
	quick := func(i int) bool { return q.Filter.empty() || q.Filter.VP != "" && q.Rounds[i].Status.Live() }
	tallies := make([]tally, len(q.Rounds))
	for i := 0; i < len(tallies) && err == nil; {
		end, hold := i+1, r.step
		for quick(i) && end < min(i+talliesAtOnce, len(tallies)) && quick(end) {
			end++
		}
		if len(tallies) == 1 || quick(i) && (q.Filter.VP != "" || len(tallies) <= talliesAtOnce) {
			hold = r.hold
		}
		err = hold(func(s *shard.State) (err error) {
			for ; i < end && err == nil; i++ {
				if q.Filter.empty() {
					tallies[i], err = wholeTally(s, q.Rounds[i])
				} else {
					tallies[i], err = filteredTally(s, q.Rounds[i], r.sources(q.Filter), dests)
				}
				err = cmp.Or(err, q.Rounds[i].keptBy(s))
			}
			return err
		})
	}
	return &tallies, err
})

func wholeTally(s *shard.State, of round) (tally, error) {
	l, err := ledgerOf(s, of, s.Summary)
	t := progress(s, of, l)
	if l == nil {
		return t, err
	}
	t.Counts, t.Missing, t.Reporting = l.Counts, l.Missing, l.Reporting
	t.Audit.Add(l.Audit)
	if l.Counts[ledger.Pending] == 0 { // and the accounts, each of which is far from the last in memory, need not be read
		return t, nil
	}
	for _, account := range l.Accounts() {
		t.Add(tally{PendingSince: account.PendingSince})
	}
	return t, nil
}

// progress says how far a shard has come with a round, whose ledger may be nil.
func progress(s *shard.State, of round, l *shard.EventLedger) tally {
	t := tally{Shards: 1}
	if s.LostPartOf(l, of.Closed) {
		t.Lost, t.Audit = 1, ledger.Audit{Shards: 1, Blind: 1}
	}
	if l != nil && !l.Closed {
		t.Unfollowed = max(0, of.Leads-l.Leads)
	}
	switch knows := s.Watermark().Knows(of.Revised); {
	// A planner that has been told of an event may take some time to open its ledger.
	case l == nil && (!knows || of.Status.Live() && of.Leads > 0 && len(s.VPs()) > 0):
		t.Behind, t.Absent = 1, 1
	case l != nil && !l.Closed && (!knows || t.Unfollowed > 0 || !of.Status.Live()):
		t.Behind = 1
	}
	return t
}

// filteredTally has no estimate or audit of missing paths, since nobody knows where those lead.
func filteredTally(s *shard.State, of round, from func(route.VP) bool, sets destSets) (t tally, err error) {
	l, err := ledgerOf(s, of, s.Ledger)
	t = progress(s, of, l)
	t.Audit = ledger.Audit{Shards: 1, Blind: 1}
	for vp, account := range l.Accounts() {
		if !from(vp.Name) {
			continue
		}
		counts, dests := account.Counts(), sets.at(vp)
		for state, n := range counts {
			if n > 0 && dests.Bitmap != nil {
				counts[state] = int(dests.AndCardinality(account.Paths(ledger.State(state))))
			}
		}
		t.Add(tally{Counts: counts, Reporting: min(counts.Reported(), 1)})
	}
	return t, err
}

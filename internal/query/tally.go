package query

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
	"changewatch.dev/changewatch/internal/wire"
)

// round is what a shard needs to know of an event in order to find its ledger.
type round struct {
	_      struct{} `cbor:",toarray"`
	ID     event.ID
	Number int
	Status event.Status
	Leads  int
}

func roundOf(e *event.Event) round {
	return round{ID: e.ID, Number: e.Round, Status: e.Status, Leads: len(e.Leads)}
}

// tally is some part of one event's ledgers, added up.
type tally struct {
	_                  struct{} `cbor:",toarray"`
	Counts             ledger.Counts
	Missing, Reporting int
	PendingSince       route.Time
	// Unfollowed is how many of the event's latest leads some ledger does not cover yet.
	Unfollowed int
}

func (t *tally) add(o tally) {
	t.Counts.Add(o.Counts)
	t.Missing, t.Reporting = t.Missing+o.Missing, t.Reporting+o.Reporting
	t.Unfollowed = max(t.Unfollowed, o.Unfollowed)
	if t.PendingSince == 0 || o.PendingSince != 0 && o.PendingSince < t.PendingSince {
		t.PendingSince = o.PendingSince
	}
}

func (t *tally) message() *api.Tally {
	out := &api.Tally{
		Total: uint32(t.Counts.Total()), States: map[string]uint32{}, Reported: uint32(t.Counts.Reported()),
		Missing: uint32(max(t.Missing, 0)), VantagePoints: uint32(t.Reporting), PendingSince: wire.Stamp(t.PendingSince),
	}
	out.Completeness = float64(out.Reported) / float64(max(out.Reported+out.Missing, 1))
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

// sums adds up each event's ledgers.
func (a *answer) sums(events []*event.Event, f filter) ([]tally, error) {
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
			sums[i].add((*part)[i])
		}
	}
	return sums, nil
}

// tallied returns the events with their counts.
func (a *answer) tallied(events []*event.Event, f filter) ([]*api.Event, error) {
	sums, err := a.sums(events, f)
	out, origins := make([]*api.Event, len(sums)), a.origins()
	for i, sum := range sums {
		out[i] = eventMessage(events[i], origins)
		out[i].Tally = sum.message()
	}
	return out, err
}

// talliesAtOnce is how many events' counts are read in one hold. So many make a short answer, which waits for no turn:
// a turn at every shard for each page of events would take all the turns that a large cluster has.
const talliesAtOnce = 128

var tallyOp = newOp("tally", func(r *read, q *tallyQuestion) (*[]tally, error) {
	dests, err := r.matching(q.Filter)
	tallies, hold := make([]tally, len(q.Rounds)), r.step
	if len(q.Rounds) == 1 || q.Filter.empty() && len(q.Rounds) <= talliesAtOnce {
		hold = r.hold
	}
	for i := 0; i < len(tallies) && err == nil; {
		err = hold(func(s *shard.State) (err error) {
			if !q.Filter.empty() {
				tallies[i], err = filteredTally(s, q.Rounds[i], q.Filter.VP, dests)
				i++
				return err
			}
			for end := min(i+talliesAtOnce, len(tallies)); i < end && err == nil; i++ {
				tallies[i], err = wholeTally(s, q.Rounds[i])
			}
			return err
		})
	}
	return &tallies, err
})

func wholeTally(s *shard.State, of round) (tally, error) {
	l, err := ledgerOf(s, of, s.Summary)
	if l == nil {
		return tally{}, err
	}
	t := tally{Counts: l.Counts, Missing: l.Missing, Reporting: l.Reporting}
	if !l.Closed {
		t.Unfollowed = max(0, of.Leads-l.Leads)
	}
	for _, account := range l.Accounts() {
		t.add(tally{PendingSince: account.PendingSince})
	}
	return t, nil
}

// filteredTally has no estimate of missing paths, since nobody knows where those lead.
func filteredTally(s *shard.State, of round, only route.VP, dests destSet) (t tally, err error) {
	l, err := ledgerOf(s, of, s.Ledger)
	for vp, account := range l.Accounts() {
		if only != "" && vp.Name != only {
			continue
		}
		counts := account.Counts()
		for state, n := range counts {
			if n > 0 && dests.Bitmap != nil {
				counts[state] = int(dests.AndCardinality(account.Paths(ledger.State(state))))
			}
		}
		t.add(tally{Counts: counts, Reporting: min(counts.Reported(), 1)})
	}
	return t, err
}

// victims counts an event's reported paths by what they have in common.
type victims struct {
	VPs, Origins, Labels map[string]uint32
}

func newVictims() *victims {
	return &victims{map[string]uint32{}, map[string]uint32{}, map[string]uint32{}}
}

// rank fills in who is affected most.
func (a *answer) rank(e *event.Event, top int, res *api.GetEventResponse) error {
	parts, err := victimsOp.askAll(a, a.shardsOf(""), new(roundOf(e)))
	if err != nil {
		return err
	}
	ranked := func(of func(*victims) map[string]uint32) (shares []*api.Share) {
		sum := map[string]uint32{}
		for _, part := range parts {
			for name, n := range of(part) {
				sum[name] += n
			}
		}
		names := slices.SortedFunc(maps.Keys(sum), func(a, b string) int { return cmp.Or(cmp.Compare(sum[b], sum[a]), cmp.Compare(a, b)) })
		for _, name := range names[:min(top, len(names))] {
			shares = append(shares, &api.Share{Name: name, Paths: sum[name]})
		}
		return shares
	}
	res.TopVantagePoints = ranked(func(v *victims) map[string]uint32 { return v.VPs })
	res.TopOrigins = ranked(func(v *victims) map[string]uint32 { return v.Origins })
	res.TopLabels = ranked(func(v *victims) map[string]uint32 { return v.Labels })
	return nil
}

var victimsOp = newOp("victims", func(r *read, of *round) (*victims, error) {
	v := newVictims()
	var sets []*roaring.Bitmap
	var weights []uint32
	err := r.step(func(s *shard.State) error {
		l, err := ledgerOf(s, *of, s.Ledger)
		for vp, account := range l.Accounts() {
			if n := account.Counts().Reported(); n > 0 {
				v.VPs[string(vp.Name)], sets = uint32(n), append(sets, account.In(ledger.Changed, ledger.InferredChanged))
			}
		}
		if len(sets) > 0 {
			weights = make([]uint32, s.Table().Dests())
		}
		return err
	})
	if err != nil || len(sets) == 0 {
		return v, err
	}
	for _, set := range sets {
		for d := range routeset.Dests(set) {
			weights[d]++
		}
	}
	origins := map[route.ASN]uint32{}
	err = r.eachDest(func(c *catalog.State, d routeset.Dest, addr route.Addr) {
		if int(d) >= len(weights) || weights[d] == 0 {
			return
		}
		origins[c.Origins().Of(addr)] += weights[d]
		for key, value := range c.Labels(addr) {
			v.Labels[key+"="+value] += weights[d]
		}
	})
	delete(origins, 0)
	for as, n := range origins {
		v.Origins[fmt.Sprint("AS", as)] = n
	}
	return v, err
})

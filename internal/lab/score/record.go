package score

import (
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

// A poll is known by its number, counted from 0.
type poll int

type roundKey struct {
	id    event.ID
	round int
}

// round is one opening of a reported event. It is what gets credited.
type round struct {
	roundKey
	// told holds what clients were told about it, each time that changed. It is empty while only its accounts are known.
	told []telling
	// vps lists the vantage points with an account in it.
	vps []int
	// ledger is the latest whole account that was read.
	ledger *snapshot

	credit credit
}

type telling struct {
	at poll
	Event
}

// snapshot is a Ledger and the time at which it was read.
type snapshot struct {
	Ledger
	at time.Duration
}

func (r *round) shown() bool { return len(r.told) > 0 }

func (r *round) open() bool { return r.shown() && r.last().Status == event.Open }

// last returns what clients know now of a shown round.
func (r *round) last() telling { return r.told[len(r.told)-1] }

// end returns the first telling that a round is over, if there was one.
func (r *round) end() (telling, bool) {
	for _, t := range r.told {
		if !t.Status.Live() {
			return t, true
		}
	}
	return telling{}, false
}

// asOf returns what clients knew of a shown round at a poll.
func (r *round) asOf(p poll) Event {
	last := r.told[0]
	for _, t := range r.told {
		if t.at <= p {
			last = t
		}
	}
	return last.Event
}

// viewpoint is the record of one vantage point. Each is worked on by one goroutine at a time.
type viewpoint struct {
	accounts map[*round]*account
	// live holds the accounts that report a path now.
	live map[*round]*account
	// steps is in the order of polls.
	steps []step
	// due lists the accounts that the current poll may have changed.
	due []*account
	// holding lists the accounts that may take over paths at the current poll: the live ones, and those that were due.
	holding    []*account
	departures []departure
	// revised holds the paths that left changed, and that no other event took.
	revised *roaring.Bitmap
	breaches
}

// account is one vantage point's part of a round.
type account struct {
	round *round
	// held is what the product said last. The rest is what has been recorded of it.
	held States
	// claimed holds the paths that it calls changed or inferred so, and proven the former.
	claimed, proven *roaring.Bitmap
	// reported and changed are the same while the round is open, and then empty.
	reported, changed   *roaring.Bitmap
	measured, unchanged *roaring.Bitmap
	// ever holds every path that it has claimed, and handed those that it has since passed to another event.
	ever, handed *roaring.Bitmap
}

// kept returns the paths that the round has claimed and not passed on.
func (a *account) kept() *roaring.Bitmap { return roaring.AndNot(a.ever, a.handed) }

// step is how one account changed at one poll.
type step struct {
	at                           poll
	round                        *round
	reported, changed, unchanged delta
	// measured holds the paths newly served as changed or unchanged.
	measured *roaring.Bitmap
}

type delta struct{ on, off *roaring.Bitmap }

func (d delta) empty() bool { return d.on.IsEmpty() && d.off.IsEmpty() }

func between(from, to *roaring.Bitmap) delta { return delta{minus(to, from), minus(from, to)} }

// minus returns the paths of a that are not in b, in as little memory as may be: the result is kept to the end.
func minus(a, b *roaring.Bitmap) *roaring.Bitmap {
	if a.IsEmpty() || a == b {
		return none
	}
	rest := roaring.AndNot(a, b)
	if rest.IsEmpty() {
		return none
	}
	rest.RunOptimize()
	return rest.Clone()
}

func (v *viewpoint) account(r *round, vp int) *account {
	a := v.accounts[r]
	if a == nil {
		a = &account{round: r, claimed: none, proven: none, reported: none, changed: none, measured: none, unchanged: none}
		a.ever, a.handed = roaring.New(), roaring.New()
		v.accounts[r] = a
		r.vps = append(r.vps, vp)
	}
	return a
}

// record turns the accounts that are due into steps.
func (v *viewpoint) record(at poll, now time.Duration) {
	v.holding = v.holding[:0]
	for _, a := range v.due {
		if a.round.shown() {
			v.recordAccount(a, at, now)
			v.holding = append(v.holding, a)
		}
	}
	if v.due = v.due[:0]; len(v.departures) > 0 {
		v.holding = slices.AppendSeq(v.holding, maps.Values(v.live))
	}
}

func (v *viewpoint) recordAccount(a *account, at poll, now time.Duration) {
	claimed, proven, unchanged := a.held.reported(), a.held.of(ledger.Changed), a.held.of(ledger.Unchanged)
	measured := roaring.Or(proven, unchanged)
	a.ever.Or(claimed)
	if a.round.last().Status == event.Merged {
		claimed, proven = none, none
	}
	a.handed.AndNot(claimed)
	reported, changed := claimed, proven
	if !a.round.open() {
		reported, changed = none, none
	}
	s := step{at, a.round, between(a.reported, reported), between(a.changed, changed), between(a.unchanged, unchanged), minus(measured, a.measured)}
	if !s.reported.empty() || !s.changed.empty() || !s.unchanged.empty() || !s.measured.IsEmpty() {
		v.steps = append(v.steps, s)
	}
	left := departure{a, now, s.reported.off, s.changed.off}
	if !a.round.open() {
		left.reported, left.changed = minus(a.claimed, claimed), minus(a.proven, proven)
	}
	if !left.reported.IsEmpty() || !left.changed.IsEmpty() {
		left.reported, left.changed = left.reported.Clone(), left.changed.Clone()
		v.departures = append(v.departures, left)
	}
	a.claimed, a.proven, a.reported, a.changed, a.measured, a.unchanged = claimed, proven, reported, changed, measured, unchanged
	if reported.IsEmpty() {
		delete(v.live, a.round)
	} else {
		v.live[a.round] = a
	}
}

// takeNews records one poll's events and accounts.
func (s *Scorer) takeNews(at poll, events []Event, accounts []Account) {
	for _, e := range events {
		// An event that was undone and reopened between two polls never showed its earlier round as closed.
		if earlier := s.latest[e.ID]; earlier != nil && earlier.round != e.Round && earlier.open() {
			closed := earlier.asOf(at)
			closed.Status = event.Undone
			s.tell(at, earlier, closed)
		}
		r := s.round(e.ID, e.Round)
		s.latest[e.ID] = r
		s.tell(at, r, e)
	}
	for _, news := range accounts {
		v := &s.vps[news.VP]
		a := v.account(s.round(news.Event, news.Round), news.VP)
		a.held = news.Paths
		v.due = append(v.due, a)
	}
	cores.Each(len(s.vps), func(vp int) {
		s.vps[vp].record(at, s.polls[at])
		s.followDepartures(vp, s.polls[at])
	})
	for _, r := range s.closing {
		s.freeze(r, s.polls[at])
	}
	s.closing = nil
}

func (s *Scorer) round(id event.ID, number int) *round {
	key := roundKey{id, number}
	if s.rounds[key] == nil {
		s.rounds[key] = &round{roundKey: key}
	}
	return s.rounds[key]
}

func (s *Scorer) tell(at poll, r *round, e Event) {
	wasShown, wasOpen := r.shown(), r.open()
	r.told = append(r.told, telling{at, e})
	if !wasShown {
		s.shown = append(s.shown, r)
	}
	if !wasShown || wasOpen != r.open() || e.Status == event.Merged {
		if e.Status == event.Undone || e.Status == event.Settled {
			s.closing = append(s.closing, r)
		}
		for _, vp := range r.vps {
			s.vps[vp].due = append(s.vps[vp].due, s.vps[vp].accounts[r])
		}
	}
}

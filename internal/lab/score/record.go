package score

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/ledger"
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

func (r *round) open() bool { return r.shown() && r.told[len(r.told)-1].Status == event.Open }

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
	// faults describes its first path that was served as measured with no probe to show for it.
	faults []string
}

// account is one vantage point's part of a round.
type account struct {
	round *round
	// held is what the product said last, and reported, changed and measured are the parts of it already recorded.
	held                        States
	reported, changed, measured *roaring.Bitmap
	// ever holds every path that the round called changed or inferred so.
	ever *roaring.Bitmap
}

// step is how one account changed at one poll.
type step struct {
	at                poll
	round             *round
	reported, changed delta
	// measured holds the paths newly served as changed or unchanged, and unchanged the latter.
	measured, unchanged *roaring.Bitmap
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
		a = &account{round: r, reported: none, changed: none, measured: none, ever: roaring.New()}
		v.accounts[r] = a
		r.vps = append(r.vps, vp)
	}
	return a
}

// record turns the accounts that are due into steps.
func (v *viewpoint) record(at poll) {
	for _, a := range v.due {
		if !a.round.shown() {
			continue
		}
		changed := a.held.of(ledger.Changed)
		reported := roaring.Or(changed, a.held.of(ledger.InferredChanged))
		measured := roaring.Or(changed, a.held.of(ledger.Unchanged))
		a.ever.Or(reported)
		if !a.round.open() {
			reported, changed = none, none
		}
		s := step{at, a.round, between(a.reported, reported), between(a.changed, changed), minus(measured, a.measured), none}
		s.unchanged = minus(s.measured, a.held.of(ledger.Changed))
		if !s.reported.empty() || !s.changed.empty() || !s.measured.IsEmpty() {
			v.steps = append(v.steps, s)
		}
		a.reported, a.changed, a.measured = reported, changed, measured
		if reported.IsEmpty() {
			delete(v.live, a.round)
		} else {
			v.live[a.round] = a
		}
	}
	v.due = v.due[:0]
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
	cores.Each(len(s.vps), func(vp int) { s.vps[vp].record(at) })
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
	if !wasShown || wasOpen != r.open() {
		for _, vp := range r.vps {
			s.vps[vp].due = append(s.vps[vp].due, s.vps[vp].accounts[r])
		}
	}
}

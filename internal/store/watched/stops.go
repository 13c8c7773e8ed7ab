package watched

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

const (
	mostStops = 128
	// startUp is how long a prober may take to get orders after a stop. That is no stop of its own.
	startUp = 3 * time.Second
)

// Stops holds the gaps that concern all of a vantage point's paths. A copy is not affected by later changes.
type Stops struct {
	// Gaps is in order, with no overlap. Unless it is empty, the first is the time before the history.
	Gaps []Gap `cbor:"1,keyasint,omitempty"`
	// Reported is when the prober last said what it was Doing.
	Reported route.Time `cbor:"2,keyasint,omitempty"`
	Doing    Reason     `cbor:"3,keyasint,omitempty"`
	// Sides has the stops of IPv4 alone and of IPv6 alone. It is nil until there has been one.
	Sides []Stops `cbor:"4,keyasint,omitempty"`
	// Quiet is how long it had by then sent no probe. A gap that follows begins that much earlier.
	Quiet time.Duration `cbor:"5,keyasint,omitempty"`
}

// Begun reports whether anything is recorded.
func (s *Stops) Begun() bool { return len(s.Gaps) > 0 }

// Begin starts the record of a vantage point that may have probed between two times, which may be the same.
func (s *Stops) Begin(first, last route.Time) {
	*s = Stops{Gaps: []Gap{{To: first, Reason: BeforeHistory}}, Reported: last, Doing: Offline}
	s.add(Gap{From: first, To: last, Reason: Unrecorded})
}

// Unheard reports whether the prober's silence up to a time is long enough to be a gap.
func (s *Stops) Unheard(at route.Time) bool { return at.Sub(s.Reported) >= UnheardAfter }

// Report notes what the prober was doing at a time.
func (s *Stops) Report(at route.Time, doing Reason) {
	if at < s.Reported {
		return
	}
	probed := s.Reported.Add(-s.Quiet)
	if s.Unheard(at) {
		s.add(Gap{From: probed, To: at, Reason: Offline})
	} else if s.Doing != Watching {
		s.add(Gap{From: s.Reported, To: at, Reason: s.Doing})
	}
	if doing != Watching {
		s.add(Gap{From: min(probed, at.Add(-unnoticed(doing))), To: at, Reason: doing})
	}
	s.Reported, s.Doing, s.Quiet = at, doing, 0
}

// ReportQuiet adds to the report of a time how long the prober had sent nothing.
func (s *Stops) ReportQuiet(at route.Time, quiet time.Duration) {
	if at == s.Reported {
		s.Quiet = quiet
	}
}

// unnoticed is how long a stop has lasted by the time that a prober reports it.
func unnoticed(why Reason) time.Duration {
	if why == Paused {
		return 0
	}
	return probe.NoticeWithin
}

func (s *Stops) add(g Gap) {
	n := len(s.Gaps) - 1
	last := s.Gaps[n]
	if g.From = max(g.From, last.To); g.length() == 0 {
		return
	}
	if g.From == last.To && g.Reason == last.Reason {
		last.To = g.To
		s.Gaps = append(s.Gaps[:n:n], last)
	} else if s.Gaps = append(slices.Clip(s.Gaps), g); len(s.Gaps) > mostStops {
		s.joinNearest()
	}
}

// joinNearest makes one of the two gaps that span the least time together. It leaves the first and the latest alone.
func (s *Stops) joinNearest() {
	best := 1
	for i := 2; i < len(s.Gaps)-2; i++ {
		if s.Gaps[i+1].To-s.Gaps[i].From < s.Gaps[best+1].To-s.Gaps[best].From {
			best = i
		}
	}
	a, b := s.Gaps[best], s.Gaps[best+1]
	if b.length() > a.length() {
		a.Reason = b.Reason
	}
	a.To, a.InPart = b.To, true
	s.Gaps = slices.Replace(s.Gaps, best, best+2, a)
}

// Forget has the history begin at a time, if that is later than it does.
func (s *Stops) Forget(before route.Time) {
	if before <= s.Gaps[0].To {
		return
	}
	kept := []Gap{{To: before, Reason: BeforeHistory}}
	for _, g := range s.Gaps {
		if g.To > before {
			kept = append(kept, g.within(before, forever))
		}
	}
	s.Gaps, s.Sides = kept, slices.Clone(s.Sides)
	for i := range s.Sides {
		s.Sides[i].Forget(before)
	}
}

// Unrecord says that what was seen between two times is lost, as far as the record has come.
func (s *Stops) Unrecord(from, to route.Time) {
	lost := Gap{From: max(from, s.Gaps[0].To), To: min(to, s.Reported), Reason: Unrecorded}
	if lost.length() == 0 {
		return
	}
	before, after := s.Gaps[:1:1], []Gap{lost}
	for _, g := range s.Gaps[1:] {
		if part := g.within(0, lost.From); part.length() > 0 {
			before = append(before, part)
		}
		if part := g.within(lost.To, forever); part.length() > 0 {
			after = append(after, part)
		}
	}
	s.Gaps = slices.Concat(before, after)
}

// Resumed returns when the latest stop ended, or zero if there has been none.
func (s *Stops) Resumed() route.Time {
	if n := len(s.Gaps); n > 1 && s.Gaps[n-1].Reason != Unrecorded {
		return s.Gaps[n-1].To
	}
	return 0
}

// upTo returns the gaps as they stand at a time, without the moments that a prober took to start again.
func (s Stops) upTo(now route.Time) (gaps []Gap) {
	s.Report(now, s.Doing)
	for _, g := range s.Gaps {
		if n := len(gaps) - 1; g.Reason == Idle && g.From == gaps[n].To && g.To.Sub(g.From) < startUp {
			gaps[n].To = g.To
		} else {
			gaps = append(gaps, g)
		}
	}
	return gaps
}

// Away returns for how long the prober did not call, between a time and now.
func (s *Stops) Away(since, now route.Time) (away time.Duration) {
	for _, g := range s.upTo(now) {
		if g.Reason == Offline || g.Reason == BeforeHistory {
			away += g.within(since, now).length().Sub(0)
		}
	}
	return away
}

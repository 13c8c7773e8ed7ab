package score

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/network"
)

// progress is how one vantage point fared in one occurrence. Times are as in EventScore, but go by its own paths alone.
type progress struct {
	Event        string `json:"event"`
	VantagePoint string `json:"vantage_point"`
	// Paths is how many it had to find at the end. Found and Verified are how many of them it had.
	Paths    int `json:"paths"`
	Found    int `json:"found"`
	Verified int `json:"verified"`

	// Met is when it sent the first probe that told a new route from the old.
	Met       *float64 `json:"met_s"`
	Detect    *float64 `json:"detect_s"`
	Finding   *float64 `json:"found_s"`
	Verifying *float64 `json:"verified_s"`
	Undo      *float64 `json:"undo_s"`
	// Undone says that an undo was there to be seen: it came in time, and some paths were reported then.
	Undone bool `json:"undone"`

	// Seconds has an entry for each whole second from the event to its end.
	Seconds []second `json:"seconds"`
}

// second is what a vantage point had at the end of one, and what it sent during it.
type second struct {
	Paths    int `json:"paths"`
	Found    int `json:"found"`
	Wrong    int `json:"wrong"`
	Verified int `json:"verified"`
	// Of all Probes, OnPaths went along the event's paths, and Limited drew no reply because a router had run out.
	Probes  int `json:"probes"`
	OnPaths int `json:"on_paths"`
	Limited int `json:"limited"`
}

// progressOf leaves out the vantage points that had nothing to find.
func (s *Scorer) progressOf(o *occurrence) []progress {
	all := make([]progress, len(s.vps))
	cores.Each(len(s.vps), func(vp int) {
		if !o.truth.at(o.end).owed[vp].IsEmpty() {
			all[vp] = s.progressAt(o, vp)
		}
	})
	return slices.DeleteFunc(all, func(p progress) bool { return p.Paths == 0 })
}

func (s *Scorer) progressAt(o *occurrence, vp int) progress {
	log, counts := slices.Collect(s.log.Probes(vp)), make([]count, len(s.polls))
	copy(counts, s.countChanges(o, o.truth, vp, func(r *round) bool { return r.credit.to == o }, log, make([]mark, len(s.net.Dests))))
	var sum count
	for at := range counts {
		sum.add(counts[at])
		sum.owed = size(o.truth.at(s.polls[at]).owed[vp])
		counts[at] = sum
	}
	asOf := func(t time.Duration) count { return counts[max(s.pollsUntil(t)-1, 0)] }
	since := func(from, to time.Duration, holds func(count) bool) *float64 {
		first, last := s.pollsUntil(from-1), s.pollsUntil(to)
		return spanStart(s.polls[min(first, last):last], from, func(i int) bool { return holds(counts[int(first)+i]) })
	}
	end := asOf(o.end)
	p := progress{
		Event: EventScore{ID: o.Event.ID, Repeat: o.Repeat}.Label(), VantagePoint: string(s.net.VPs[vp].Name),
		Paths: end.owed, Found: end.found, Verified: end.verified, Undone: o.Undo < s.net.Scenario.Duration && end.found > 0,
		Detect:    since(o.At, o.end, func(c count) bool { return c.found > 0 }),
		Finding:   since(o.At, o.end, func(c count) bool { return atLeast(99, c.found, c.owed) }),
		Verifying: since(o.At, o.end, func(c count) bool { return atLeast(99, c.verified, c.owed) }),
		Seconds:   make([]second, max(o.end-o.At, 0)/time.Second),
	}
	if p.Undone {
		p.Undo = since(o.Undo, s.net.Scenario.Duration, func(c count) bool { return atLeast(99, c.owed-c.found, c.owed) })
	}
	for i := range p.Seconds {
		from, to := o.At+time.Duration(i)*time.Second, o.At+time.Duration(i+1)*time.Second
		c, sent := asOf(to), log[sentBy(log, from-1):sentBy(log, to-1)]
		p.Seconds[i] = second{Paths: c.owed, Found: c.found, Wrong: c.wrong, Verified: c.verified, Probes: len(sent)}
		for _, probe := range sent {
			if probe.Outcome == network.Limited {
				p.Seconds[i].Limited++
			}
			if !o.truth.at(probe.At).ever[vp].ContainsInt(probe.Dest) {
				continue
			}
			if p.Seconds[i].OnPaths++; p.Met == nil && s.tells(o, vp, probe) {
				p.Met = new((probe.At - o.At).Round(time.Millisecond).Seconds())
			}
		}
	}
	return p
}

// WriteProgress writes a JSON line for each event and vantage point. Call it after Finish.
func (s *Scorer) WriteProgress(w io.Writer) error {
	out := json.NewEncoder(w)
	for _, o := range s.occurrences {
		for _, p := range s.progressOf(o) {
			if err := out.Encode(p); err != nil {
				return err
			}
		}
	}
	return nil
}

// explainProgress shows when half, 90% and all of the vantage points had finished each phase, and which were last.
func (s *Scorer) explainProgress(w io.Writer, o *occurrence) {
	all, t := s.progressOf(o), tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer t.Flush()
	fmt.Fprintln(t, "vantage points\thalf\t90%\tall\tnever\tthe last (found, verified, of paths)")
	phase := func(name string, some []progress, took func(progress) *float64) {
		if len(some) == 0 {
			return
		}
		rank := func(p progress) float64 { return *cmp.Or(took(p), new(math.Inf(1))) }
		slices.SortFunc(some, func(a, b progress) int {
			return cmp.Or(cmp.Compare(rank(b), rank(a)), b.Paths-a.Paths, cmp.Compare(a.VantagePoint, b.VantagePoint))
		})
		by := func(percent int) string { return seconds(took(some[len(some)*(100-percent)/100])) }
		never := len(some) - len(slices.DeleteFunc(slices.Clone(some), func(p progress) bool { return took(p) == nil }))
		fmt.Fprintf(t, "%s\t%s\t%s\t%s\t%d of %d\t%s\n", name, by(50), by(90), by(100), never, len(some), brief(some[:min(len(some), 3)], 3, func(p progress) string {
			return fmt.Sprintf("%s (%d, %d, %d)", p.VantagePoint, p.Found, p.Verified, p.Paths)
		}))
	}
	phase("met it", all, func(p progress) *float64 { return p.Met })
	phase("reported a path", all, func(p progress) *float64 { return p.Detect })
	phase("found 99%", all, func(p progress) *float64 { return p.Finding })
	phase("verified 99%", all, func(p progress) *float64 { return p.Verifying })
	phase("saw the undo", slices.DeleteFunc(all, func(p progress) bool { return !p.Undone }), func(p progress) *float64 { return p.Undo })
}

package digest

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

// Spell is what one round of an event did to some paths. Event is zero for those that were cut off without one.
type Spell struct {
	Event    uint64
	From, To route.Time
	Paths    uint32
	Phases   []Phase
	// Estimated says that some of its paths follow others' traces.
	NotUndone, Unsure, Estimated bool
}

// Span is a stretch of time, in steps.
type Span struct {
	Since, Until route.Time
	Step         time.Duration
}

// SpanOf picks a round step, of which there are 60 at most.
func SpanOf(since, until route.Time) Span {
	const mostSteps, day = 60, 24 * time.Hour
	least := until.Sub(since) / mostSteps
	for _, minutes := range []time.Duration{1, 5, 15, 30, 60, 180, 360, 720} {
		if minutes*time.Minute >= least {
			return Span{since, until, minutes * time.Minute}
		}
	}
	return Span{since, until, (least + day - 1).Truncate(day)}
}

// Toll adds up the parts of some spells that lie in the span.
func (s Span) Toll(name string, spells []Spell) *api.Toll {
	steps := (s.Until.Sub(s.Since) + s.Step - 1) / s.Step
	t := &api.Toll{Name: name, ReroutedSeries: make([]float32, steps), DarkSeries: make([]float32, steps)}
	rerouted, dark, events := meter{series: t.ReroutedSeries}, meter{series: t.DarkSeries}, map[uint64]bool{}
	var parts []part
	rounds := 0
	for _, spell := range spells {
		to := min(cmp.Or(spell.To, s.Until), s.Until)
		for _, p := range slices.Backward(spell.Phases) {
			if p.From = max(p.From, spell.From, s.Since); p.From < to {
				parts, to = append(parts, part{p, to}), p.From
			}
		}
		t.Estimated = t.Estimated || spell.Estimated
		if spell.Event == 0 {
			continue
		}
		rounds++
		if events[spell.Event] = true; spell.Paths > t.MostPaths {
			t.MostPaths, t.LargestEventId = spell.Paths, spell.Event
		}
		if spell.NotUndone {
			t.NotUndone++
		}
		if spell.Unsure {
			t.Unsure++
		}
	}
	slices.SortStableFunc(parts, func(a, b part) int { return cmp.Compare(a.From, b.From) })
	for _, p := range parts {
		rerouted.add(s, p.From, p.to, p.Rerouted)
		dark.add(s, p.From, p.to, p.Dark)
		t.UnknownPathMinutes += float64(p.Unknown+p.LastDark) * p.to.Sub(p.From).Minutes()
	}
	t.Events, t.Flaps = uint32(len(events)), uint32(rounds-len(events))
	t.ReroutedMinutes, t.ReroutedPathMinutes, t.DarkMinutes, t.DarkPathMinutes = rerouted.minutes, rerouted.pathMinutes, dark.minutes, dark.pathMinutes
	return t
}

// part is a phase with its end.
type part struct {
	Phase
	to route.Time
}

// NormalFrom stops counting the paths that get through at a time, when their new routes have become the normal ones.
func (s *Spell) NormalFrom(at route.Time) {
	phases := slices.Clone(s.Phases)
	i, _ := slices.BinarySearchFunc(phases, at, func(p Phase, at route.Time) int { return cmp.Compare(p.From, at) })
	if i > 0 {
		phases = slices.Insert(phases, i, Phase{From: at, Dark: phases[i-1].Dark, LastDark: phases[i-1].LastDark})
	}
	for ; i < len(phases); i++ {
		phases[i].Rerouted, phases[i].Unknown = 0, 0
	}
	s.Phases = phases
}

// meter takes spells in the order of their starts. A minute that several share counts once, but for each path.
type meter struct {
	minutes, pathMinutes float64
	upTo                 route.Time
	series               []float32
}

func (m *meter) add(s Span, from, to route.Time, paths uint32) {
	if paths == 0 {
		return
	}
	m.minutes, m.upTo = m.minutes+max(to.Sub(max(from, m.upTo)).Minutes(), 0), max(m.upTo, to)
	m.pathMinutes += float64(paths) * to.Sub(from).Minutes()
	for from < to {
		step := from.Sub(s.Since) / s.Step
		end := min(to, s.Since.Add((step+1)*s.Step))
		m.series[step], from = m.series[step]+float32(float64(paths)*end.Sub(from).Minutes()), end
	}
}

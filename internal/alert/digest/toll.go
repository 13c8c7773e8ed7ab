package digest

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

// Spell is what one round of an event did to some paths.
type Spell struct {
	Event    uint64
	From, To route.Time
	Harm
	NotUndone, Unsure bool
}

// Harm splits the paths that moved.
type Harm struct{ Paths, Dark, Unknown uint32 }

// HarmOf keeps of an impact what a toll needs.
func HarmOf(x *api.Impact) Harm { return Harm{x.GetPaths(), x.GetUnreachable(), x.GetUnknown()} }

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

// Toll adds up the parts of some spells that lie in the span. It reorders them.
func (s Span) Toll(name string, spells []Spell) *api.Toll {
	steps := (s.Until.Sub(s.Since) + s.Step - 1) / s.Step
	t := &api.Toll{Name: name, ReroutedSeries: make([]float32, steps), DarkSeries: make([]float32, steps)}
	rerouted, dark, events := meter{series: t.ReroutedSeries}, meter{series: t.DarkSeries}, map[uint64]bool{}
	slices.SortStableFunc(spells, func(a, b Spell) int { return cmp.Compare(a.From, b.From) })
	for _, spell := range spells {
		from, to := max(spell.From, s.Since), min(cmp.Or(spell.To, s.Until), s.Until)
		rerouted.add(s, from, to, spell.Paths-spell.Dark-spell.Unknown)
		dark.add(s, from, to, spell.Dark)
		t.UnknownPathMinutes += float64(spell.Unknown) * to.Sub(from).Minutes()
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
	t.Events, t.Flaps = uint32(len(events)), uint32(len(spells)-len(events))
	t.ReroutedMinutes, t.ReroutedPathMinutes, t.DarkMinutes, t.DarkPathMinutes = rerouted.minutes, rerouted.pathMinutes, dark.minutes, dark.pathMinutes
	return t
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

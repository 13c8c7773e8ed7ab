package digest

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Outage is a time in which a round had a path cut off.
type Outage struct {
	Stretch
	// OnDetour says that the path had got through by a new route.
	OnDetour bool
}

// Outlasts reports whether it goes on after a time, or went on for long enough to be told.
func (o Outage) Outlasts(at route.Time) bool {
	return at == 0 || o.To == 0 || o.To.Sub(max(o.From, at)) >= leastOutage
}

func (m move) outages() (all []Outage) {
	for i, t := range m.course {
		wasDark := i > 0 && m.course[i-1].lot == dark
		if t.lot == dark && !wasDark {
			all = append(all, Outage{Stretch{t.at, m.closed}, i > 0 && m.course[i-1].lot == rerouted})
		} else if t.lot != dark && wasDark {
			all[len(all)-1].To = t.at
		}
	}
	return all
}

// Counting returns the sample with only those paths unreachable that have an outage which counts.
func (s Sample) Counting(counts func(Outage) bool) Sample {
	s = slices.Clone(s)
	for i, m := range s {
		if !slices.ContainsFunc(m.outages(), counts) {
			s.Dismiss(i)
		}
	}
	return s
}

// DetourBroke reports whether most of the paths that were traced in an outage after a reroute ended off their usual routes.
func (s Sample) DetourBroke() bool {
	votes := map[bool]int{}
	for _, m := range s {
		if all := m.outages(); len(all) > 0 && all[len(all)-1].OnDetour &&
			slices.ContainsFunc(m.seen, func(t turn) bool { return t.lot == dark && t.at >= all[len(all)-1].From }) {
			votes[m.astray]++
		}
	}
	return votes[true] > votes[false]
}

// WantsTrace reports whether only a new trace can tell if a path is cut off, and it is not too soon for one.
func (s Sample) WantsTrace(i int) bool { return s[i].wantsTrace }

// AtMost returns the sample with every path unreachable that may be so now.
func (s Sample) AtMost() Sample {
	s = slices.Clone(s)
	for i, m := range s {
		if last := m.lastSeen().lot; !m.removed() && (m.overtaken || last == dark || m.outage && last == unknown) {
			s[i].since = cutOff
		}
	}
	return s
}

// SeenCutOff reports whether a path counts as cut off, and a probe of its own has found it so.
func (s Sample) SeenCutOff(i int) bool {
	return s.IsCutOff(i) && slices.ContainsFunc(s[i].seen, func(t turn) bool { return t.lot == dark })
}

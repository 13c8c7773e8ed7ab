package watched

import (
	"slices"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// ReportSides notes the IP versions over which the site was cut off at a time, while the other worked, and those that its prober could not use.
func (s *Stops) ReportSides(at route.Time, cutOff, blind probe.IPVersions) {
	if s.Sides == nil && cutOff|blind != 0 {
		always := Stops{Gaps: []Gap{{Reason: BeforeHistory}}, Reported: at, Doing: Watching}
		s.Sides = []Stops{always, always}
	}
	s.Sides = slices.Clone(s.Sides)
	for i := range s.Sides {
		side, doing := &s.Sides[i], Watching
		if cutOff&(probe.IPv4<<i) != 0 {
			doing = CutOff
		} else if blind&(probe.IPv4<<i) != 0 {
			doing = Blind
		}
		if side.Unheard(at) { // that gap is the whole vantage point's
			side.Reported = at
		}
		side.Report(at, doing)
	}
}

// Side returns the stops that concern only a destination's IP version.
func (s *Stops) Side(dest route.Addr) *Stops {
	if s.Sides == nil {
		return &noStops
	}
	return &s.Sides[sideOf(dest)]
}

var noStops Stops

func sideOf(dest route.Addr) int {
	if dest.IP().Is4() {
		return 0
	}
	return 1
}

package digest

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// untracked returns the times from each of a path's removals until it was next traced.
func untracked(t route.Trail) (gaps []Stretch) {
	for _, at := range t.Removals {
		gap := Stretch{From: at}
		for _, stay := range t.Stays {
			if i, _ := slices.BinarySearch(stay.Times, at+1); i < len(stay.Times) {
				gap.To = stay.Times[i]
				break
			}
		}
		gaps = append(gaps, gap)
	}
	return gaps
}

// leaveOffUntracked has a path count for nothing while nobody asks about it.
func (m *move) leaveOffUntracked() {
	if m.holds = append(slices.Clip(m.holds), m.untracked...); m.removed() && m.outage {
		m.since = through
	}
}

func (m move) removed() bool { return len(m.untracked) > 0 && m.untracked[len(m.untracked)-1].To == 0 }

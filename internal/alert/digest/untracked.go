package digest

import (
	"cmp"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// ShortLapse is the longest that leaves an outage in no doubt. A failover makes one.
const ShortLapse = time.Minute

// unprobed returns a path's own lapses that are not short. now is zero if its round is closed.
func unprobed(t route.Trail, now route.Time) (gaps []Stretch) {
	for _, gap := range t.Unprobed {
		if to := cmp.Or(gap.To, now); to == 0 || to.Sub(gap.From) > ShortLapse {
			gaps = append(gaps, Stretch(gap))
		}
	}
	return gaps
}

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
	for _, gap := range m.untracked {
		before, after := slices.Clone(m.course[:m.turnsBy(gap.From)]), []turn(nil)
		if gap.To != 0 {
			after = m.course[m.turnsBy(gap.To)-1:]
			after[0].at = gap.To
		}
		m.course = slices.Concat(before, []turn{{gap.From, home}}, after)
	}
	if m.removed() && m.outage {
		m.since = through
	}
}

// turnsBy counts the turns of a path's course up to a time. The first always counts.
func (m move) turnsBy(at route.Time) int {
	n := 1
	for n < len(m.course) && m.course[n].at <= at {
		n++
	}
	return n
}

func (m move) removed() bool { return len(m.untracked) > 0 && m.untracked[len(m.untracked)-1].To == 0 }

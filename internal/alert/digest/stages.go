package digest

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// A fault may spread, and a second one may be taken for part of the first. Paths that join a round after it had stood still
// may have been found late, or hit late. What they did until then is not known.

// Stage is a time at which a round began to grow again, with the share of its paths that it has gained since.
type Stage struct {
	At    route.Time
	Share float64
}

// reportLag is by how much a path's first probe may come before the round is seen to have grown.
const reportLag = 10 * time.Second

// stagesOf dates each stage by its first probe, and gives it its share of the paths that had none before.
func (r Round) stagesOf(s Sample) (stages []Stage) {
	if len(r.Others) > 0 {
		s = r.Others // which no filter has skewed
	}
	for _, stage := range r.Stages {
		first, later := stage.At, 0
		for _, m := range s {
			if at := m.firstProbed(); at >= stage.At.Add(-reportLag) {
				first, later = min(first, at), later+1
			}
		}
		const nearlyAll = 0.8
		share := stage.Share * float64(len(s)) / float64(max(later, 1))
		if share > nearlyAll {
			share = 1
		}
		stages = append(stages, Stage{first, share})
	}
	return stages
}

func (m move) firstProbed() route.Time {
	first := cmp.Or(m.proved, never)
	if i := slices.IndexFunc(m.seen, func(t turn) bool { return t.lot == dark || t.lot == rerouted }); i >= 0 {
		return min(first, m.seen[i].at)
	}
	return first
}

// postdate begins a path's course with the stage in which it joined the round.
func (m *move) postdate(stages []Stage) {
	for _, stage := range slices.Backward(stages) {
		draw := float64(crc32.ChecksumIEEE([]byte(m.dest.String()+string(m.vp)))) / math.MaxUint32
		if m.firstProbed() < stage.At || draw > stage.Share || stage.At <= m.course[0].at {
			continue
		}
		past := 1
		for past < len(m.course) && m.course[past].at <= stage.At {
			past++
		}
		m.course = slices.Replace(m.course, 0, past, turn{m.course[0].at, unknown}, turn{stage.At, m.course[past-1].lot})
		return
	}
}

package oncall

import (
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/maintenance"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/watched"
)

// unwatched reports whether an open round has lasted, and all its vantage points are in a long lapse or have yet to catch up with one.
func (l *looking) unwatched(e *api.Event, vps []string) (bool, error) {
	if e.GetClosedAt() != nil || !alert.Lasted(e, l.now) || len(vps) == 0 {
		return false, nil
	}
	lapses, err := remember(l, question{topic: lapsesOfProbers}, describeEvery, func() (map[route.VP][]watched.Lapse, error) {
		return l.Host.Lapses(l.ctx, nil, l.now.Add(-maintenance.CatchUp-digest.ShortLapse))
	})
	long := func(x watched.Lapse) bool {
		return !x.Own && x.To.Sub(x.From) > digest.ShortLapse && l.now.Sub(x.To) < maintenance.CatchUp
	}
	return !slices.ContainsFunc(vps, func(vp string) bool { return !slices.ContainsFunc(lapses[route.VP(vp)], long) }), err
}

package routine

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// requestLife is how long a request waits. Whoever still wants the trace has asked again by then.
const requestLife = probe.OrderLife + 2*time.Second

// requests are the paths that someone wants traced, each once, and oldest first.
type requests struct {
	waiting []routeset.Dest
	asked   map[routeset.Dest]request
	share   spend.Share
}

type request struct {
	at route.Time
	// pressing says that an operator waits for it.
	pressing bool
}

// RequestTrace has a path traced at once. A pressing one goes before the others.
func (v *Beat) RequestTrace(now route.Time, d routeset.Dest, pressing bool) {
	r := &v.requests
	if r.asked == nil {
		r.asked = map[routeset.Dest]request{}
	}
	was, waits := r.asked[d]
	if !waits {
		r.waiting = append(r.waiting, d)
	}
	r.asked[d] = request{now, pressing || was.pressing}
}

// nextRequest lets a request wait for an earlier leader's trace of its path to end.
func (v *Beat) nextRequest(now route.Time) (spend.Task, bool) {
	r := &v.requests
	free := func(d routeset.Dest) bool { return !v.Inherited(d) }
	for {
		i := slices.IndexFunc(r.waiting, func(d routeset.Dest) bool { return r.asked[d].pressing && free(d) })
		if i < 0 {
			i = slices.IndexFunc(r.waiting, free)
		}
		if i < 0 {
			return spend.Task{}, false
		}
		d := r.waiting[i]
		asked := r.asked[d].at
		r.waiting = slices.Delete(r.waiting, i, i+1)
		if delete(r.asked, d); now.Sub(asked) <= requestLife {
			return spend.TraceTask(d, 0, probe.Request), true
		}
	}
}

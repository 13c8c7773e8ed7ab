package pool

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// Hosting is a shard's word on the earlier events that had moved an event's paths. If they have all, it may be only their repair.
type Hosting struct {
	// Hosted says that they have nearly all, and Host is the largest of them.
	Hosted bool     `cbor:"1,keyasint,omitempty"`
	Host   event.ID `cbor:"2,keyasint,omitempty"`
	// Slow says that the event is on the detour of one whose repair would take other ASes some time.
	Slow bool `cbor:"3,keyasint,omitempty"`
	// Mended says that the hops which they had lost have answered them again.
	Mended bool `cbor:"7,keyasint,omitempty"`
	// Home counts the traces that found a path on its route from before those events, and Abroad those that did not.
	Home   int `cbor:"4,keyasint,omitempty"`
	Abroad int `cbor:"5,keyasint,omitempty"`
}

func (f *file) hearHosting(now route.Time, shard int, h Hosting) {
	if f.hosting == nil && (h.Hosted || h.Slow || h.Mended) {
		f.hosting = make([]Hosting, len(f.paths))
	}
	if f.hosting != nil {
		f.hosting[shard] = h
	}
	f.homing.add(now, shard, h.Home, h.Abroad)
}

// hosted reports whether earlier events have nearly all the paths, and whether this may be a slow repair of those.
// It may if most are on a slow one's detour, or if nothing has failed: no link has lost all its paths, and no router drops them.
func (f *file) hosted() (hosted, slow bool) {
	hosted = f.share(func(h Hosting) bool { return h.Hosted }) > 0.8
	failed := f.Dark || slices.ContainsFunc(f.cause, func(p *cause.Place) bool {
		return wasEmptied(p) && (p.Cell.Wide() || p.Cut() && 4*p.Paths >= f.cause.Moved())
	})
	return hosted, hosted && !failed || f.share(func(h Hosting) bool { return h.Slow }) > 0.5
}

// homeward is the longest that an event waits to see where its hosts' paths end up.
const homeward = 30 * time.Second

// share returns that of the event's paths whose shards say something.
func (f *file) share(says func(Hosting) bool) float64 {
	paths := 0
	for shard, h := range f.hosting {
		if says(h) {
			paths += f.paths[shard]
		}
	}
	return float64(paths) / float64(max(sum(f.paths), 1))
}

// wentHome reports whether an event was only its hosts' paths on their way there.
// It is then dropped as undone, so that any paths which stay away are looked at again.
func (p *Pool) wentHome(now route.Time, f *file) bool {
	hosted, slow := f.hosted()
	// Where traces are scarce, the last few decide once it can wait no longer.
	atLast := now.Sub(f.founded) >= homeward && f.homing.run >= 3
	return hosted && (f.homing.refuted(now) || atLast) || (slow || f.cuts()) && p.echoed(f)
}

// mayGoHome reports whether it is too soon to say that an event's paths are not on their way home from its hosts.
func (p *Pool) mayGoHome(now route.Time, f *file) bool {
	const traces, slowly = 4, 20 * time.Second
	hosted, slow := f.hosted()
	waited := now.Sub(f.founded)
	if !hosted && !slow || waited >= homeward {
		return false
	}
	for _, h := range f.hosting {
		if o := p.byID[h.Host]; slow && o != nil && o.Status.Live() && o.returns.stirring(now) {
			return true
		}
	}
	return f.homing.stirring(now) || slow && f.cause.Loops() || waited < slowly && (slow || f.homing.all < traces)
}

package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// After a large undo it takes hours to check every path. Meanwhile random checks speak for those that nobody has probed.
// Such a path is presumed back, which never makes its route current.

// Presumption is what random checks have shown of a shard's paths since a round was undone.
type Presumption struct {
	Event event.ID `cbor:"1,keyasint"`
	Round int      `cbor:"2,keyasint"`
	// Checked counts the paths that were drawn, and Missed those that were not found back.
	Checked int `cbor:"3,keyasint,omitempty"`
	Missed  int `cbor:"4,keyasint,omitempty"`
	// MostAway bounds how many in a million are not back. It is zero if nothing is presumed.
	MostAway int `cbor:"5,keyasint,omitempty"`
}

// Presume replaces a round's presumption at all but some vantage points, where it ends. It needs the third cluster version.
type Presume struct {
	Presumption `cbor:"1,keyasint"`
	Except      []route.VP `cbor:"2,keyasint,omitempty"`
}

// homecoming holds one vantage point's paths that an undone round had moved, or may have.
type homecoming struct {
	Presumption
	began, closed route.Time
	paths         *roaring.Bitmap // never modified
}

// homecomings are oldest first.
type homecomings struct {
	all     []homecoming
	unsaved bool
}

// mostHomecomings bounds what a storm of events leaves behind.
const mostHomecomings = 16

// awaitHomecoming notes the paths of a round that is being undone, unless they are so few that each will soon have its own check.
func (a *applier) awaitHomecoming(l *EventLedger, acc *account) {
	if l.background || l.Counts[ledger.Changed]+l.Counts[ledger.InferredChanged] < smallestBatch || !a.Follows(roster.ThirdVersion) {
		return
	}
	hs := &acc.vp.homecomings
	h := homecoming{Presumption{Event: l.ID, Round: l.Round}, l.onset(), a.now, roaring.Or(acc.inDoubt(), acc.In(ledger.Changed, ledger.InferredChanged))}
	hs.drop(func(o homecoming) bool { return o.Event == l.ID })
	if !h.paths.IsEmpty() {
		hs.all, hs.unsaved = append(slices.Delete(hs.all, 0, max(len(hs.all)+1-mostHomecomings, 0)), h), true
	}
}

func (hs *homecomings) drop(picked func(homecoming) bool) {
	had := len(hs.all)
	hs.all = slices.DeleteFunc(hs.all, picked)
	hs.unsaved = hs.unsaved || len(hs.all) < had
}

// forget drops those that are so old that the watch has been round all their paths.
func (hs *homecomings) forget(now route.Time) {
	hs.drop(func(h homecoming) bool { return now.Sub(h.closed) > event.HomeKeptFor })
}

func (hs *homecomings) of(id event.ID, round int) *homecoming {
	if i := slices.IndexFunc(hs.all, func(h homecoming) bool { return h.Event == id && h.Round == round }); i >= 0 {
		return &hs.all[i]
	}
	return nil
}

func (a *applier) presume(p Presume) {
	for _, vp := range a.vps {
		if h := vp.homecomings.of(p.Event, p.Round); h != nil {
			if h.Presumption, vp.homecomings.unsaved = p.Presumption, true; slices.Contains(p.Except, vp.Name) {
				h.MostAway = 0
			}
		}
	}
}

// Homecoming returns the paths that an undone round had moved or may have, and what is presumed of them. The paths are read-only, or nil.
func (v *VantagePoint) Homecoming(id event.ID, round int) (*roaring.Bitmap, Presumption) {
	if h := v.homecomings.of(id, round); h != nil {
		return h.paths, h.Presumption
	}
	return nil, Presumption{}
}

// Unchecked reports whether a route is in question only for what happened during rounds that have been undone,
// and nothing has shown since where its path is.
func (v *VantagePoint) Unchecked(d routeset.Dest, now route.Time) bool {
	rounds := v.homecomingsOf(d)
	if len(rounds) == 0 {
		return false
	}
	if s := v.Staleness(d, now); s != Doubted && s != Suspected || v.awaited(d) || len(v.reporting(d)) > 0 || v.notes.outdated.Contains(uint32(d)) {
		return false
	}
	during := func(t route.Time) bool {
		return slices.ContainsFunc(rounds, func(h *homecoming) bool { return h.began.Add(-traceSpan) <= t && t <= h.closed.Add(traceSpan) })
	}
	// A route that has changed may be the detour, and then a reply that agrees with it is no good sign.
	closed := rounds[len(rounds)-1].closed
	measured, checked := v.Routes.Times(d)
	if v.ChangedLately(d) && (measured > closed || during(measured) && checked > closed) {
		return false
	}
	// Any incident's undo suspects a detour, in no round's name.
	news := func(s suspicion) bool {
		return !s.report.awaitsReturn() && !during(s.since) && (s.report != roundID{} || !during(measured))
	}
	r, _ := v.Routes.Route(d, make([]route.Addr, 0, route.MaxHops+1))
	return !slices.ContainsFunc(v.notes.doubts.of(d, make([]doubt, 0, 4)), func(x doubt) bool { return x.at > closed || !during(x.at) }) &&
		!slices.ContainsFunc(v.suspicions.of(d, r), news)
}

func (v *VantagePoint) homecomingsOf(d routeset.Dest) (rounds []*homecoming) {
	for i, h := range v.homecomings.all {
		if h.paths.Contains(uint32(d)) {
			rounds = append(rounds, &v.homecomings.all[i])
		}
	}
	return rounds
}

// Presumed reports whether a path is presumed back from every round that had it, and returns the weakest of those presumptions.
func (v *VantagePoint) Presumed(d routeset.Dest, now route.Time) (weakest Presumption, ok bool) {
	for _, h := range v.homecomingsOf(d) {
		if h.MostAway == 0 {
			return Presumption{}, false
		}
		if h.MostAway > weakest.MostAway {
			weakest = h.Presumption
		}
	}
	return weakest, weakest.MostAway > 0 && v.Unchecked(d, now)
}

// capture returns the stored form, or nil if it has not changed.
func (hs *homecomings) capture() func() []byte {
	if !hs.unsaved {
		return nil
	}
	hs.unsaved = false
	var w blob.Writer
	w.Len(len(hs.all))
	for _, h := range hs.all {
		roundID{h.Event, h.Round}.write(&w)
		for _, n := range [...]int64{int64(h.Checked), int64(h.Missed), int64(h.MostAway), int64(h.began), int64(h.closed)} {
			w.Int(n)
		}
		w.Bitmap(h.paths)
	}
	return func() []byte { return w }
}

func (hs *homecomings) decode(value []byte) error {
	in := blob.NewReader(value)
	for range in.Len() {
		round := readRoundID(&in)
		p := Presumption{round.event, round.number, int(in.Int()), int(in.Int()), int(in.Int())}
		hs.all = append(hs.all, homecoming{p, route.Time(in.Int()), route.Time(in.Int()), in.Bitmap()})
	}
	return in.End()
}

package bgp

import (
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A site infers from like paths, and a change of policy does not always treat those alike. Where the routers have named
// nearly all that an event is known to have moved, their silence is evidence too. But updates get lost and feeds stall,
// so the paths in dispute are probed, and the sites have their way while those probes agree with them.

const (
	// disputeShare of the budget is for those probes, and the last verdictsKept of them decide.
	disputeShare, verdictsKept = 0.15, 12
	// A link that has lost so great a share of its paths has lost them all, but for stale imports and lost updates.
	forsaken = 0.9
	// verdictWait is how long a site may take over one.
	verdictWait = 4 * time.Second
)

// dispute is that over one event's paths at one vantage point.
type dispute struct {
	asked []referral
	// verdicts say whether each path had moved.
	verdicts []bool
}

type referral struct {
	dest routeset.Dest
	at   route.Time
}

// sitesWin reports whether most of the paths that the router did not name have moved all the same.
func (d *dispute) sitesWin() bool {
	moved := 0
	for _, yes := range d.verdicts {
		if yes {
			moved++
		}
	}
	return moved >= 2 && 3*moved >= 2*len(d.verdicts)
}

// naming is the paths that routers have named at one vantage point.
type naming struct {
	all roaring.Bitmap
	// ownerless are those of happenings that are no event yet, and that are no ripple of one.
	ownerless roaring.Bitmap
	// by holds those of each event.
	by map[*scene.Footprint]*roaring.Bitmap
}

func (n *naming) of(e *scene.Footprint) *roaring.Bitmap {
	if n.by == nil {
		n.by = map[*scene.Footprint]*roaring.Bitmap{}
	}
	if n.by[e] == nil {
		n.by[e] = roaring.New()
	}
	return n.by[e]
}

// name sorts the words by vantage point and event. One that has the roots of two events is of both.
func (p *Listener) name(all []*happening) []naming {
	namings := make([]naming, len(p.scene.Vantages()))
	for _, k := range p.kinds {
		k.events = k.events[:0]
		for _, h := range all {
			if h.event != nil && (k.root == h.root || h.root.share >= forsaken && slices.Contains(k.marks, h.root.Mark)) {
				k.events = append(k.events, h.event)
			}
		}
	}
	for _, h := range all {
		if h.event != nil || !h.root.IsBorder() || slices.ContainsFunc(all, func(o *happening) bool { return o.keyed && h.ripplesFrom(o.event, all) }) {
			continue
		}
		for _, s := range h.strata {
			for _, w := range s.words {
				if w.credible && w.found != stayed {
					namings[w.tie.v.Index].ownerless.Add(uint32(w.dest))
				}
			}
		}
	}
	for _, w := range p.words {
		n := &namings[w.tie.v.Index]
		n.all.Add(uint32(w.dest))
		for i := 0; w.credible && i < len(w.kind.events); i++ {
			n.of(w.kind.events[i]).Add(uint32(w.dest))
		}
	}
	return namings
}

// contest holds each event's inferences against the routers' word.
func (p *Listener) contest(now route.Time, all []*happening, while time.Duration) {
	namings, earlier := p.name(all), p.disputes
	p.disputes = map[*report.Account]*dispute{}
	for _, e := range p.scene.Live() {
		if e.Background || now.Sub(e.Began) > term.Pursuit-term.Converging {
			continue // the words will soon be forgotten, so it stays as it is
		}
		r := p.books.ReportOf(e)
		told := p.told(r, namings)
		keyed := told && slices.ContainsFunc(all, func(h *happening) bool { return h.keyed && h.event == e })
		for _, a := range r.Accounts() {
			n := &namings[a.Vantage().Index]
			inferred, others, contested := roaring.New(), roaring.New(), roaring.New()
			for _, t := range a.Estimates() {
				if told || len(n.by) > 0 && !t.Site.Empty() {
					inferred.Or(&t.Moved)
				}
			}
			inferred.AndNot(a.Shown())
			for _, paths := range n.by {
				others.Or(paths)
			}
			if keyed {
				others.Or(&n.ownerless)
			}
			if own := n.by[e]; own != nil {
				others.AndNot(own)
			}
			if others.AndNot(a.Shown()); !told {
				others.And(inferred)
			}
			if inferred.AndNot(&n.all); told && p.hasOwnFeed(a.Vantage()) && !inferred.IsEmpty() {
				d := earlier[a]
				if d == nil {
					d = &dispute{}
				}
				if p.disputes[a] = d; !p.settle(now, d, a, inferred, while) {
					contested.Or(inferred)
				}
			}
			a.Contest(contested, others)
		}
		p.Pause()
	}
}

// told reports whether routers have named most of an event's paths at the vantage points whose every change they know of.
func (p *Listener) told(r *report.Report, namings []naming) bool {
	var named, all uint64
	for _, a := range r.Accounts() {
		if own := namings[a.Vantage().Index].by[r.Footprint]; own != nil {
			named += own.AndCardinality(a.Reported())
		}
		if p.hasOwnFeed(a.Vantage()) {
			all += a.Reported().GetCardinality()
		}
	}
	return named >= leastPaths && 3*named >= 2*all
}

// settle has some more of the paths in dispute probed, and reports whether the sites win.
func (p *Listener) settle(now route.Time, d *dispute, a *report.Account, paths *roaring.Bitmap, while time.Duration) bool {
	d.asked = slices.DeleteFunc(d.asked, func(r referral) bool {
		if shown := a.IsShown(r.dest); shown || !a.BelievesMoved(r.dest) {
			d.verdicts = term.Newest(append(d.verdicts, shown), verdictsKept)
			return true
		}
		return now.Sub(r.at) > verdictWait
	})
	v, rate := a.Vantage(), disputeShare*float64(a.Vantage().Budget())
	if d.sitesWin() {
		rate = 1
	}
	for n := min(int(rate*while.Seconds())+1, int(rate)+1-len(d.asked), int(paths.GetCardinality())); n > 0; n-- {
		dest := term.Some(p.rng, paths)
		if !slices.ContainsFunc(d.asked, func(r referral) bool { return r.dest == dest }) && p.refer(now, scene.Path{V: v, Dest: dest}, v.Stored(dest)) {
			d.asked = append(d.asked, referral{dest, now})
		}
		p.Worked(20)
	}
	return d.sitesWin()
}

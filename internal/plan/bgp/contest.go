package bgp

import (
	"cmp"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// A site infers from like paths, and a change of policy does not always treat those alike. Where the routers have named
// nearly all that an event is known to have moved, their silence is evidence too. But updates get lost and feeds stall,
// so the paths in dispute are probed, and the sites have their way while those probes agree with them.

const (
	// disputeShare of the budget is for those probes, and the last verdictsKept of them decide.
	disputeShare, verdictsKept = 0.15, 12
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
	// all are those whose words have not been disproved, believed the credible ones, and owned those of any event.
	all, believed, owned roaring.Bitmap
	// disproved are those of an event that have been found in place, or whose prefix has.
	disproved roaring.Bitmap
	by        map[*scene.Footprint]*roaring.Bitmap
}

func (n *naming) add(e *scene.Footprint, d routeset.Dest) {
	if n.by == nil {
		n.by = map[*scene.Footprint]*roaring.Bitmap{}
	}
	if n.by[e] == nil {
		n.by[e] = roaring.New()
	}
	n.by[e].Add(uint32(d))
	n.owned.Add(uint32(d))
}

// name sorts the words by vantage point and event.
func (p *Listener) name() []naming {
	namings := make([]naming, len(p.scene.Vantages()))
	for _, w := range p.words {
		n := &namings[w.tie.v.Index]
		if w.disproved() {
			if w.of != nil && w.of.event != nil {
				n.disproved.Add(uint32(w.dest))
			}
			continue
		}
		if n.all.Add(uint32(w.dest)); !w.credible {
			continue
		}
		if n.believed.Add(uint32(w.dest)); w.of != nil && w.of.event != nil {
			n.add(w.of.event, w.dest)
		}
		for _, e := range w.kind.events {
			n.add(e, w.dest)
		}
	}
	return namings
}

// contest holds each event's inferences against the routers' word.
func (p *Listener) contest(now route.Time, while time.Duration) {
	namings, earlier := p.name(), p.disputes
	p.disputes = map[*report.Account]*dispute{}
	for _, e := range p.scene.Live() {
		if e.Background {
			continue
		}
		r := p.books.ReportOf(e)
		told := p.told(r, namings)
		for _, a := range r.Accounts() {
			// Its words will soon be forgotten, which must not pass for the routers' silence.
			if now.Sub(e.Began) > bestpath.Life-term.Converging {
				a.EndContest()
				continue
			}
			n := &namings[a.Vantage().Index]
			inferred, emptied, contested := roaring.New(), roaring.New(), roaring.New()
			for _, t := range a.Estimates() {
				if told || len(n.by) > 0 && !t.Site.Empty() {
					inferred.Or(&t.Moved)
				}
				if told && t.Site.Cell.Wide() && t.Site.Empty() {
					emptied.Or(&t.Moved)
				}
			}
			inferred.AndNot(a.Shown())
			// An event that BGP does not show may have moved any path too. But another's move explains why it has left a hop that is still in use.
			others := roaring.And(&n.owned, inferred)
			if told {
				// Updates that are no event's yet may be of its own link all the same, such as those of the other address family.
				others = roaring.Or(roaring.AndNot(&n.believed, emptied), &n.owned)
				others.AndNot(a.Shown())
			}
			if own := n.by[e]; own != nil {
				others.AndNot(own)
			}
			if n.by[e] != nil {
				contested = roaring.And(inferred, &n.disproved)
			}
			if inferred.AndNot(&n.all); told && p.hasOwnFeed(a.Vantage()) && !inferred.IsEmpty() {
				p.disputes[a] = cmp.Or(earlier[a], &dispute{})
				if !p.settle(now, p.disputes[a], a, inferred, while) {
					contested = inferred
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

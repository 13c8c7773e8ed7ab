package undo

import (
	"cmp"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/site"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Panel asks an event's moved paths, drawn at random, whether they are back.
type Panel struct {
	*site.Set
	p       *Judge
	hosting hosting

	credit float64
	paid   route.Time
	// ebbed is since when the event has been ebbing, if it was at the last look.
	ebbed route.Time
	// vouched and belied are when a trace last bore out a check that had found a path back, and when one did not.
	// vouching is when the trace that is awaited was queued.
	vouched, belied, vouching route.Time
	proof                     proof
	// back and away count the looks that the pool has not had.
	back, away int
	// cutOff holds the site of each of those that found its path still cut off.
	cutOff   []cause.SiteID
	laggards []laggard
	// reserved is the time until which its own part of the budget is spent.
	reserved route.Time
	// drought counts the looks that have been due since the last that gave a vote at a site, and dry is when the first was.
	drought int
	dry     route.Time
	// isDeserted is the answer of that name, as of polled.
	isDeserted bool
	polled     route.Time
}

// The looks a second at one event, in all shards together.
const (
	calmLooks    = 4
	stirredLooks = 40
	// Background changes nearly always last.
	lastingLooks = 0.25
)

// SendLooks asks as many paths as are due.
func (e *Panel) SendLooks(now route.Time) {
	p, rate := e.p, float64(calmLooks)
	if e.forgetProof(now); e.Ebbing(now) {
		e.ebbed = cmp.Or(e.ebbed, now)
	} else if e.ebbed != 0 {
		e.ebbed = 0
		e.DistrustStays()
	}
	e.askLaggards(now)
	switch {
	case e.Stirring(now), now.Sub(e.Hurried()) < scene.RecantAfter:
		rate = stirredLooks
	case e.Status == event.Forming && now.Sub(e.Began) < term.Converging/4:
		rate = 3 * calmLooks
	case e.Background && now.Sub(e.Began) > 2*term.Pursuit:
		rate = lastingLooks
	case e.Background, now.Sub(e.Began) > event.SettleAfter:
		rate = 4 * lastingLooks
	}
	if e.paid == 0 {
		e.credit = p.rng.Float64()
	}
	share := float64(e.Reported()) / float64(max(e.Paths, e.Reported(), 1))
	if e.Paths == 0 {
		share /= float64(p.Shards)
	}
	e.credit += rate * share * min(now.Sub(e.paid), scene.LastPace).Seconds()
	for e.paid = now; e.credit >= 1 && e.Reported() > 0; e.credit-- {
		if e.drought++; e.drought == 1 {
			e.dry = now
		}
		for tries := 0; tries < 8 && !e.look(now, tries >= 6); tries++ {
		}
	}
}

// noteLook counts a look for the site. Only a path that no other event holds away shows that it is still down.
func (a *looker) noteLook(now route.Time, t *site.Part, d routeset.Dest, back, cutOff bool) {
	if back {
		t.Site.SawBack(now)
	} else if a.v.Claimed(d) <= 1 {
		a.e.noteLaggard(now, t, d)
		if t.Site.CountAway(); cutOff && a.e.Cuts() {
			a.e.cutOff = append(a.e.cutOff, t.Site.ID)
		}
	}
}

// looked counts a look at a site. The few paths that have stayed in a deserted event do not keep it open.
func (e *Panel) looked(now route.Time, back bool) {
	if e.drought = 0; back || !e.isDeserted || e.Status == event.Forming {
		e.vote(now, back)
	}
}

func (e *Panel) vote(now route.Time, back bool) {
	if e.CountLook(now, back); back {
		e.back++
	} else {
		e.away++
	}
}

// TallyLooks adds what the pool has not had to the event's tally.
func (e *Panel) TallyLooks(t *pool.Tally) {
	t.Back, t.Away, t.Hosting, t.CutOff = e.back, e.away, e.hosting.Hosting, e.cutOff
	t.Hosting.Mended = e.proof.seen
	e.back, e.away, e.hosting.Home, e.hosting.Abroad, e.cutOff = 0, 0, 0, 0, nil
}

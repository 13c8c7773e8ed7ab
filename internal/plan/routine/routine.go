// Package routine is the work that no event asks for: the watch, discovery, hints and requests, and the chores that keep
// stored routes current. It also says which hops each trace must ask.
package routine

import (
	"math/rand/v2"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/evidence"
	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/plan/report"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/spend"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/plan/watch"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// sifter is what the routine work needs of triage.
type sifter interface {
	// Watched takes a check that may have differed.
	Watched(now route.Time, v *scene.Vantage, f *shard.Finding)
	// Population numbers some paths among which are all of a cell's.
	Population(cell cause.Cell, own routeset.Dest) (int, func(int) scene.Path)
}

// Routine holds the work of all vantage points.
type Routine struct {
	*term.Term
	spend    *spend.Spender
	evidence *evidence.Reader
	scene    *scene.Scene
	books    *report.Books
	sifter   sifter
	rng      *rand.Rand

	vantages []*Beat
	// latest is the route that any of them last discovered.
	latest route.Route
	ranks  ranks
	// nextDeck is when another may be drawn.
	nextDeck route.Time
	dealer   watch.Dealer
	// listed holds the watchlist's destinations, and listedSpacer spaces their traces at each router.
	listed       watchlist.Index
	listedSpacer pace.Spacer
	warmth       warmth
}

// New returns one with no vantage point yet.
func New(t *term.Term, s *spend.Spender, e *evidence.Reader, sc *scene.Scene, b *report.Books, triage sifter, rng *rand.Rand) *Routine {
	return &Routine{Term: t, spend: s, evidence: e, scene: sc, books: b, sifter: triage, rng: rng}
}

// Beat is one vantage point's routine work.
type Beat struct {
	*scene.Vantage
	p *Routine

	hinted    hintQueue
	requests  requests
	chores    chores
	breaks    breaks
	unheard   unheard
	intervals intervals
	// The shares that some kinds of work are held to.
	forHints, forChores, forBarren spend.Share
	// barren holds the paths that a trace has left with no route.
	barren roaring.Bitmap
	// latest is the route that it last discovered.
	latest route.Route
	// frozen is when its tree was last to be rebuilt.
	frozen route.Time

	// deck was dealt from a tree, which is nil once that has been replaced.
	deck      []watch.Card
	dealtFrom *routeset.Tree
	turn      watch.Turn
	// turnsOwed were due at turnsCounted.
	turnsOwed    float64
	turnsCounted route.Time
	// lately holds some paths that undone events had moved, since what has failed once often fails again.
	lately []watch.Pick
}

// AddBeat adds that of the vantage point with the next index.
func (p *Routine) AddBeat(v *scene.Vantage) {
	p.vantages = append(p.vantages, &Beat{Vantage: v, p: p, chores: chores{short: map[routeset.Dest]retrial{}, stubborn: map[routeset.Dest]retrial{}}})
}

// BeatOf returns a vantage point's.
func (p *Routine) BeatOf(v *scene.Vantage) *Beat { return p.vantages[v.Index] }

// First returns the watchlist's traces and the requests, each within their share.
func (v *Beat) First(now route.Time) spend.NextTask {
	listed := v.intervals.share.Limit(now, catchUpShare, v.Budget(), func() (spend.Task, bool) { return v.nextListed(now) })
	requests := v.requests.share.Limit(now, spend.RequestShare, v.Budget(), func() (spend.Task, bool) { return v.nextRequest(now) })
	return func() (spend.Task, bool) {
		if t, ok := listed(); ok {
			return t, true
		}
		return requests()
	}
}

// RoutineLanes adds all the work but the watch.
func (v *Beat) RoutineLanes(now route.Time, lanes []spend.Lane) []spend.Lane {
	p := v.p
	if len(v.requests.waiting) > 0 {
		lanes = append(lanes, spend.Lane{Weight: spend.RequestWeight * spend.PerTrace, Next: func() (spend.Task, bool) { return v.nextRequest(now) }})
	}
	if len(v.hinted) > 0 {
		lanes = append(lanes, spend.Lane{Weight: spend.HintWeight * spend.PerTrace, Next: v.forHints.Limit(now, spend.HintShare, v.Budget(), func() (spend.Task, bool) { return p.nextHinted(now, v) })})
	}
	if !v.Routes.Unrouted().IsEmpty() {
		lanes = append(lanes, spend.Lane{Weight: spend.DiscoverWeight * spend.PerTrace, Next: p.discoveries(now, v)})
	}
	lanes = append(lanes, spend.Lane{Weight: spend.ChoreWeight * spend.PerTrace * 4, Next: v.Rest(now, v.forChores.Limit(now, v.chores.share, v.Budget(), func() (spend.Task, bool) { return p.nextChore(now, v) }))})
	if v.listBreaks(now) {
		lanes = append(lanes, spend.Lane{Weight: spend.RoutesWeight * spend.PerTrace * 4, Next: v.Rest(now, func() (spend.Task, bool) { return p.nextBreak(now, v) })})
	}
	if v.seekUnheard(now) != nil {
		lanes = append(lanes, spend.Lane{Weight: spend.ChoreWeight * spend.PerTrace, Next: v.Rest(now, v.unheard.share.Limit(now, unheardShare, v.Budget(), func() (spend.Task, bool) { return p.nextUnheard(now, v) }))})
	}
	return lanes
}

// NoteTrace takes in any trace, and reports whether its path has a route now.
func (v *Beat) NoteTrace(now route.Time, f *shard.Finding) bool {
	if !v.p.noteDiscovery(v, f) {
		return false
	}
	if v.askAfterRepair(f); f.Verdict != shard.Late {
		v.chores.noteEnd(now, f.Dest, v.Routes.Ending(f.Dest).Stop()) // the trace may have been set aside
	}
	return true
}

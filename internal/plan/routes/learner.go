// Package routes learns the new routes of an event's paths from as few traces as it can.
//
// It says which paths to trace, and turns their traces into the detours from which a shard predicts the others.
package routes

import (
	"cmp"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	// tolerance is the chance of a wrong prediction below which a path is not worth a trace.
	tolerance = 0.02
	// looks is how many paths are weighed for each that may be traced.
	looks = 12
	// few vantage points may all have that many weighed each second.
	few = 3
	// ownRoom is how much of the book is kept for the shard's own traces, which come later and fit its paths best.
	ownRoom = 3072
	// patience is how long a trace that was asked for is counted on.
	patience = 3 * time.Second
)

// Learner follows one round of one event in one shard. It is not safe for concurrent use.
type Learner struct {
	state   *shard.State
	origins *asn.Table
	// book returns the detours that the round's ledger has, or nil. Readers use the same model of them.
	book func() *detour.Book
	// fresh is for the ledger, and news for the other shards.
	fresh, news []detour.Detour
	seen        sightings
	record      record
	rng         *rand.Rand
	// asked counts by class the traces asked for since askedFrom. It is nil until Wanted is called.
	asked     map[route.Addr]int
	askedFrom route.Time
	// came counts the traces from each vantage point since Wanted was last called for it.
	came    map[int]int
	weighed uint64
}

// NewLearner takes a function that returns the book to which what is drained gets added, or nil while there is none.
// Origins may be nil.
func NewLearner(state *shard.State, origins *asn.Table, book func() *detour.Book) *Learner {
	return &Learner{state: state, origins: origins, book: book, seen: sightings{}, came: map[int]int{}, rng: rand.New(rand.NewPCG(1, 1))}
}

// Saw takes the trace of a path that the event has moved.
func (l *Learner) Saw(vp *shard.VantagePoint, d routeset.Dest, old, next route.Route) {
	way, moved := detour.Traced(vp.Name, old, next, l.origins)
	if !moved || l.full() {
		return
	}
	if n, ok := l.came[vp.Index]; ok {
		l.came[vp.Index] = n + 1
	}
	rarest := l.seen.add(way)
	if worthKeeping(rarest) {
		l.fresh = append(l.fresh, way)
	}
	if worthTelling(rarest) {
		l.news = append(l.news, way)
	}
	// Most events are so small that all their paths are traced, and nobody asks which. They need no model.
	if l.asked != nil {
		guess, _ := l.book().Predict(detour.Path{VP: vp.Name, Old: old})
		l.record.add(l.footingOf(l.book().Weigh(vp.Name, old), d), guess.Admits(next))
	}
}

// News returns those of the traces since the last call that the other shards should hear of.
func (l *Learner) News() []detour.Detour {
	news := l.news
	l.news = nil
	return news
}

// Hear takes another shard's news. It shows the hops and the ways that this shard's few traces miss.
func (l *Learner) Hear(way detour.Detour) {
	if l.book().Room() > len(l.fresh)+ownRoom && worthKeeping(l.seen.add(way)) {
		l.fresh = append(l.fresh, way)
	}
}

// Drain returns what has been learnt since the last call, for shard.EventUpdate.
func (l *Learner) Drain() []detour.Detour {
	fresh := l.fresh
	l.fresh = nil
	return fresh
}

func (l *Learner) full() bool { return l.book().Room() <= len(l.fresh) }

// Wanted returns at most n of a vantage point's untraced paths, those first whose trace would mend most predictions.
// It weighs a random few, so a call that returns none does not speak for the next.
func (l *Learner) Wanted(now route.Time, vp *shard.VantagePoint, untraced *roaring.Bitmap, n int) []routeset.Dest {
	if l.full() {
		return nil
	}
	if l.asked == nil || now.Sub(l.askedFrom) >= patience {
		l.asked, l.askedFrom = map[route.Addr]int{}, now
	}
	// Mostly there is no doubt left, or no probe to spare. So beyond a few vantage points, weighing is paid for by the traces that were made.
	if came, ok := l.came[vp.Index]; ok && len(l.came) > few {
		n = min(n, 1+2*came)
	}
	l.came[vp.Index] = 0
	classes := l.doubtful(vp, untraced, n*looks)
	worth := func(c class) float64 { return c.errors / float64(1+l.asked[c.name]) }
	slices.SortStableFunc(classes, func(a, b class) int { return cmp.Compare(worth(b), worth(a)) })
	var wanted []routeset.Dest
	for _, c := range classes[:min(n, len(classes))] {
		wanted = append(wanted, c.example)
		l.asked[c.name]++
	}
	return wanted
}

// Weighed returns how many paths Wanted has weighed since the last call.
func (l *Learner) Weighed() (paths uint64) {
	paths, l.weighed = l.weighed, 0
	return paths
}

// class is some paths that leave the map at one hop, so that a trace of one would help the others.
type class struct {
	name    route.Addr
	example routeset.Dest
	// errors is how many of those that were weighed may be expected to be predicted wrongly.
	errors float64
}

// doubtful weighs some paths, and returns the classes of those whose predictions are not to be trusted.
func (l *Learner) doubtful(vp *shard.VantagePoint, untraced *roaring.Bitmap, paths int) (classes []class) {
	var buf [route.MaxHops + 1]route.Addr
	index, book, size := map[route.Addr]int{}, l.book(), uint32(untraced.GetCardinality())
	// One from each of some equal stretches, so that no path comes twice.
	paths = min(paths, int(size))
	for i := range uint64(paths) {
		lo, hi := uint32(i*uint64(size)/uint64(paths)), uint32((i+1)*uint64(size)/uint64(paths))
		number, _ := untraced.Select(lo + l.rng.Uint32N(hi-lo))
		d := routeset.Dest(number)
		old, ok := vp.Routes.Route(d, buf[:0])
		if !ok {
			continue
		}
		basis := book.Weigh(vp.Name, old)
		l.weighed++
		risk := l.record.risk(l.footingOf(basis, d))
		if risk < tolerance {
			continue
		}
		name := cmp.Or(basis.Beyond, basis.Shared)
		if basis.Traces == 0 && !basis.Shared.Answers() {
			name = l.state.Table().Addr(d) // with nothing known, every trace is news
		}
		if _, ok := index[name]; !ok {
			index[name], classes = len(classes), append(classes, class{name: name, example: d})
		}
		classes[index[name]].errors += risk
	}
	return classes
}

func (l *Learner) footingOf(b detour.Basis, d routeset.Dest) footing {
	origin := l.origins.Of(l.state.Table().Addr(d))
	return footing{
		traces: min(bits.Len(uint(b.Traces)), mostTraceBits), left: b.Left,
		sameOrigin: !b.Beyond.Answers() || origin != 0 && l.origins.Of(b.Shared) == origin,
	}
}

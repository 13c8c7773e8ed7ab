package detour

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Path is what is known of a moved path.
type Path struct {
	VP  route.VP
	Old route.Route
	// A probe of the path drew Hop at TTL, unless that is 0.
	TTL int
	Hop route.Addr
}

// Prediction is the likeliest new route, with the hops that a balancer may pick in place of some of its own.
type Prediction struct {
	route.Route
	Choices []Choice
	// CheckedTTL is that of the path's probe if the route agrees with it, and otherwise 0.
	CheckedTTL int
	// Disputed says that a fair share of the traces most like the path got through where the route does not, or the reverse.
	Disputed bool
}

// Choice lists the other hops that may answer a TTL.
type Choice struct {
	TTL    int
	Others []route.Addr
}

// Basis says what a prediction rests on.
type Basis struct {
	// Traces is how many bear out its weakest step. It is 0 if the route breaks off for want of any.
	Traces int
	// Shared is the furthest hop of the old route that any trace crossed, and Beyond the next. Either may be silent.
	Shared, Beyond route.Addr
	// Left says that the event has taken some path off Shared, so that the change may reach further still.
	Left bool
}

// Admits reports whether a trace agrees with the prediction. A silent hop of the trace agrees with any.
func (p Prediction) Admits(r route.Route) bool {
	for i, hop := range r.Hops {
		offered := func(c Choice) bool { return c.TTL == i+1 && slices.Contains(c.Others, hop) }
		if hop.Answers() && hop != p.At(i+1) && !slices.ContainsFunc(p.Choices, offered) {
			return false
		}
	}
	return len(r.Hops) == len(p.Hops) || r.Stop != route.Reached && r.Stop == p.Stop
}

// Predict returns a path's new route. It depends on nothing but the book and the path.
// Where no trace shows the way on, the route ends with route.Gap.
func (b *Book) Predict(p Path) (Prediction, bool) {
	m := b.model()
	return m.memo.answer(newRoute, p, route.Route{}, func() (Prediction, bool) { return m.predict(p) })
}

func (m *model) predict(p Path) (Prediction, bool) {
	c := m.composer(p)
	defer c.release()
	r, ok := c.predict()
	r.Disputed = ok && c.disputes(r.Stop.Broken())
	return r, ok
}

// Weigh says what the prediction for a path that has had no probe rests on, in a small part of the time.
func (b *Book) Weigh(vp route.VP, old route.Route) Basis {
	c := b.model().composer(Path{VP: vp, Old: old})
	defer c.release()
	return c.basis(c.walkAny())
}

// Sketch appends one way that such a path may have taken, in a third of the time of Predict. It has no choices, and is not always the likeliest.
func (b *Book) Sketch(hops []route.Addr, vp route.VP, old route.Route) (route.Route, bool) {
	c := b.model().composer(Path{VP: vp, Old: old})
	defer c.release()
	if !c.walkAny() {
		return route.Route{}, false
	}
	r := route.Route{Hops: route.Trim(append(hops, c.hops...)), Stop: old.Stop, Code: old.Code}
	if c.back == none {
		r.Stop, r.Code = c.end.stop, c.end.code
	}
	return r, true
}

func (c *composer) walkAny() bool { return c.walk(wary) || c.walk(eager) || c.walk(rash) }

// Complete adds to a path's traced route the hops that only other traces heard, and reports whether there were any.
// The routers on a detour are the likeliest to run out of replies.
func (b *Book) Complete(p Path, traced route.Route) (Prediction, bool) {
	if traced.Stop == route.Dark {
		if r, ok := b.Predict(p); ok && r.Stop == route.Dark && len(r.Hops) > len(traced.Hops) && r.Admits(traced) {
			return r, true
		}
	}
	if !traced.Crosses(route.Silent) {
		return Prediction{}, false
	}
	m := b.model()
	return m.memo.answer(wholeNew, p, traced, func() (Prediction, bool) {
		r := m.complete(p, traced, since)
		return r, !r.Equal(traced)
	})
}

// CompleteOld adds to a path's old route the hops that only other paths' old routes have, and reports whether there were any.
func (b *Book) CompleteOld(p Path) (Prediction, bool) {
	if !p.Old.Crosses(route.Silent) {
		return Prediction{}, false
	}
	m := b.model()
	return m.memo.answer(wholeOld, Path{VP: p.VP}, p.Old, func() (Prediction, bool) {
		r := m.complete(Path{VP: p.VP}, p.Old, before)
		return r, !r.Equal(p.Old)
	})
}

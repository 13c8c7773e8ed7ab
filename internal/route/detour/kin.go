package detour

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// Predictor is a Book or an Excerpt.
type Predictor interface {
	Predict(Path) (Prediction, bool)
}

// Kin predicts once for the paths whose old routes have the same stem, if they come nearly in a row.
// Beyond the stem the result may be another path's, so it is no answer.
type Kin struct {
	// Stem returns how many of an old route's hops matter.
	Stem func(route.Route) int

	recent [16]relative
	next   int
}

type relative struct {
	from  Predictor
	vp    route.VP
	stem  route.Route
	guess Prediction
	ok    bool
}

// Predict returns a read-only prediction for a path or one of its kin. A path that has had a probe gets its own.
func (k *Kin) Predict(from Predictor, p Path) (Prediction, bool) {
	if p.TTL != 0 {
		return from.Predict(p)
	}
	stem := route.Route{Hops: p.Old.Hops[:k.Stem(p.Old)], Stop: p.Old.Stop}
	for i := range k.recent {
		if r := &k.recent[i]; r.from == from && r.vp == p.VP && r.stem.Stop == stem.Stop && slices.Equal(r.stem.Hops, stem.Hops) {
			return r.guess, r.ok
		}
	}
	r := &k.recent[k.next%len(k.recent)]
	stem.Hops, k.next = append(r.stem.Hops[:0], stem.Hops...), k.next+1
	*r = relative{from: from, vp: p.VP, stem: stem}
	r.guess, r.ok = from.Predict(p)
	return r.guess, r.ok
}

package plan

import "math"

// Both stages of inference are Bayesian probit regressions, learnt one sample at a time as in
// "Web-scale Bayesian click-through rate prediction" (Graepel et al., ICML 2010): a path has moved
// if the weights of its traits, and some noise, add up to more than zero.

// gauss is a belief about a number.
type gauss struct{ mean, variance float32 }

func (g *gauss) add(o gauss) { g.mean, g.variance = g.mean+o.mean, g.variance+o.variance }

// z is how many standard deviations above zero the number is believed to be.
func (g gauss) z() float32 { return g.mean / float32(math.Sqrt(float64(g.variance))) }

// chance is that of the number being above zero.
func (g gauss) chance() float32 { return float32(below(float64(g.z()))) }

func below(z float64) float64 { return math.Erfc(-z/math.Sqrt2) / 2 }

// weight is what one trait says about a path having moved.
type weight struct {
	gauss
	prior gauss
	// share is above zero for a lead: how much of a zone it is.
	share float32
	// site is set for a decisive lead. Paths that differ in one are no twins.
	site site
	// moved and stayed count a lead's samples. Stays fade while routing settles.
	moved, stayed int32
}

// traits finds the weights of one kind of trait.
type traits map[uint64]int32

type weights []weight

// of returns the index of a trait's weight, which starts from prior if it is new.
func (ws *weights) of(kind traits, key uint64, prior gauss) int32 {
	i, ok := kind[key]
	if !ok {
		i = int32(len(*ws))
		*ws, kind[key] = append(*ws, weight{gauss: prior, prior: prior}), i
	}
	return i
}

// openMind is the least share of its prior variance that a weight keeps, since routing may still be changing.
const openMind = 0.03

// learn corrects the weights that added up to sum, given the outcome.
func (ws weights) learn(used []int32, sum gauss, v verdict) {
	sign := float32(1)
	if v == stayed {
		sign = -1
	}
	z := max(float64(sign*sum.z()), -5)
	pull := math.Exp(-z*z/2) / math.Sqrt(2*math.Pi) / below(z)
	shift, shrink := sign*float32(pull/math.Sqrt(float64(sum.variance))), float32(pull*(pull+z))/sum.variance
	for _, i := range used {
		w := &ws[i]
		w.mean += w.variance * shift
		w.variance = max(w.variance*(1-w.variance*shrink), w.prior.variance*openMind)
	}
}

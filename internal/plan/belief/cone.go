package belief

import (
	"math"

	"changewatch.dev/changewatch/internal/plan/alike"
)

// cones learns under which ASes the classes that move lie. A new peering moves those that the peer reaches through its
// customers, if that way is short enough. So each upstream AS has a weight, and another at each distance, and a class's
// weights add up. It is a probit regression that is learnt one sample at a time (Graepel and others, ICML 2010).
type cones struct {
	index map[alike.Upstream]int32
	// weights begins with the one that all classes have.
	weights []weight
}

// weight is a normal distribution.
type weight struct{ mean, variance float32 }

var unknown = weight{0, 1}

func newCones() cones { return cones{map[alike.Upstream]int32{}, []weight{unknown}} }

// appendTraits appends the numbers of a class's weights.
func (c *cones) appendTraits(traits []int32, above []alike.Upstream) []int32 {
	traits = append(traits, 0)
	for _, u := range above {
		for _, key := range [...]alike.Upstream{u.AnyLength(), u} {
			i, known := c.index[key]
			if !known {
				i = int32(len(c.weights))
				c.index[key], c.weights = i, append(c.weights, unknown)
			}
			if i != traits[len(traits)-1] {
				traits = append(traits, i)
			}
		}
	}
	return traits
}

// score returns how many standard deviations a class lies on the side of having moved, and that deviation.
func (c *cones) score(traits []int32) (z, deviation float64) {
	sum := unknown
	for _, i := range traits {
		sum.mean, sum.variance = sum.mean+c.weights[i].mean, sum.variance+c.weights[i].variance
	}
	deviation = math.Sqrt(float64(sum.variance))
	return float64(sum.mean) / deviation, deviation
}

func (c *cones) learn(traits []int32, moved bool) {
	z, deviation := c.score(traits)
	side := -1.0
	if moved {
		side = 1
	}
	z = min(max(side*z, -5), 5)
	pull := math.Exp(-z*z/2) * math.Sqrt(2/math.Pi) / math.Erfc(-z/math.Sqrt2)
	shift, shrink := float32(side*pull/deviation), float32(pull*(pull+z)/(deviation*deviation))
	for _, i := range traits {
		w := &c.weights[i]
		w.mean, w.variance = w.mean+w.variance*shift, w.variance*(1-w.variance*shrink)
	}
}

// doubt keeps the weights, but not the certainty.
func (c *cones) doubt() {
	for i := range c.weights {
		c.weights[i].variance = unknown.variance
	}
}

// rank is a score reduced to one of a few steps, each of which earns its own record. Zero is none.
type rank uint8

const ranks = 16

func (c *cones) rank(traits []int32) rank {
	z, _ := c.score(traits)
	return rank(min(max(math.Round(2*z)+ranks/2, 1), ranks-1))
}

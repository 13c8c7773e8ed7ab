package summary

import (
	"math"
	"math/rand/v2"
	"slices"
)

// z is the two-sided 95% point of the normal distribution.
const z = 1.96

// statistic pools values. Both functions may reorder them.
type statistic struct {
	of func([]float64) float64
	// independent is its 95% interval if each value is a draw of its own.
	independent func([]float64) (low, high float64)
}

var (
	share  = statistic{mean, wilson}
	median = statistic{middle, middleRanks}
)

// interval is the wider, at each end, of two: one takes the values as independent, and one resamples whole runs,
// since the events of a run share a network and get in each other's way.
func (s statistic) interval(byRun [][]float64) (low, high float64) {
	low, high = s.independent(slices.Concat(byRun...))
	lowest, highest := resample(byRun, s.of)
	return min(low, lowest), max(high, highest)
}

// resample returns the 95% interval of a statistic over runs that are drawn again and again from the given ones.
func resample(byRun [][]float64, of func([]float64) float64) (low, high float64) {
	const resamples = 1000
	random, results := rand.New(rand.NewPCG(1, 1)), make([]float64, resamples)
	var values []float64
	for i := range results {
		values = values[:0]
		for range byRun {
			values = append(values, byRun[random.IntN(len(byRun))]...)
		}
		results[i] = of(values)
	}
	slices.Sort(results)
	return results[resamples/40], results[resamples-1-resamples/40]
}

func mean(values []float64) float64 {
	sum := 0.0
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}

// wilson is Wilson's score interval, for values that are 0 or 1.
func wilson(values []float64) (low, high float64) {
	p, n := mean(values), float64(len(values))
	centre, half := p+z*z/(2*n), z*math.Sqrt(p*(1-p)/n+z*z/(4*n*n))
	return max((centre-half)/(1+z*z/n), 0), min((centre+half)/(1+z*z/n), 1)
}

func middle(values []float64) float64 {
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// middleRanks returns the order statistics between which the median lies.
func middleRanks(values []float64) (low, high float64) {
	slices.Sort(values)
	n := float64(len(values))
	rank := max(int(math.Round(n/2-z*math.Sqrt(n)/2))-1, 0)
	return values[rank], values[len(values)-1-rank]
}

// Package audit says which paths a change may have moved, and bounds how many of them have not been found.
//
// A Scope names the candidates. Each vantage point keeps a Sample of those that are not reported, drawn at random with
// a known chance. Combine adds the samples up, and Bound says what they prove. It knows of no event.
package audit

import (
	"cmp"
	"math"
	"slices"

	"changewatch.dev/changewatch/internal/store/ledger"
)

// Let a sample grow until each path has been drawn with the chance 1 - exp(-t). If it has met k moved paths and u are
// still unseen, then exp(stake*t*u) * (1-stake)^k is at most a martingale that starts at 1. By Ville's inequality it
// ever reaches 1/risk only with the chance risk, however often it is read and whenever the sampling stops.
const (
	risk  = 0.05
	stake = 0.8
)

// unseen returns the bound on u, in strides of 1/t.
func unseen(misses int) float64 { return -(math.Log(risk) + float64(misses)*math.Log(1-stake)) / stake }

// strideOf is 1/t for a chance of being drawn. It is infinite for none.
func strideOf(chance float64) float64 { return 1 / math.Abs(math.Log1p(-min(chance, 1))) }

// MostMissed bounds the share of some paths that a look would miss, after so many were drawn from them at random. It is infinite for none.
func MostMissed(looks, misses int) float64 { return unseen(misses) / float64(looks) }

// Enough returns the chance with which paths must be drawn to vouch for 99%, when so many are reported.
func Enough(reported int) float64 {
	const allowedMisses = 2
	return -math.Expm1(-99 * unseen(allowedMisses) / float64(max(reported, 1)))
}

// Bound returns the most paths that may have moved and are not reported, among the candidates and those with no route.
// It returns false if the audit cannot tell.
func Bound(a ledger.Audit) (paths int, ok bool) {
	sampled := float64(a.Moved+a.Unknown) + math.Floor(a.Stride*unseen(a.Misses))
	return int(min(sampled, float64(a.Open-a.InPlace))) + a.Unrouted, a.Shards > 0 && a.Blind == 0
}

// Combine adds up the samples of one shard, which it reorders. The thinnest sets the stride of all. So a thin sample of few
// paths, as at a vantage point that is offline, is left out, and its paths count as unknown.
func Combine(samples []ledger.Audit, shards int) ledger.Audit {
	slices.SortFunc(samples, func(a, b ledger.Audit) int { return cmp.Compare(b.Stride, a.Stride) })
	unasked := func(a ledger.Audit) int { return a.Open - a.InPlace - a.Moved }
	leftOut, least, unknown := 0, math.Inf(1), 0
	for i, a := range append(slices.Clip(samples), ledger.Audit{}) {
		// Every shard adds its unknown paths, while one stride serves them all.
		if price := float64(shards*unknown) + a.Stride*unseen(0); price < least {
			leftOut, least = i, price
		}
		unknown += unasked(a)
	}
	sum := ledger.Audit{Shards: 1}
	for i, a := range samples {
		if i < leftOut {
			a.Unknown, a.Stride = unasked(a), 0
		}
		sum.Add(a)
	}
	return sum
}

// Succeed returns what a shard can say whose earlier leader, if any, left an audit. The new one may never hear of all the
// candidates, and those that it lacks are unknown. So the earlier audit stands until its own does better, or speaks against it.
func Succeed(earlier, own ledger.Audit) ledger.Audit {
	lacking := max(earlier.Candidates-own.Candidates, 0)
	withdrawn := max(earlier.Candidates-earlier.Open-(own.Candidates-own.Open), 0)
	own.Candidates, own.Open, own.Unknown = own.Candidates+lacking, own.Open+lacking, own.Unknown+lacking
	// It does not speak for the paths that have become candidates since, or are no longer reported.
	unknown := own.Candidates - earlier.Candidates + withdrawn
	earlier.Candidates, earlier.Open, earlier.Unknown = own.Candidates, earlier.Open+unknown, earlier.Unknown+unknown
	earlier.Blind = 0 // it was withheld for want of candidates, which are now counted
	was, told := Bound(earlier)
	if is, _ := Bound(own); told && was < is && own.Misses <= earlier.Misses {
		return earlier
	}
	return own
}

package network

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

// Salts keep the uses of one seed apart, so that changing one setting leaves the other draws as they were.
const (
	saltGraph uint64 = iota + 1
	saltRouters
	saltPlacement
	saltDests
	saltAddresses
	saltNoise
	saltFlow
	saltPacket
	saltStale
	saltChurn
	saltSample
	saltEvent
	saltSwitch
	saltGroups
	saltPolicy
	_
	saltDegradation
	saltFeeds
)

// mix is the finaliser of SplitMix64.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func hash(seed, salt, a, b uint64) uint64 { return mix(mix(mix(mix(seed)^salt)^a) ^ b) }

// unit maps a hash to [0, 1).
func unit(h uint64) float64 { return float64(h>>11) / (1 << 53) }

// dice is a seeded source of draws.
type dice struct{ *rand.Rand }

func newDice(seed, salt, n uint64) dice {
	return dice{rand.New(rand.NewPCG(hash(seed, salt, n, 0), salt))}
}

func (d dice) chance(p float64) bool { return d.Float64() < p }

func (d dice) between(lo, hi int) int { return lo + d.IntN(hi-lo+1) }

// pareto draws from a heavy tail between lo and hi.
func (d dice) pareto(lo, hi, shape float64) float64 {
	return lo / math.Pow(1-d.Float64()*(1-math.Pow(lo/hi, shape)), 1/shape)
}

func pick[T any](d dice, from []T) T { return from[d.IntN(len(from))] }

// urn draws items in proportion to their weights.
type urn[T any] struct {
	items []T
	sums  []float64
}

func (u *urn[T]) add(item T, weight float64) {
	if n := len(u.sums); n > 0 {
		weight += u.sums[n-1]
	}
	u.items, u.sums = append(u.items, item), append(u.sums, weight)
}

func (u *urn[T]) draw(d dice) T {
	i, _ := slices.BinarySearch(u.sums, d.Float64()*u.sums[len(u.sums)-1])
	return u.items[i]
}

// lazy returns what slot holds, first filling it if it is empty. Goroutines that race all get the same value.
func lazy[T any](slot *atomic.Pointer[T], fill func() *T) *T {
	if v := slot.Load(); v != nil {
		return v
	}
	slot.CompareAndSwap(nil, fill())
	return slot.Load()
}

package audit

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

const dests = 1000

// trial is one vantage point whose destinations below moved have moved.
type trial struct {
	*Sample
	scope    Scope
	moved    routeset.Dest
	reported roaring.Bitmap
}

func newTrial(seed uint64, moved routeset.Dest) *trial {
	rng := rand.New(rand.NewPCG(seed, 0))
	return &trial{Sample: NewSample(NewOrder(dests, rng), rng), moved: moved}
}

func (t *trial) review() ledger.Audit {
	return Combine([]ledger.Audit{t.Review(&t.scope, roaring.Flip(roaring.New(), 0, dests), &t.reported)}, 1)
}

// draw looks at paths up to a chance, and returns the bound. The moved ones that it meets are reported.
func (t *trial) draw(chance float64) int {
	t.review()
	for d, ok := t.Next(chance); ok; d, ok = t.Next(chance) {
		if d < t.moved {
			t.Record(d, Moved)
			t.reported.Add(uint32(d))
		} else {
			t.Record(d, InPlace)
		}
	}
	bound, _ := Bound(t.review())
	return bound
}

func TestTheBoundHoldsHoweverOftenItIsRead(t *testing.T) {
	const trials = 200
	for _, moved := range []routeset.Dest{3, 30, 300} {
		broken := 0
		for seed := range uint64(trials) {
			x := newTrial(seed, moved)
			x.scope.dests.AddRange(0, dests)
			for chance := 0.002; chance < 1; chance *= 1.15 {
				if x.draw(chance) < int(moved)-int(x.reported.GetCardinality()) {
					broken++
					break
				}
			}
		}
		if broken > risk*trials {
			t.Errorf("with %d paths moved, the bound was too low at some time in %d of %d trials", moved, broken, trials)
		}
	}
}

func TestEnoughLooksVouchFor99PercentAndAllForTheWhole(t *testing.T) {
	x := newTrial(1, 0)
	x.scope.dests.AddRange(0, dests)
	if before := x.draw(0); before != dests {
		t.Errorf("with no look, at most %d are missing", before)
	}
	if bound := x.draw(Enough(5000)); bound > 50 || x.review().InPlace > dests/5 {
		t.Errorf("after %d looks, at most %d are missing", x.review().InPlace, bound)
	}
	if bound := x.draw(1); bound != 0 {
		t.Errorf("after a look at all, at most %d are missing", bound)
	}
}

func TestLateCandidatesAreNotVouchedForUnseen(t *testing.T) {
	x := newTrial(1, dests/2)
	x.scope.dests.AddRange(dests/2, dests)
	x.draw(0.5)
	x.scope.dests.AddRange(0, dests/2)
	if bound, _ := Bound(x.review()); bound < dests/2 {
		t.Errorf("at most %d are missing, though none of %d new candidates was looked at", bound, dests/2)
	}
	if x.draw(0); x.review().Misses < dests/5 {
		t.Errorf("only %d of them were drawn afterwards", x.review().Misses)
	}
}

func TestOldLooksAreForgotten(t *testing.T) {
	x := newTrial(1, 0)
	x.scope.dests.AddRange(0, dests)
	x.draw(1)
	for _, want := range []int{0, dests} {
		if x.Renew(); x.draw(0) != want {
			t.Errorf("at most %d are missing, want %d", x.draw(0), want)
		}
	}
}

func TestAVantagePointThatWasNotAskedCountsAsUnknown(t *testing.T) {
	sum := Combine([]ledger.Audit{{Open: 5000, InPlace: 500, Stride: 10}, {Open: 70, Stride: math.Inf(1)}}, 4)
	if bound, ok := Bound(sum); !ok || sum.Unknown != 70 || bound != 70+int(10*unseen(0)) {
		t.Errorf("%+v gives %d", sum, bound)
	}
}

func TestANewLeaderVouchesForNoMoreThanEitherLookedAt(t *testing.T) {
	earlier := ledger.Audit{Shards: 1, Candidates: 1500, Open: 1000, InPlace: 990, Stride: 100}
	for name, c := range map[string]struct {
		own  ledger.Audit
		want int
	}{
		"has not looked yet":        {ledger.Audit{Candidates: 1500, Open: 1000, Unknown: 1000}, 10},
		"knows fewer candidates":    {ledger.Audit{Candidates: 600, Open: 100, InPlace: 100}, 10},
		"knows more":                {ledger.Audit{Candidates: 1700, Open: 1200, Unknown: 1200}, 210},
		"has taken reports back":    {ledger.Audit{Candidates: 1500, Open: 1300, Unknown: 1300}, 310},
		"has looked at all":         {ledger.Audit{Candidates: 1500, Open: 1000, InPlace: 1000}, 0},
		"finds that more had moved": {ledger.Audit{Candidates: 1500, Open: 1000, InPlace: 900, Moved: 100, Misses: 100}, 100},
	} {
		c.own.Shards = 1
		if got, _ := Bound(Succeed(earlier, c.own)); got != c.want {
			t.Errorf("one that %s says that at most %d are missing, want %d", name, got, c.want)
		}
		withheld := earlier
		if withheld.Blind = 1; Succeed(withheld, c.own) != Succeed(earlier, c.own) {
			t.Errorf("one that %s loses the samples of an audit that was withheld at the failover", name)
		}
	}
}

// The plain way is to take every step of the order, and to test each destination.
func TestASampleGivesEveryOpenPathOnItsStretchAndNoOther(t *testing.T) {
	for seed := range uint64(40) {
		x, rng := newTrial(seed, 0), rand.New(rand.NewPCG(seed, 1))
		for range 60 {
			from := rng.Uint64N(dests)
			switch to := from + rng.Uint64N(1+seed*seed/4); rng.IntN(4) {
			case 0:
				x.reported.Flip(from, to)
			case 1:
				x.Renew()
			default:
				x.scope.dests.AddRange(from, min(to, dests))
			}
			x.draw(rng.Float64() * 1.2)
			var stretch roaring.Bitmap
			for at := x.tail; at < x.head; at++ {
				stretch.Add(uint32(x.order.at(at)))
			}
			open := roaring.AndNot(&x.scope.dests, &x.reported)
			if !open.Equals(&x.open) || !roaring.AndNot(&x.given, &stretch).IsEmpty() || !roaring.And(open, &stretch).Equals(roaring.And(open, &x.seen[InPlace])) {
				t.Fatalf("seed %d: %v are open and %v drawn, but %v were looked at", seed, open, &stretch, &x.seen[InPlace])
			}
		}
	}
}

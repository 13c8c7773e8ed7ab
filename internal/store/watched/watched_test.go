package watched

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
)

const dawn = route.Time(1_800_000_000_000)

func second(n int) route.Time { return dawn.Add(time.Duration(n) * time.Second) }

// live draws what happens to a few paths in each second, and returns the record with the paths that were truly watched in each.
func live(seed uint64, paths, seconds int) (Record, []*roaring.Bitmap) {
	rng, r := rand.New(rand.NewPCG(seed, 0)), Record{Paths: NoPaths(), Now: second(seconds)}
	r.Stops.Begin(dawn, dawn)
	truth, routed, excluded, unsent := make([]*roaring.Bitmap, seconds), roaring.New(), roaring.New(), roaring.New()
	doing := Watching
	for n := range seconds {
		if n%20 == 10 {
			if doing != Offline {
				r.Stops.Report(second(n), doing)
			}
			doing = []Reason{Watching, Watching, Paused, Offline}[rng.IntN(4)]
		}
		if doing != Offline {
			r.Stops.Report(second(n), doing)
		}
		if path := rng.Uint64N(uint64(paths)); rng.IntN(8) == 0 {
			[]*roaring.Bitmap{routed, routed, excluded, unsent}[rng.IntN(4)].Flip(path, path+1)
			r.Paths = r.Paths.With(second(n), routed, excluded, unsent)
		}
		if truth[n] = roaring.New(); doing == Watching {
			truth[n] = roaring.AndNot(routed, roaring.Or(excluded, unsent))
		}
	}
	return r, truth
}

func TestTheRecordIsExactUntilItIsFullAndThenNeverClaimsTooMuch(t *testing.T) {
	const paths = 6
	for seed := range uint64(10) {
		for seconds, full := range map[int]bool{300: false, 12_000: true} {
			r, truth := live(seed, paths, seconds)
			if len(r.Stops.Gaps) > mostStops || len(r.Paths.Gaps) > mostPathGaps || full != (len(r.Paths.Gaps) == mostPathGaps) {
				t.Fatalf("seed %d: %d stops and %d gaps of paths after %d s", seed, len(r.Stops.Gaps), len(r.Paths.Gaps), seconds)
			}
			for path := range uint32(paths) {
				losses, unwatched := r.Losses(dawn, r.Now, roaring.BitmapOf(path), roaring.New()), 0.0
				for n, seen := range truth {
					named := slices.ContainsFunc(losses, func(l Loss) bool { return l.From <= second(n) && second(n) < l.To })
					if !seen.Contains(path) {
						unwatched += 1000
					}
					if named == seen.Contains(path) && (!named || !full) {
						t.Fatalf("seed %d: second %d of %d is in a gap of path %d: %v", seed, n, seconds, path, named)
					}
				}
				if lost := Lost(losses); lost < unwatched || !full && lost != unwatched {
					t.Fatalf("seed %d: path %d lost %v ms, and not %v", seed, path, unwatched, lost)
				}
			}
		}
	}
}

func TestAProberThatFlapsForEverKeepsASmallRecordAndItsLongOutage(t *testing.T) {
	var s Stops
	s.Begin(dawn, dawn)
	s.Report(second(3600), Watching)
	for n := 3601; n < 8000; n++ {
		s.Report(second(n), []Reason{Watching, Watching, Paused}[n%3])
	}
	if want := (Gap{From: dawn, To: second(3600), Reason: Offline}); len(s.Gaps) != mostStops || s.Gaps[1] != want {
		t.Errorf("%d gaps, of which the first is %+v", len(s.Gaps), s.Gaps[1])
	}
}

func TestAScatteredDiscoveryTakesFewBytes(t *testing.T) {
	p, routed := NoPaths(), roaring.New()
	for i, path := range rand.New(rand.NewPCG(1, 0)).Perm(250_000) {
		if routed.AddInt(path); i%2500 == 2499 {
			p = p.With(second(i), routed, roaring.New(), roaring.New())
		}
	}
	if data, err := codec.Marshal(p); err != nil || len(data) > mostPathBytes+1000 {
		t.Errorf("%d bytes, error %v", len(data), err)
	}
}

func TestWhatRetentionHasPassedIsBeforeTheHistory(t *testing.T) {
	r, _ := live(1, 1, 300)
	r.Stops.Forget(second(200))
	r.Paths = r.Paths.Without(second(200))
	got := r.Losses(dawn, second(200), roaring.BitmapOf(0), roaring.New())
	if !slices.Equal(got, []Loss{{From: dawn, To: second(200), Reason: BeforeHistory, Paths: 1, Stop: true}}) {
		t.Errorf("got %+v", got)
	}
}

func TestLossesAddUpTheSameAtAnotherServer(t *testing.T) {
	r, _ := live(1, 6, 300)
	var arrived []Loss
	losses := r.Losses(dawn, r.Now, roaring.BitmapOf(0, 1, 2, 3, 4, 5), roaring.New())
	sent, err := codec.Marshal(losses)
	if err == nil {
		err = codec.Unmarshal(sent, &arrived)
	}
	if err != nil || Lost(arrived) != Lost(losses) {
		t.Errorf("%v ms were lost, and %v by what arrived: %v", Lost(losses), Lost(arrived), err)
	}
}

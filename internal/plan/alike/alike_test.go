package alike_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/alike"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
)

// Each origin has ten destinations. The last two are announced apart, which only some vantage points see.
const each, apartFrom = 10, 8

// view returns a sorting in which a share of the destinations are set apart by chance. Its provider is AS n, or n+1 for those announced apart.
func view(n, origins int, sees func(origin int) bool, noise float64) *alike.Sorting {
	rng := rand.New(rand.NewPCG(uint64(n), 1))
	s := &alike.Sorting{Dests: origins * each}
	for o := range origins {
		split := alike.Split{Origin: uint64(o), Above: []alike.Upstream{alike.UpstreamOf(0, route.ASN(n%8), 1), alike.UpstreamOf(0, 99, 2+n%2)}}
		if sees(o) {
			split.Above = append(split.Above, alike.UpstreamOf(1, route.ASN(n%8+1), 1))
		}
		for d := range alike.Name(each) {
			if rng.Float64() < noise {
				split.Apart = append(split.Apart, d.In(2))
			} else if d >= apartFrom && sees(o) {
				split.Apart = append(split.Apart, d.In(1))
			}
		}
		s.Splits = append(s.Splits, split)
	}
	return s
}

func merge(from ...*alike.Sorting) (merged *alike.Sorting) {
	for m := alike.Merge(from); merged == nil; {
		merged = m.Step(1000)
	}
	return merged
}

// divided counts the origins that have exactly their two true parts.
func divided(s *alike.Sorting) (n int) {
	for _, split := range s.Splits {
		if slices.Equal(slices.Sorted(slices.Values(split.Apart)), []alike.Entry{alike.Name(8).In(1), alike.Name(9).In(1)}) {
			n++
		}
	}
	return n
}

func TestWithoutNoiseOneVantagePointIsEnoughToDivideAnOrigin(t *testing.T) {
	var views []*alike.Sorting
	for n := range 25 {
		views = append(views, view(n, 100, func(o int) bool { return n <= o%25 }, 0))
	}
	if n := divided(merge(views...)); n != 100 {
		t.Errorf("%d origins of 100 are divided rightly", n)
	}
}

func TestNoiseDoesNotDivideAnOrigin(t *testing.T) {
	for _, shards := range []int{1, 16, 200} {
		for _, noise := range []float64{0.002, 0.01, 0.03} {
			var own []*alike.Sorting
			for shard := range shards {
				var views []*alike.Sorting
				for n := shard; n < 400; n += shards {
					views = append(views, view(n, 100, func(o int) bool { return (n/7+o)%3 > 0 }, noise))
				}
				own = append(own, merge(views...))
			}
			parts := 0
			for _, split := range merge(own...).Splits {
				most := uint8(0)
				for _, e := range split.Apart {
					most = max(most, e.Part())
				}
				parts += 1 + int(most)
			}
			if parts < 200 || parts > 250 {
				t.Errorf("%d shards with noise of %v find %d parts, and there are 200", shards, noise, parts)
			}
		}
	}
}

func TestAPartHasTheUpstreamsThatAnyoneSaw(t *testing.T) {
	all, none := func(int) bool { return true }, func(int) bool { return false }
	split := merge(view(1, 1, all, 0), view(4, 1, none, 0)).Of(0)
	up := alike.UpstreamOf
	if got, want := split.Over(0), []alike.Upstream{up(0, 1, 1), up(0, 4, 1), up(0, 99, 2)}; !slices.Equal(got, want) {
		t.Errorf("the main part has %v, want %v", got, want)
	}
	if got, want := split.Over(1), []alike.Upstream{up(1, 2, 1), up(1, 4, 1), up(1, 99, 2)}; !slices.Equal(got, want) {
		t.Errorf("the other has %v, want %v", got, want)
	}
}

const tick = 200 * time.Millisecond

// cluster has shards of which each alone sees how some origins are divided.
type cluster struct {
	now    route.Time
	pool   *alike.Pool
	shards []alike.Shard
	own    []*alike.Sorting
	// lost, if set, says whose transfers do not arrive. transfers counts all that were tried.
	lost      func(shard int) bool
	transfers int
}

func newCluster(shards int) *cluster {
	c := &cluster{now: route.Time(0).Add(time.Hour), shards: make([]alike.Shard, shards)}
	c.pool = alike.NewPool(c.now, shards)
	for i := range shards {
		c.own = append(c.own, merge(view(i, shards, func(o int) bool { return o >= i }, 0)))
	}
	return c
}

func (c *cluster) run(span time.Duration, check func()) {
	for end := c.now.Add(span); c.now < end; c.now = c.now.Add(tick) {
		for i := range c.shards {
			o, lost := c.shards[i].Offer(c.own[i]), c.lost != nil && c.lost(i)
			if o.Sorting != nil {
				if c.transfers++; lost {
					continue
				}
			}
			a := c.pool.Exchange(c.now, i, o)
			if a.Pooled != nil {
				if c.transfers++; lost {
					continue
				}
			}
			c.shards[i].Hear(a)
		}
		if c.pool.Work(c.now); check != nil {
			check()
		}
	}
}

func (c *cluster) wantAll(t *testing.T) {
	t.Helper()
	want := merge(c.own...)
	for i, s := range c.shards {
		if s.Pooled.ID() != want.ID() {
			t.Fatalf("shard %d lacks the merge of all sortings", i)
		}
	}
}

func TestSortingsAreSentOnlyToThoseWhoLackThem(t *testing.T) {
	c := newCluster(16)
	c.run(4*time.Second, nil)
	c.wantAll(t)
	if c.run(time.Minute, nil); c.transfers != 2*16 {
		t.Errorf("there were %d transfers", c.transfers)
	}
	c.own[3] = merge(view(40, 16, func(int) bool { return true }, 0.5))
	c.run(4*time.Second, nil)
	c.wantAll(t)
}

func TestANewLeaderGetsThePooledSortingAtOnce(t *testing.T) {
	c := newCluster(16)
	c.run(time.Minute, nil)
	c.shards[5] = alike.Shard{}
	c.run(tick, nil)
	c.wantAll(t)
}

func TestANewPoolTakesNothingAway(t *testing.T) {
	c := newCluster(160)
	c.run(time.Minute, nil)
	c.pool, c.transfers = alike.NewPool(c.now, 160), 0
	if c.run(time.Second, nil); c.transfers > 20 {
		t.Errorf("%d transfers came in its first second", c.transfers)
	}
	want := c.shards[0].Pooled
	c.run(time.Minute, func() {
		if c.shards[0].Pooled != want {
			t.Fatal("a shard's sorting was replaced")
		}
	})
	c.shards[5] = alike.Shard{}
	c.run(tick, nil)
	c.wantAll(t)
}

// One shard is of a release that offers nothing, and another's link is too slow.
func TestThePoolGoesOnWithoutShardsThatSendNothing(t *testing.T) {
	c := newCluster(4)
	c.own[0], c.lost = nil, func(shard int) bool { return shard == 1 }
	c.run(10*time.Minute, nil)
	if want := merge(c.own[2:]...).ID(); c.shards[2].Pooled.ID() != want || c.shards[0].Pooled != nil || c.transfers > 24 {
		t.Errorf("after %d transfers the shards have %v", c.transfers, c.shards)
	}
	c.lost = nil
	c.run(11*time.Minute, nil)
	if want := merge(c.own[1:]...).ID(); c.shards[1].Pooled.ID() != want {
		t.Error("a shard whose link has mended stays left out")
	}
}

func TestASortingCrossesTheWire(t *testing.T) {
	sent, got := merge(view(1, 5, func(int) bool { return true }, 0)), alike.Answer{}
	data, err := codec.Marshal(alike.Answer{Pooled: sent})
	if err == nil {
		err = codec.Unmarshal(data, &got)
	}
	if err != nil || got.Pooled.ID() != sent.ID() || merge(got.Pooled).ID() != merge(sent).ID() {
		t.Errorf("%v came as %v: %v", sent, got.Pooled, err)
	}
}

// BenchmarkPoolAt160Shards merges sortings of 250,000 destinations. The pool does one step between two decisions.
func BenchmarkPoolAt160Shards(b *testing.B) {
	var own []*alike.Sorting
	for n := range 160 {
		own = append(own, view(n, 25_000, func(o int) bool { return (n+o)%4 > 0 }, 0.01))
	}
	steps := 0
	for b.Loop() {
		for m := alike.Merge(own); m.Step(64_000) == nil; {
			steps++
		}
	}
	b.ReportMetric(b.Elapsed().Seconds()*1000/float64(steps), "ms/step")
	b.ReportMetric(float64(steps)/float64(b.N), "steps")
}

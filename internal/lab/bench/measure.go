package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/lab/promise"
	"changewatch.dev/changewatch/internal/lab/stage"
)

const (
	canaryEvery   = 200 * time.Millisecond
	canaryTimeout = 2 * time.Second
	// Beyond fewShards, only the parts that run a shard's first canariesEach vantage points read it.
	// If all did, 40 parts would double the reads of a billion paths.
	fewShards, canariesEach = 16, 4
)

// latencies is safe for concurrent use.
type latencies struct {
	mu  sync.Mutex
	all []time.Duration
	// told is how many of all lately has been through.
	told int
}

func (l *latencies) add(d time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.all = append(l.all, d)
}

// quantile returns the given one in units, or nil if nothing was measured.
func (l *latencies) quantile(q float64, unit time.Duration) *float64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.all) == 0 {
		return nil
	}
	return in(quantile(l.all, q), unit)
}

// lately returns the 99th percentile of what was added since the last call.
func (l *latencies) lately() time.Duration {
	l.mu.Lock()
	recent := slices.Clone(l.all[l.told:])
	l.told = len(l.all)
	l.mu.Unlock()
	if len(recent) == 0 {
		return 0
	}
	return quantile(recent, 0.99).Round(100 * time.Microsecond)
}

// quantile sorts some, which must not be empty.
func quantile(some []time.Duration, q float64) time.Duration {
	slices.Sort(some)
	return some[min(len(some)-1, int(q*float64(len(some))))]
}

// in converts d to units, with three decimals.
func in(d, unit time.Duration) *float64 { return new(float64(d/(unit/1000)) / 1000) }

// pulse holds the moments at which something was seen to work. It is safe for concurrent use.
type pulse struct {
	mu    sync.Mutex
	beats []promise.Wall
}

func (p *pulse) beat(at promise.Wall) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.beats = append(p.beats, at)
}

// gaps returns the stretches of a span that lie between beats.
func (p *pulse) gaps(within promise.Span) (gaps []promise.Span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	slices.Sort(p.beats)
	last := within.From
	for _, b := range p.beats {
		if b > last && b < within.To {
			gaps, last = append(gaps, promise.Span{From: last, To: b}), b
		}
	}
	return append(gaps, promise.Span{From: last, To: within.To})
}

// canaries read one path of each shard all the time, to see when no server answers for it.
type canaries struct {
	shards map[int]*pulse
	paths  map[int]path
}

func newCanaries(s *stage.Stage) *canaries {
	c := &canaries{shards: map[int]*pulse{}, paths: map[int]path{}}
	few := len(slices.Compact(slices.Sorted(slices.Values(s.ShardOf)))) <= fewShards
	for vp, shard := range s.ShardOf {
		if few || s.PlaceInShard[vp] < canariesEach {
			c.shards[shard], c.paths[shard] = &pulse{}, path{vp: vp}
		}
	}
	return c
}

func (c *canaries) run(ctx context.Context, r *readers) {
	var running sync.WaitGroup
	defer running.Wait()
	for turn := 0; stage.Sleep(ctx, canaryEvery); turn++ {
		for shard, p := range c.paths {
			running.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, canaryTimeout)
				defer cancel()
				if answered(r.route(ctx, r.clients[turn%len(r.clients)], p)) {
					c.shards[shard].beat(now())
				}
			})
		}
	}
}

// outages returns the longest time that some shard went unanswered, and when the last real outage ended.
func (c *canaries) outages(within promise.Span) (longest time.Duration, ended promise.Wall) {
	for _, p := range c.shards {
		for _, gap := range p.gaps(within) {
			length := gap.To.Sub(gap.From)
			if longest = max(longest, length); length > time.Second {
				ended = max(ended, gap.To)
			}
		}
	}
	return longest, ended
}

// Package eval runs a scenario in one process and in virtual time.
//
// The shards, the catalog, the leaders with their planners, the probers and the code that answers queries are the
// product's own. Only what lies between them is replaced: each step, the probers send and call, then the shards
// commit and answer, then the catalog hears from the shards. Within a phase nothing is shared, so the scores do
// not depend on the number of cores.
package eval

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/score"
	"changewatch.dev/changewatch/internal/lead"
	"changewatch.dev/changewatch/internal/route"
)

const (
	// step is the tick of virtual time. It is also how long a prober waits for its leader's answer,
	// and a shard for the catalog's.
	step = 50 * time.Millisecond
	// commitDelay is how far into a step a shard's entry is committed.
	commitDelay = 10 * time.Millisecond
	// progressEvery is in wall time.
	progressEvery = 5 * time.Second
)

// zero is the cluster time at which a scenario's clock starts.
var zero = route.TimeOf(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))

// Config says how to run a scenario.
type Config struct {
	Strategy string
	// Without names the planner's ideas to switch off.
	Without []string
	Shards  int
	// HopCap is zero for the default.
	HopCap int
	// Purposes keeps count of what probes were for, which Run.Notes shows.
	Purposes bool
	// Progress gets a line every few seconds.
	Progress io.Writer
}

// Run is a run of a scenario. Once it has ended, its Scorer can still ask the product.
type Run struct {
	Result *score.Result
	Scorer *score.Scorer

	cfg     Config
	net     *network.Network
	wire    *network.Wire
	cluster *cluster
	vps     []*vantagePoint
	// now is on the scenario's clock.
	now time.Duration
}

// Play runs a network's scenario to its end, and scores it.
func Play(ctx context.Context, net *network.Network, cfg Config) (*Run, error) {
	began := time.Now()
	r := &Run{cfg: cfg, net: net, wire: net.NewWire(), now: -net.Scenario.Start.Warmup}
	if err := r.load(); err != nil {
		return nil, err
	}
	loaded := time.Since(began)
	fmt.Fprintf(cfg.Progress, "loaded in %.1f s\n", loaded.Seconds())

	clock := func() time.Duration { return r.now }
	r.Scorer = score.New(score.Config{Strategy: cfg.Strategy, Start: zero, Clock: clock}, net, score.Over(r.cluster.api(r.clusterTime), net))
	if err := r.play(ctx); err != nil {
		return nil, err
	}
	var err error
	if r.Result, err = r.Scorer.Finish(ctx, r.wire.Log()); err != nil {
		return nil, err
	}
	r.Result.Load, r.Result.Wall, r.Result.ShardLoadRatio = loaded.Seconds(), time.Since(began).Seconds(), r.cluster.loadRatio()
	return r, nil
}

func (r *Run) clusterTime() route.Time { return zero.Add(r.now) }

// moment returns both of a process's clocks, a little after now.
func (r *Run) moment(after time.Duration) lead.Now {
	return lead.Now{Time: zero.Add(r.now + after), Mono: r.now + after + r.net.Scenario.Start.Warmup}
}

func (r *Run) play(ctx context.Context) error {
	began, from, end := time.Now(), r.now, r.net.Scenario.Duration
	report := func() {
		fmt.Fprintf(r.cfg.Progress, "%.0f of %.0f s, at %.1f times real time\n", r.now.Seconds(), end.Seconds(), (r.now-from).Seconds()/time.Since(began).Seconds())
	}
	reported, polled := began, r.now
	for {
		if r.now-polled >= score.PollEvery || r.now >= end {
			if err := r.Scorer.Poll(ctx); err != nil {
				return err
			}
			polled = r.now
		}
		if r.now >= end {
			break
		}
		if err := r.step(); err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if time.Since(reported) >= progressEvery {
			reported = time.Now()
			report()
		}
	}
	report()
	cores.Each(len(r.vps), func(vp int) { r.wire.Receive(vp) }) // logs the last step's probes
	return nil
}

func (r *Run) step() error {
	cores.Each(len(r.vps), func(vp int) { r.vps[vp].step(r) })
	members := r.cluster.members
	err := cores.Try(1+len(members), func(i int) error {
		if i == 0 {
			r.wire.Settle()
			return nil
		}
		return members[i-1].step(r.cluster.catalog, r.moment(0), r.moment(commitDelay))
	})
	r.cluster.stepCatalog(r.moment(2 * commitDelay).Time)
	r.now += step
	return err
}

// loadRatio returns the busiest shard's work over the mean.
func (c *cluster) loadRatio() float64 {
	var work []float64
	total := 0.0
	for _, m := range c.members {
		work = append(work, float64(m.leader.Planner().Work()))
		total += work[len(work)-1]
	}
	return slices.Max(work) * float64(len(work)) / max(total, 1)
}

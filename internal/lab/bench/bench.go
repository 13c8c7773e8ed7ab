// Package bench runs a scenario on a real cluster, with its faults and its readers, and scores it.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/promise"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/score"
	"changewatch.dev/changewatch/internal/lab/sim"
	"changewatch.dev/changewatch/internal/lab/stage"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/ledger"
)

const (
	// settle is how long after the last fault the ledger must be in order.
	settle = time.Minute
	// maxOvertime bounds the wait for a cluster whose faults come from outside to have been left alone that long.
	maxOvertime = 10 * time.Minute
	pollTimeout = 5 * time.Second
	reportEvery = 10 * time.Second
)

// run is one run of a scenario.
type run struct {
	*stage.Stage
	record   *record
	readers  *readers
	canaries *canaries
	faults   *faultLog
	scorer   *score.Scorer
}

// Run runs the scenario of cfg, and saves what out asks for. An error means that there are no scores.
func Run(ctx context.Context, cfg stage.Config, out score.Output) (*score.Result, error) {
	began, r := time.Now(), &run{}
	cfg.Audit = func(vp int, log io.Reader) { r.record.audit(vp, log) }
	var err error
	if r.Stage, err = stage.Open(ctx, cfg); err != nil {
		return nil, err
	}
	defer r.Close()
	r.record = newRecord(r.Net)
	result, err := r.perform(ctx)
	if err == nil {
		// Only the explanation names those paths, and a run on a real cluster cannot be replayed.
		out.Explain = out.Explain || slices.ContainsFunc(result.Wrongs(), func(w score.Wrongs) bool { return w.Count > 0 })
		err = out.Save(ctx, r.scorer, cfg.Progress, nil)
	}
	if err != nil {
		return nil, errors.Join(r.Err(), err)
	}
	result.Load, result.Wall = *in(r.Load, time.Second), *in(time.Since(began), time.Second)
	return result, nil
}

func (r *run) perform(ctx context.Context) (*score.Result, error) {
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	before := r.Usage()
	span, err := r.play(ctx)
	if err != nil {
		return nil, err
	}
	machines := r.machines(span, before)
	simulated, err := r.Simulator().Status(ctx)
	if err != nil {
		return nil, fmt.Errorf("asking the simulator how it did: %w", err)
	}

	r.Sayf("checking the events")
	status, err := r.AwaitReady(ctx)
	if err = errors.Join(err, r.record.close()); err != nil {
		return nil, err
	}
	log, err := r.Simulator().Log(ctx)
	if err != nil {
		return nil, fmt.Errorf("fetching the network's log: %w", err)
	}
	result, err := r.scorer.Finish(ctx, log)
	if err != nil {
		return nil, err
	}
	r.Sayf("checking the record of results and reads")
	if simulated.Dropped > 0 {
		// An order whose last probe is missing from the log would seem to be dated too late. It is then judged by its acknowledgement.
		log = &network.Log{Tracks: make([]network.Track, len(log.Tracks))}
	}
	verdict, err := r.record.judge(ctx, r.Stage, log)
	if err != nil {
		return nil, err
	}
	imported, lost, err := r.CheckBulk(ctx)
	if err != nil {
		return nil, fmt.Errorf("checking the bulk import: %w", err)
	}
	if verdict.Lost.Count += lost; lost > 0 {
		verdict.Lost.Examples = append(verdict.Lost.Examples, fmt.Sprintf("%d of the bulk import's %d acknowledged paths are missing", lost, imported))
	}
	result.Machines, result.ShardLoadRatio = machines, loadRatio(status.Shards)
	if len(r.Others)+len(r.Copies()) > 0 {
		dropCompleteness(result)
	}
	r.conclude(result, verdict, simulated)
	return result, nil
}

// prepare starts the probers and the clock, and makes ready all that watches the run.
func (r *run) prepare(ctx context.Context) error {
	if skipped := len(r.Net.Scenario.Faults) - len(r.Faults()); skipped > 0 {
		r.Sayf("warning: the servers are not ours, so the scenario's %d faults on servers are left to you", skipped)
	}
	r.Net.Revisions() // too slow to be left until the clock runs
	var err error
	if r.readers, err = newReaders(r.Stage, r.record); err != nil {
		return err
	}
	unscored := r.Copies()
	maps.Copy(unscored, r.Others)
	followed, err := score.Following(ctx, view{r.Client, unscored, r.readers.clients}, r.Net)
	if err != nil {
		r.Sayf("warning: events will be followed from part of the way through their numberings: %v", err)
	}
	if err := r.Start(ctx); err != nil {
		return err
	}
	status, err := r.AwaitReady(ctx)
	if err != nil {
		return err
	}
	start := route.TimeOf(r.Zero)
	if len(r.ServerProcesses) == 0 {
		start = wire.Time(status.AsOf).Add(-r.Clock()) // their clocks are not ours
	}
	product := auditor{followed, len(r.Net.VPs) + len(r.Others)}
	r.canaries, r.faults = newCanaries(r.Stage), &faultLog{stage: r.Stage}
	r.scorer = score.New(score.Config{Strategy: status.Strategy, Start: start, Clock: r.Clock, Deaf: r.faults.deaf}, r.Net, product)
	return nil
}

// play runs the faults and the readers, and polls for the scorer, until the run is over.
func (r *run) play(ctx context.Context) (promise.Span, error) {
	playing, stop := context.WithCancelCause(ctx)
	span := promise.Span{From: now()}
	var running sync.WaitGroup
	running.Go(func() { r.readers.run(playing) })
	running.Go(func() { r.canaries.run(playing, r.readers) })
	running.Go(func() { r.report(playing) })
	running.Go(func() {
		if err := r.Play(playing, func(b stage.Blow) { r.faults.note(playing, &running, b) }); err != nil {
			stop(err)
		}
	})
	for tick := time.Tick(score.PollEvery); playing.Err() == nil && !r.over(span.From); <-tick {
		ctx, cancel := context.WithTimeout(playing, pollTimeout)
		_ = r.scorer.Poll(ctx) // a cluster that does not answer loses time, which the scores show
		cancel()
	}
	span.To = now()
	err := context.Cause(playing)
	stop(nil)
	running.Wait()
	r.faults.testify(r.record.witnesses, now())
	return span, err
}

// over reports whether the scenario has ended, and the cluster has had time to settle after the last fault.
func (r *run) over(from promise.Wall) bool {
	end := r.Net.Scenario.Duration
	for _, f := range r.Faults() {
		if f.For == scenario.Never {
			f.For = 0
		}
		end = max(end, f.At+f.For+settle)
	}
	// No zone can be audited before its paths may be pending no longer.
	if first := r.readers.firstEvent.Load(); first != nil {
		end = max(end, *first+ledger.Deadline+time.Second)
	}
	if r.Clock() < end || len(r.ServerProcesses) > 0 {
		return r.Clock() >= end
	}
	// Faults from outside show only by their effects.
	_, ended := r.canaries.outages(promise.Span{From: from, To: now()})
	return now().Sub(ended) >= settle || r.Clock() >= end+maxOvertime
}

// report shows progress.
func (r *run) report(ctx context.Context) {
	for stage.Sleep(ctx, reportEvery) {
		var largest uint32
		for _, e := range *r.readers.events.Load() {
			if e.Status == api.EventStatus_EVENT_STATUS_OPEN {
				largest = max(largest, e.Tally.GetReported())
			}
		}
		r.Sayf("the largest open event has %d paths; %d reads, %d refused; p99 lately: reads %v, acks %v",
			largest, r.readers.asked.Load(), r.readers.refused.Load(), r.readers.latency.lately(), r.record.ackLatency.lately())
	}
}

// conclude adds the verdict on the promises, and the reasons for which a run proves nothing.
func (r *run) conclude(result *score.Result, v promise.Verdict, simulated sim.Status) {
	result.LostObservations, result.OrderViolations, result.StaleAnswers = &v.Lost.Count, &v.Disordered.Count, &v.Stale.Count
	result.ReissuedProbes, result.Checked.Acks, result.Checked.Reads = &v.Reissued.Count, v.Acks, v.Reads
	for _, breaches := range []promise.Breaches{v.Lost, v.Disordered, v.Stale, v.Reissued} {
		for _, example := range breaches.Examples {
			r.Sayf("breach: %s", example)
		}
	}
	if v.Excused > 0 {
		r.Sayf("%d traces were of a path that an earlier leader had traced on request, and rightly: it was undone in between", v.Excused)
	}
	problem := func(is bool, text string) {
		if is {
			result.Problems = append(result.Problems, text)
		}
	}
	problem(simulated.FellBehind, fmt.Sprintf("the simulator fell behind: it lost %d packets, and a reply left %v late",
		simulated.Dropped, simulated.Lateness.Round(time.Millisecond)))
	problem(v.Acks == 0, "no acknowledgement was checked")
	problem(v.Reads == 0, "no read was checked")
	problem(result.ReportedEvents > 0 && result.Checked.ZonePaths == 0, "an event was reported, but no zone path was checked")
	problem(len(r.faults.unrecovered) > 0, "never caught up after a restart: "+strings.Join(r.faults.unrecovered, ", "))
	if err := r.Err(); err != nil {
		problem(true, err.Error())
	}
}

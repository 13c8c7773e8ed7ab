package bench

import (
	"math"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/lab/promise"
	"changewatch.dev/changewatch/internal/lab/rig"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/score"
)

// machines works out how the cluster bore the run. before is the servers' usage at its start.
func (r *run) machines(span promise.Span, before []rig.Usage) score.Machines {
	unavailable, _ := r.canaries.outages(span)
	m := score.Machines{
		QueryP50:           r.readers.latency.quantile(0.5, time.Millisecond),
		AckP50:             r.record.ackLatency.quantile(0.5, time.Millisecond),
		QueryP99:           r.readers.latency.quantile(0.99, time.Millisecond),
		AckP99:             r.record.ackLatency.quantile(0.99, time.Millisecond),
		LongestUnavailable: in(unavailable, time.Second),
		LongestPause:       in(r.longestGap("pause", r.record.acks, span), time.Second),
		LongestUnplanned:   in(r.longestGap("wait for orders", r.record.orders, span), time.Second),
		Recovery:           r.faults.recovery.quantile(1, time.Second),
	}
	if asked := r.readers.asked.Load(); asked > 0 {
		m.RefusedShare = new(float64(r.readers.refused.Load()) / float64(asked))
	}
	var most rig.Usage
	for i, u := range r.Usage() {
		most = rig.Usage{CPU: max(most.CPU, u.CPU-before[i].CPU), PeakRSS: max(most.PeakRSS, u.PeakRSS), Disk: max(most.Disk, u.Disk)}
		m.DiskBytes, m.ServerRSSBytes, m.ServerCPUCores = &most.Disk, &most.PeakRSS, in(most.CPU, span.To.Sub(span.From))
	}
	return m
}

// longestGap leaves out the gaps that a fault on the vantage point itself had a part in.
func (r *run) longestGap(name string, pulses []pulse, span promise.Span) (longest time.Duration) {
	var at int
	var from promise.Wall
	for vp := range pulses {
		ill := append(r.faults.spans(vp, span.To, silencing...), r.faults.spans(vp, span.To, scenario.FullDisk)...)
		for _, gap := range pulses[vp].gaps(span) {
			if length := gap.To.Sub(gap.From); length > longest && !overlaps(gap, ill) {
				longest, at, from = length, vp, gap.From
			}
		}
	}
	r.Sayf("the longest %s was %.1f s, at %s from %.1fs", name, longest.Seconds(), r.Net.VPs[at].Name, from.Sub(promise.WallOf(r.Zero)).Seconds())
	return longest
}

// loadRatio is the busiest shard's work over the mean.
func loadRatio(shards []*api.Shard) float64 {
	var most, total uint64
	for _, s := range shards {
		most, total = max(most, s.Work), total+s.Work
	}
	return math.Round(100*float64(most)*float64(len(shards))/float64(max(total, 1))) / 100
}

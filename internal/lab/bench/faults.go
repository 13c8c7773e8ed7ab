package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/lab/promise"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/stage"
)

// faultLog records what was done to the machines, and how long servers took to come back.
type faultLog struct {
	stage    *stage.Stage
	recovery latencies

	mu          sync.Mutex
	blows       []stage.Blow
	unrecovered []string
}

// note records the beginning or end of a fault. It times restarted servers in goroutines of running.
func (l *faultLog) note(ctx context.Context, running *sync.WaitGroup, b stage.Blow) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.blows = slices.DeleteFunc(l.blows, func(o stage.Blow) bool { return o.Fault == b.Fault && o.Began.Equal(b.Began) })
	l.blows = append(l.blows, b)
	if b.Restarts() && !b.Ended.IsZero() {
		for _, server := range b.Servers {
			running.Go(func() { l.timeRecovery(ctx, server, b.Ended) })
		}
	}
}

func (l *faultLog) timeRecovery(ctx context.Context, server int, restarted time.Time) {
	name := l.stage.ServerProcesses[server].Name
	for stage.Sleep(ctx, 100*time.Millisecond) {
		if status, _ := l.stage.Status(ctx, l.stage.Servers[server]); status.GetReady() {
			took := time.Since(restarted)
			l.recovery.add(took)
			l.stage.Sayf("%s has caught up after %.1f s", name, took.Seconds())
			return
		}
	}
	// Safety may rightly keep it waiting for a server that is gone for good.
	lasting := func(f scenario.Fault) bool { return f.For == scenario.Never && !f.Target.HitsProbers() }
	if !slices.ContainsFunc(l.stage.Faults(), lasting) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.unrecovered = append(l.unrecovered, name)
	}
}

// spans returns when a vantage point suffered faults of the given kinds. One that never ended lasts until end.
func (l *faultLog) spans(vp int, end promise.Wall, kinds ...scenario.FaultKind) (spans []promise.Span) {
	for _, b := range l.blows {
		if slices.Contains(b.VPs, vp) && slices.Contains(kinds, b.Kind) {
			s := promise.Span{From: promise.WallOf(b.Began), To: end}
			if !b.Ended.IsZero() {
				s.To = promise.WallOf(b.Ended)
			}
			spans = append(spans, s)
		}
	}
	return spans
}

// silencing lists the faults under which a prober cannot be heard.
var silencing = []scenario.FaultKind{
	scenario.Kill, scenario.Wipe, scenario.Rollback, scenario.Pause, scenario.Partition, scenario.OneWay,
}

// unsaved is how long before a fault a prober may have heard a reply that it had not yet got acknowledged.
const unsaved = 3 * time.Second

// deaf reports whether a fault on a vantage point's prober may have cost it the reply to a probe sent at a time.
func (l *faultLog) deaf(vp int, at time.Duration) bool {
	sent := l.stage.Zero.Add(at)
	probe := promise.Span{From: promise.WallOf(sent), To: promise.WallOf(sent.Add(unsaved))}
	return overlaps(probe, l.spans(vp, now(), scenario.Kill, scenario.Wipe, scenario.Rollback, scenario.Pause, scenario.FullDisk, scenario.Duplicate))
}

// testify tells the witnesses when their vantage points were surely silent. A twin may have spoken for one.
func (l *faultLog) testify(witnesses []*promise.Witness, end promise.Wall) {
	for vp, w := range witnesses {
		for _, s := range l.spans(vp, end, silencing...) {
			if !overlaps(s, l.spans(vp, end, scenario.Duplicate)) {
				w.Silent(s)
			}
		}
	}
}

func overlaps(s promise.Span, others []promise.Span) bool {
	return slices.ContainsFunc(others, func(o promise.Span) bool { return o.From <= s.To && s.From <= o.To })
}

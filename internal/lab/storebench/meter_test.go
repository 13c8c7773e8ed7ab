package storebench

import (
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/quality/meter"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// BenchmarkMeter adds up minutes of delay and loss at ten vantage points of the full size. It gives the best minute's times for one probe.
func BenchmarkMeter(b *testing.B) {
	const vps, perMinute, perBatch = 10, 18_000, 45
	f := newFleet(b, vps)
	f.load(f.pack())
	var state quality.State
	first, cat, best := quality.MinuteOf(route.TimeOf(time.Now()))+1, catalog.New(), map[string]float64{}
	meters := map[*member]*meter.Meter{}
	for minute := first; minute < first+8; minute++ {
		var reports []*quality.Report
		cost := map[string]float64{}
		timed := func(name string, do func()) {
			began := time.Now()
			do()
			cost[name] += float64(time.Since(began))
		}
		for i, m := range f.shards {
			if meters[m] == nil {
				meters[m] = meter.New(first.Start())
			}
			for batch := range len(m.VPs()) * perMinute / perBatch {
				saves := m.timedChecks(m.VPs()[batch%len(m.VPs())], perBatch, minute.Start())
				timed("hear-ns", func() { meters[m].Hear(saves) })
			}
			timed("report-ns", func() {
				reports = append(reports, meters[m].Report(state.Ask(i, minute), func(read func(*shard.State)) { read(m.State) }, func(read func(*catalog.State)) { read(cat) }))
			})
			cost["sent-B"] += float64(len(must(codec.Marshal(reports[i]))))
		}
		timed("judge-ns", func() { state.Advance(minute, reports) })
		for name, n := range cost {
			if minute == first+1 || n < best[name] {
				best[name] = n
			}
		}
	}
	for name, n := range best {
		b.ReportMetric(n/vps/perMinute, name+"/probe")
	}
}

// timedChecks are aimed at the far halves of routes, as most of the watch's are.
func (m *member) timedChecks(vp *shard.VantagePoint, n int, at route.Time) shard.Saves {
	m.seq++
	save := shard.Save{VP: vp.Name, Batch: probe.Batch{Epoch: 1, Seq: m.seq}}
	for len(save.Batch.Results) < n {
		d := routeset.Dest(m.random.IntN(m.Table().Dests()))
		r, _ := vp.Routes.Route(d, nil)
		if ttl := len(r.Hops) - m.random.IntN(len(r.Hops)/2+1); r.At(ttl).Answers() {
			timing := probe.NewTiming(time.Duration(3e6*(float64(ttl)+m.random.ExpFloat64())), uint8(ttl), false)
			save.Batch.Results = append(save.Batch.Results, probe.Result{Dest: m.Table().Addr(d), At: at, TTL: uint8(ttl), Hop: r.At(ttl), Timing: timing})
		}
	}
	return shard.Saves{save}
}

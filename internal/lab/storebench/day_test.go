package storebench

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	eventsPerDay = 300
	// changesPerEvent is each vantage point's background changes from one event to the next: 20 million a day at 400.
	changesPerEvent = 167
	// refreezeShare is the part of its routes that a vantage point's overlay may grow to.
	refreezeShare = 32
)

// BenchmarkDay runs a day of 20 million background changes and 300 events over 100 million paths.
func BenchmarkDay(b *testing.B) { measureDay(b, 400, 2) }

// BenchmarkFullTraces runs that day at 32 vantage points, with an RTT for every hop of every change.
func BenchmarkFullTraces(b *testing.B) { measureDay(b, 32, route.MaxHops) }

func measureDay(b *testing.B, vps, remapped int) {
	f := newFleet(b, vps)
	f.remapped = remapped
	empty := heap()
	f.load(f.pack())
	f.checkpoint()
	f.report("heap-before-MiB", heap()-empty, 1<<20)
	before := f.tableBytes()
	changes, took := f.sum(func(m *member) int { return m.runDay() })
	b.ReportMetric(float64(changes), "changes")
	f.reportTime("day-s", took)
	f.report("disk-B/change", f.tableBytes()-before, changes)
	f.report("raw-B/change", f.rowBytes('d'), changes)
	f.report("heap-after-MiB", heap()-empty, 1<<20)
	f.checkAll(start.Add(day))
	f.checkpoint()
	f.report("checkpoint-B/path", f.rowBytes('c'), f.paths())
	f.reportTime("restart-s", f.restart())
}

func (m *member) runDay() (changes int) {
	for i := 0; i < eventsPerDay && len(m.vps) > 0; i++ {
		now := start.Add(time.Duration(i) * (day / eventsPerDay))
		d := shard.Decisions{Events: []shard.EventUpdate{m.openEvent(event.ID(i + 1)), {ID: event.ID(i), Round: 1, Close: event.Undone}}}
		for _, vp := range m.vps {
			changes += m.churn(vp, now)
			if drifted(m.vp(vp).Routes) {
				d.Refreeze = append(d.Refreeze, m.vp(vp).Name)
			}
		}
		m.apply(shard.Entry{Decisions: &d})
	}
	return changes
}

func drifted(routes *routeset.Set) bool {
	return int(routes.Overlay().GetCardinality()) > routes.Tree().Paths()/refreezeShare
}

// openEvent reports the paths through a hop of some path. They are not traced: the core link measures that.
func (m *member) openEvent(id event.ID) shard.EventUpdate {
	u, net := shard.EventUpdate{ID: id, Round: 1}, m.fleet.net
	r, _ := net.Import(int(id)%len(net.VPs), int(id)*7919%len(net.Dests), nil)
	hop := r.At(len(r.Hops)/2 + int(id)%4)
	for _, vp := range m.VPs() {
		u.Moves = append(u.Moves, shard.Move{VP: vp.Name, To: ledger.InferredChanged, Paths: vp.Routes.Through(hop)})
	}
	return u
}

// churn remaps random paths, each with one hop near its far end replaced.
func (m *member) churn(vp int, now route.Time) int {
	var results []probe.Result
	for len(results) < changesPerEvent {
		i := m.random.IntN(len(m.fleet.net.Dests))
		r, at, ok := m.rerouted(vp, i)
		if !ok {
			continue
		}
		when := now.Add(time.Duration(len(results)) * time.Second).Add(time.Duration(m.random.IntN(1000)) * time.Millisecond)
		results = append(results, probe.Result{Dest: m.fleet.net.Dests[i], At: when, Trace: m.measured(r, when, at-m.fleet.remapped, at+m.fleet.remapped)})
	}
	return m.settle(m.save(vp, now, results), shard.NotSpreading, 0)
}

// rerouted returns a path's route with the hop at an index replaced, unless the one that it picked is silent.
func (m *member) rerouted(vp, dest int) (r route.Route, at int, ok bool) {
	r, _ = m.fleet.net.Import(vp, dest, nil)
	if at = len(r.Hops) - 2 - m.random.IntN(3); at < 0 || !r.Hops[at].Answers() {
		return r, at, false
	}
	// A hop has two stand-ins, so the routes do not drift ever further from a real network's.
	d, _ := m.Table().DestOf(m.fleet.net.Dests[dest])
	r.Hops = slices.Clone(r.Hops)
	if r.Hops[at][12] = 1; m.crosses(vp, d, r.Hops[at]) {
		r.Hops[at][12] = 2
	}
	return r, at, true
}

func (m *member) crosses(vp int, d routeset.Dest, hop route.Addr) bool {
	r, _ := m.vp(vp).Routes.Route(d, nil)
	return r.Crosses(hop)
}

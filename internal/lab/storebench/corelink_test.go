package storebench

import (
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const resultsPerBatch = 45

// BenchmarkCoreLink loads 100 million routes, moves 3 million of them, and asks about those.
func BenchmarkCoreLink(b *testing.B) {
	f := newFleet(b, 400)
	empty, paths := heap(), f.paths()
	f.measureLoad()
	f.report("heap-B/path", heap()-empty, paths)
	f.checkAll(start.Add(time.Hour))
	pause, written := f.checkpoint()
	f.report("checkpoint-B/path", written, paths)
	f.reportTime("checkpoint-pause-s", pause)
	f.reportTime("restart-s", f.restart())
	checks, took := f.sum((*member).watch)
	f.report("core-ns/check", int(took)*cores, checks)

	e := &event.Event{ID: 1, Round: 1, FirstSeen: start.Add(2 * time.Hour), Began: start.Add(2 * time.Hour)}
	hop, crossing := f.busiestCause()
	b.ReportMetric(float64(crossing), "paths-through-hop")
	f.measureCount("count-s", hop)
	f.reportLongest("load-entry-s")
	f.each(func(m *member) { m.infer(e) })
	f.reportLongest("infer-entry-s")
	f.measureStream("predicted", e)

	quiet := heap()
	changes, took := f.sum(func(m *member) int { return m.traceAffected(e) })
	b.ReportMetric(float64(changes), "changes")
	f.report("core-ns/change", int(took)*cores, changes)
	f.report("heap-B/change", heap()-quiet, changes)
	f.measureCount("count-moved-s", hop)
	f.measureStream("measured", e)
	then, took := f.sum(func(m *member) (n int) {
		for _, vp := range m.VPs() {
			n += int(must(m.ThroughAt(vp, e.Began-1, hop)).GetCardinality())
		}
		return n
	})
	if f.reportTime("through-then-s", took); then != crossing {
		b.Errorf("%d paths crossed the hop before the event, but the history has %d", crossing, then)
	}
	pause, _ = f.checkpoint()
	f.reportTime("checkpoint-moved-pause-s", pause)
	f.reportLongest("trace-entry-s")
	f.reportTime("freeze-s", f.each(func(m *member) { m.undo(e) }))
	f.reportLongest("freeze-entry-s")
	f.measureStream("frozen", e)
	vps, took := f.sum(func(m *member) int {
		for _, vp := range m.VPs() {
			vp.Routes.Refreeze()
		}
		return len(slices.DeleteFunc(slices.Clone(m.vps), func(vp int) bool { return f.net.Occurrences[0].Affected[vp].IsEmpty() }))
	})
	f.reportTime("core-s/refreeze", took*cores/time.Duration(vps))
	f.each(func(m *member) {
		for m.apply(shard.Entry{Tracking: &shard.Tracking{Remove: f.net.Dests[:1]}}).Unfinished {
		}
	})
	f.reportLongest("remove-entry-s")
}

// undo closes an event, and applies entries until it has left memory.
func (m *member) undo(e *event.Event) {
	closed := e.Began.Add(time.Minute)
	m.apply(shard.Entry{Now: closed, Decisions: &shard.Decisions{Events: []shard.EventUpdate{{ID: e.ID, Round: e.Round, Close: event.Undone}}}})
	for m.Event(e.ID) != nil {
		m.apply(shard.Entry{Now: closed.Add(15 * time.Minute)})
	}
}

func (f *fleet) measureLoad() {
	began := time.Now()
	packs := f.pack()
	f.reportTime("pack-s", time.Since(began))
	size, largest := 0, 0
	for _, pack := range slices.Concat(packs...) {
		size, largest = size+len(pack), max(largest, len(pack))
	}
	f.report("pack-B/path", size, f.paths())
	f.report("largest-pack-MiB", largest, 1<<20)
	f.reportTime("load-s", f.load(packs))
	nodes, _ := f.sum(func(m *member) (n int) {
		for _, vp := range m.VPs() {
			n += vp.Routes.Tree().Nodes()
		}
		return n
	})
	f.report("nodes/path", nodes, f.paths())
}

// watch stores half a minute of confirming probes.
func (m *member) watch() (checks int) {
	now := start.Add(time.Hour)
	for range 200 {
		for _, vp := range m.vps {
			results := make([]probe.Result, resultsPerBatch)
			for i := range results {
				d := routeset.Dest(m.random.IntN(m.Table().Dests()))
				r, _ := m.vp(vp).Routes.Route(d, nil)
				results[i] = probe.Result{Order: probe.OrderID(i), Dest: m.Table().Addr(d), At: now, TTL: 5, Hop: r.At(5)}
			}
			checks += len(m.save(vp, now, results))
		}
		now = now.Add(probe.SyncEvery)
	}
	return checks
}

func (f *fleet) count(hop route.Addr) (int, time.Duration) {
	return f.sum(func(m *member) (n int) {
		for _, vp := range m.VPs() {
			n += vp.Routes.Count(hop)
		}
		return n
	})
}

func (f *fleet) busiestCause() (hop route.Addr, crossing int) {
	for _, cause := range f.net.Occurrences[0].Cause {
		if n, _ := f.count(cause); n > crossing {
			hop, crossing = cause, n
		}
	}
	return hop, crossing
}

func (f *fleet) measureCount(name string, hop route.Addr) {
	_, took := f.count(hop)
	f.reportTime(name, took)
}

// affected returns a vantage point's affected paths, in the network's numbers and in the shard's.
func (m *member) affected(vp int) (indexes []uint32, dests []routeset.Dest) {
	indexes = m.fleet.net.Occurrences[0].Affected[vp].ToArray()
	for _, i := range indexes {
		d, _ := m.Table().DestOf(m.fleet.net.Dests[i])
		dests = append(dests, d)
	}
	return indexes, dests
}

// infer reports every affected path, with the detours of one in a hundred.
func (m *member) infer(e *event.Event) {
	net, u := m.fleet.net, shard.EventUpdate{ID: e.ID, Round: e.Round, Began: e.Began}
	for _, vp := range m.vps {
		indexes, dests := m.affected(vp)
		u.Moves = append(u.Moves, shard.Move{VP: net.VPs[vp].Name, To: ledger.InferredChanged, Paths: routeset.Bitmap(dests)})
		for i := 0; i < len(dests); i += 100 {
			old, _ := m.vp(vp).Routes.Route(dests[i], nil)
			if d, ok := detour.Traced(net.VPs[vp].Name, old, net.After(net.Occurrences[0], vp, int(indexes[i])).Route, nil); ok {
				u.Detours = append(u.Detours, d)
			}
		}
	}
	m.apply(shard.Entry{Now: e.Began, Decisions: &shard.Decisions{Events: []shard.EventUpdate{u}}})
}

func (m *member) traceAffected(e *event.Event) (changes int) {
	net, at := m.fleet.net, e.Began.Add(time.Second)
	for _, vp := range m.vps {
		indexes, _ := m.affected(vp)
		m.random.Shuffle(len(indexes), func(i, j int) { indexes[i], indexes[j] = indexes[j], indexes[i] })
		for batch := range slices.Chunk(indexes, resultsPerBatch) {
			var results []probe.Result
			for _, i := range batch {
				trace := m.measured(net.After(net.Occurrences[0], vp, int(i)).Route, at, 0, route.MaxHops)
				results = append(results, probe.Result{Dest: net.Dests[i], At: at, Trace: trace})
			}
			changes += m.settle(m.save(vp, at, results), shard.InEvent, e.ID)
		}
	}
	return changes
}

// settle gives every change that was found at one vantage point a fate, attaches those of an event, and counts them.
func (m *member) settle(findings []shard.Finding, kind shard.FateKind, id event.ID) int {
	var d shard.Decisions
	var moved []routeset.Dest
	for _, found := range findings {
		if found.Change != nil {
			d.Fates = append(d.Fates, shard.Fate{Change: found.Change.Key, Kind: kind, Event: id})
			moved = append(moved, found.Dest)
		}
	}
	if kind == shard.InEvent && len(moved) > 0 {
		move := shard.Move{VP: findings[0].VP.Name, To: ledger.Changed, Paths: routeset.Bitmap(moved)}
		d.Events = []shard.EventUpdate{{ID: id, Round: 1, Moves: []shard.Move{move}}}
	}
	m.apply(shard.Entry{Decisions: &d})
	return len(d.Fates)
}

// measureStream reads all of an event's paths with old and new routes, a page at a time.
func (f *fleet) measureStream(name string, e *event.Event) {
	n, took := f.sum(func(m *member) (withRoutes int) {
		view := shard.EventView{Ledger: must(m.Ledger(e.ID, e.Round))}
		for vp, acc := range view.Ledger.Accounts() {
			for page := range slices.Chunk(slices.Collect(routeset.Dests(acc.In())), 10_000) {
				check(m.EventPaths(view, vp, page, func(p shard.EventPath) {
					if p.New.Evidence != shard.NotKnown {
						withRoutes++
					}
				}))
			}
		}
		return withRoutes
	})
	f.b.ReportMetric(float64(n), name+"-paths")
	f.reportTime("stream-"+name+"-s", took)
}

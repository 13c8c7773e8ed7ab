package storebench

import (
	"flag"
	"fmt"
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

const (
	// eventEvery gives the 40 background events a minute of the full size. Each moves one path of every vantage point.
	eventEvery = 1500 * time.Millisecond
	// Some are undone after undoneAfter, and the others settle. One in incidentEvery is large, and no background event.
	undoneOneIn, undoneAfter = 5, 3 * time.Minute
	incidentEvery            = 2400 * undoneOneIn
	checkpointEvery          = 10 * time.Minute
)

var days = flag.Int("days", 36, "how long BenchmarkShardMonth runs")

// BenchmarkShardMonth prints what a shard of three vantage points costs as it ages past the 30 days for which history is kept.
func BenchmarkShardMonth(b *testing.B) {
	f := newFleet(b, 0)
	m := f.shards[0]
	f.shards, m.vps = f.shards[:1], []int{0, 1, 2}
	empty := heap()
	f.load(f.pack())
	m.longest = 0
	var captured time.Duration
	for id, n := event.ID(1), 1; n <= *days; id++ {
		age := time.Duration(id) * eventEvery
		if m.live(id, start.Add(age)); age%checkpointEvery == 0 {
			pause, _ := f.checkpoint()
			captured = max(captured, pause)
		}
		if age%day != 0 {
			continue
		}
		if n < 3 || n%6 == 0 {
			memory := float64(heap()-empty) / (1 << 20)
			fmt.Printf("day %2d: %d events, %d in memory; %.1f MiB, %d hops; longest entry %v, checkpoint's hold %v; %d MiB of rows; start-up %v\n",
				n, id, len(m.Events()), memory, m.Table().Hops(), m.longest.Round(time.Millisecond), captured.Round(time.Millisecond),
				(f.rowBytes('c')+f.rowBytes('d'))>>20, m.timeLoad().Round(time.Millisecond))
			m.longest, captured = 0, 0
		}
		n++
	}
}

// timeLoad loads a copy, since a restart would hide whatever the shard has failed to free.
func (m *member) timeLoad() time.Duration {
	began := time.Now()
	check(shard.New().Load(m.rows.Reader(m.fleet)))
	return time.Since(began)
}

// live opens one event, and closes those whose time has come.
func (m *member) live(id event.ID, now route.Time) {
	u := shard.EventUpdate{ID: id, Round: 1}
	if id%incidentEvery == 0 {
		u = m.openEvent(id)
	}
	u.Began = now
	var d shard.Decisions
	for _, found := range m.reroute(m.random.IntN(len(m.fleet.net.Dests)), now) {
		if c := found.Change; c != nil {
			way, _ := detour.Traced(c.Key.VP, c.Old, c.New, nil)
			d.Fates = append(d.Fates, shard.Fate{Change: c.Key, Kind: shard.InEvent, Event: id})
			u.Moves = append(u.Moves, shard.Move{VP: c.Key.VP, To: ledger.Changed, Paths: routeset.Bitmap([]routeset.Dest{found.Dest})})
			u.Detours, u.Left = append(u.Detours, way), append(u.Left, c.Zones[0].Left()...)
		}
	}
	d.Events = append(d.Events, u)
	if old := id - event.ID(undoneAfter/eventEvery); old < id && old%undoneOneIn == 0 {
		d.Events = append(d.Events, shard.EventUpdate{ID: old, Round: 1, Close: event.Undone, Background: old%incidentEvery != 0})
	}
	if old := id - event.ID(event.SettleAfter/eventEvery); old < id {
		d.Events = append(d.Events, shard.EventUpdate{ID: old, Round: 1, Close: event.Settled})
	}
	if i := slices.IndexFunc(m.VPs(), func(vp *shard.VantagePoint) bool { return drifted(vp.Routes) }); i >= 0 {
		d.Refreeze = []route.VP{m.VPs()[i].Name}
	}
	m.apply(shard.Entry{Now: now, Decisions: &d})
	m.retrace(now.Add(time.Second))
}

// reroute has each vantage point find another route to one destination.
func (m *member) reroute(dest int, now route.Time) []shard.Finding {
	e := shard.Entry{Now: now}
	for _, vp := range m.vps {
		if r, _, ok := m.rerouted(vp, dest); ok {
			e.Saves = append(e.Saves, m.batch(vp, []probe.Result{m.traced(m.fleet.net.Dests[dest], r, now)}))
		}
	}
	return m.apply(e).Findings
}

// retrace finds some of the paths in doubt as they are stored, as the planner's second looks would.
func (m *member) retrace(now route.Time) {
	const atOnce = 30
	e := shard.Entry{Now: now}
	for _, vp := range m.vps {
		var results []probe.Result
		for rest := m.vp(vp).Doubted().Iterator(); rest.HasNext() && len(results) < atOnce; {
			d := routeset.Dest(rest.Next())
			r, _ := m.vp(vp).Routes.Route(d, nil)
			results = append(results, m.traced(m.Table().Addr(d), r, now))
		}
		e.Saves = append(e.Saves, m.batch(vp, results))
	}
	m.apply(e)
}

func (m *member) traced(dest route.Addr, r route.Route, at route.Time) probe.Result {
	return probe.Result{Dest: dest, At: at, Trace: m.measured(r, at, 0, route.MaxHops)}
}

package shard

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

var drawDest = rapid.SampledFrom(routetest.Dests[3:])

func pick(t *rapid.T, n int, label string) int { return rapid.IntRange(0, n-1).Draw(t, label) }

func later(t *rapid.T, now route.Time) route.Time {
	return now.Add(rapid.SampledFrom([]time.Duration{time.Second, 4 * time.Second, 11 * time.Minute, 13 * time.Hour}).Draw(t, "pause"))
}

func drawResult(t *rapid.T, at route.Time) probe.Result {
	r := probe.Result{Dest: drawDest.Draw(t, "dest"), At: at}
	if pick(t, 3, "kind") == 2 {
		r.TTL, r.Hop = uint8(1+pick(t, 4, "ttl")), rapid.SampledFrom(routetest.Hops).Draw(t, "hop")
		return r
	}
	r.Trace = &route.Trace{Route: routetest.Draw(t, r.Dest), At: at, Mixed: pick(t, 8, "mixed") == 7}
	if rapid.Bool().Draw(t, "usual route") {
		r.Trace.Route = route.Route{Hops: []route.Addr{addr("A"), r.Dest}, Stop: route.Reached}
	}
	return r
}

func asState(n int) ledger.State { return ledger.State(n) }

func drawDecisions(t *rapid.T, f *fixture, vp route.VP) *Decisions {
	d := &Decisions{}
	id := event.ID(1 + pick(t, 3, "event"))
	for _, c := range f.Undecided() {
		d.Fates = append(d.Fates, Fate{c.Key, FateKind(pick(t, int(fateKinds), "fate")), id})
	}
	u := EventUpdate{ID: id, Round: 1 + pick(t, 2, "round"), Leads: pick(t, 3, "leads"), Detours: detourOf("A B x", "A C x")}
	u.Background = rapid.Bool().Draw(t, "background")
	u.Left = rapid.SliceOfN(rapid.SampledFrom(routetest.Hops), 0, 2).Draw(t, "left")
	for range pick(t, 3, "moves") {
		paths := roaring.BitmapOf(rapid.SliceOf(rapid.Uint32Range(0, 3)).Draw(t, "paths")...)
		to := rapid.OneOf(rapid.Just(ledger.Changed), rapid.Just(ledger.InferredChanged), rapid.Map(rapid.IntRange(0, int(ledger.States)-1), asState))
		u.Moves = append(u.Moves, Move{VP: vp, To: to.Draw(t, "to"), Paths: paths, From: event.ID(max(pick(t, 10, "from")-6, 0))})
	}
	if pick(t, 3, "close") == 2 {
		u.Close = event.Status(pick(t, 5, "status"))
		u.Into, u.IntoRound = event.ID(pick(t, 4, "into")), pick(t, 3, "its round")
	}
	if d.Events = []EventUpdate{u}; pick(t, 4, "more") == 3 {
		d.Varying, d.Refreeze = []route.Addr{rapid.SampledFrom(routetest.Hops).Draw(t, "varying")}, []route.VP{vp}
	}
	return d
}

func drawEntry(t *rapid.T, f *fixture) Entry {
	e := Entry{Now: later(t, f.now)}
	vp, at := rapid.SampledFrom([]route.VP{"vp", "other"}).Draw(t, "vp"), e.Now-route.Time(pick(t, 3, "delay")*900)
	switch pick(t, 12, "entry") {
	default:
		f.seq++
		e.Saves, e.Heard = []Save{{vp, probe.Batch{Epoch: 1, Seq: f.seq, Results: []probe.Result{drawResult(t, at)}}}}, []Heard{{VP: vp, At: e.Now}}
	case 3, 4, 5:
		e.Decisions = drawDecisions(t, f, vp)
	case 7, 8:
		dest := drawDest.Draw(t, "dest")
		e.Records = []route.Record{{VP: vp, Dest: dest, Trace: route.Trace{Route: routetest.Draw(t, dest), At: at}}}
		if rapid.Bool().Draw(t, "packed") {
			e.Pack, e.Records = packOf(e.Records...), nil
		}
	case 9:
		e.Tracking = &Tracking{Add: []route.Addr{drawDest.Draw(t, "add")}, Remove: []route.Addr{drawDest.Draw(t, "remove")}}
	case 10:
		e.Grants, e.RetainDays = []lease.Grant{{VP: vp, Epoch: probe.Epoch(f.version)}}, pick(t, 3, "days")
	case 11:
		e.RemoveVPs = []route.VP{"other"}
	}
	return e
}

var trackAll = Entry{Now: start, Tracking: &Tracking{VPs: []route.VP{"vp", "other"}, Add: routetest.Dests[3:]}}

// A replica that checkpoints while entries go on, crashes, and applies entries again over rows that
// already show them, ends the same as one that never stopped.
func TestReplayAfterACheckpointEqualsAContinuousRun(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		steady, crashing := newFixture(t), newFixture(t)
		steady.frozenAtOnce = pick(t, 3, "frozen at once")
		steady.smallTree = pick(t, 3, "small tree")
		crashing.frozenAtOnce, crashing.smallTree = steady.frozenAtOnce, steady.smallTree
		var log []Entry
		var writing func(kv.Writer) error
		add := func(e Entry) {
			log = append(log, e)
			steady.apply(e)
			crashing.apply(e)
		}
		add(trackAll)
		t.Repeat(map[string]func(*rapid.T){
			"entries": func(t *rapid.T) {
				for range 1 + pick(t, 4, "entries") {
					add(drawEntry(t, steady))
				}
			},
			"checkpoint": func(*rapid.T) {
				if writing != nil {
					crashing.ok(writing(crashing.rows))
				}
				writing = crashing.Checkpoint()
			},
			"crash": func(*rapid.T) {
				writing = nil
				crashing.ok(crashing.Load(crashing.rows))
				for _, e := range log[crashing.Version():] {
					crashing.apply(e)
				}
				crashing.want(crashing.dump(), steady.dump())
			},
		})
	})
}

func TestBatchSizeChangesNoAnswer(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		var results []probe.Result
		for range 1 + pick(t, 30, "results") {
			results = append(results, drawResult(t, second(pick(t, 40, "at"))))
		}
		run := func(size int) string {
			f := newFixture(t)
			f.apply(trackAll)
			var verdicts []Verdict
			for batch := range slices.Chunk(results, size) {
				f.seq++
				for _, found := range f.apply(Entry{Saves: []Save{{"vp", probe.Batch{Epoch: 1, Seq: f.seq, Results: batch}}}}).Findings {
					verdicts = append(verdicts, found.Verdict)
				}
			}
			return fmt.Sprintf("%v\n%s", verdicts, f.answers())
		}
		newFixture(t).want(run(1+pick(t, 30, "size")), run(1))
	})
}

// Whatever was current at a time is what the rows say of that time, for as long as they are retained.
func TestThePastIsWhatWasOnceCurrent(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		f.apply(trackAll)
		f.apply(Entry{RetainDays: 2})
		past := map[route.Time][4]*sample{}
		var times []route.Time
		for range 1 + pick(t, 40, "results") {
			f.result(drawResult(t, later(t, f.now)))
			if pick(t, 20, "restart") == 19 {
				f.restart()
			}
			vp := f.VP("vp")
			times, past[f.now] = append(times, f.now), [4]*sample{currentOf(vp, 0), currentOf(vp, 1), currentOf(vp, 2), currentOf(vp, 3)}
		}
		for _, at := range times {
			if len(f.days) > 0 && dayOf(at) >= f.days[0] {
				f.checkPast(f.VP("vp"), at, past[at])
			}
		}
	})
}

func (f *fixture) checkPast(vp *VantagePoint, at route.Time, then [4]*sample) {
	for d, want := range then {
		got, ok, err := f.RouteAt(vp, routeset.Dest(d), at)
		if f.ok(err); ok != (want != nil) || ok && !got.Route.Equal(want.Route) {
			f.t.Fatalf("path %d at %d: %v, want %v", d, at, got, want)
		}
	}
	for _, hop := range routetest.Hops[1:] {
		want := roaring.New()
		for d, s := range then {
			if s != nil && s.Route.Crosses(hop) {
				want.Add(uint32(d))
			}
		}
		got, err := f.ThroughAt(vp, at, hop)
		f.ok(err)
		f.want(got, want.String())
	}
}

// A trace that contradicts the route is in the history at its own time, whatever became of it.
func TestNoDifferingTraceIsLost(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		f := newFixture(t)
		f.apply(trackAll)
		f.decide(Decisions{Varying: reached("A B").Hops})
		vp := f.VP("vp")
		var differing []Finding
		for _, at := range rapid.SliceOfDistinct(rapid.IntRange(1, 60), rapid.ID).Draw(t, "times") {
			r := drawResult(t, second(at))
			d, _ := f.table.DestOf(r.Dest)
			before, routed, err := f.RouteAt(vp, d, r.At)
			f.ok(err)
			found := f.result(r)
			if r.Trace != nil && heardAnything(*r.Trace) && (!routed || len(route.Diff(before.Route, r.Trace.Route)) > 0) {
				differing = append(differing, found)
			}
			for _, found := range differing {
				f.checkKept(found)
			}
		}
	})
}

// checkKept accepts a trace whose step gave way to an earlier sighting of the same route, which came later.
func (f *fixture) checkKept(found Finding) {
	steps, err := f.History(found.VP, found.Dest)
	f.ok(err)
	for _, s := range slices.Backward(steps) {
		if s.Trace.At > found.Result.At || s.Aside && s.Trace.At < found.Result.At {
			continue
		}
		if len(route.Diff(s.Trace.Route, found.Result.Trace.Route)) == 0 {
			return
		} else if s.Trace.At < found.Result.At {
			break
		}
	}
	f.t.Fatalf("%v is not in %v", *found.Result.Trace, steps)
}

func TestRetentionLevelsOffAndKeepsTheCurrentRoute(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A x", "A y")
	f.trace("B y", 1)
	const secondsPerDay = msPerDay / 1000
	for d := 1; d <= 100; d++ {
		f.trace([]string{"A x", "B x"}[d%2], d*secondsPerDay)
	}
	f.want([]any{f.historyRows(), f.history("y")}, "[31 1: B y (0)]")
	f.trace("C x", 5000*secondsPerDay)
	f.want(f.historyRows(), "31")
}

func TestAnotherFormatIsRefused(t *testing.T) {
	f := newFixture(t)
	value, err := codec.Marshal(head{Format: formatVersion + 1})
	f.ok(err)
	f.rows.Set([]byte(headKey), value)
	if err := f.Load(f.rows); err == nil || !strings.Contains(err.Error(), fmt.Sprint("format version ", formatVersion+1)) {
		t.Errorf("got %v", err)
	}
}

// Run with -race: readers share a shard with each other, and a checkpoint is written while entries go on.
func TestReadersAndCheckpointsRunBesideEachOther(t *testing.T) {
	f, e := failB(t)
	f.update(EventUpdate{ID: 2, Round: 1, Moves: []Move{{VP: "vp", To: ledger.Unchanged, Paths: roaring.Flip(roaring.New(), 0, 5000)}}})
	var group sync.WaitGroup
	var dumps [2]string
	for i := range dumps {
		group.Go(func() {
			dumps[i] = f.dump() + f.served(e, &event.Event{ID: 2}) + fmt.Sprint(f.zoneAccount("vp", "x", 10))
		})
	}
	group.Wait()
	f.want(dumps[0], dumps[1])

	restarted, write, want := newFixture(t), f.Checkpoint(), f.VP("vp").Routes.Count(addr("B"))
	group.Go(func() { restarted.ok(write(restarted.rows)) })
	f.trace("A G y", 20)
	f.check("z", 2, "G", 21)
	f.decide(Decisions{Refreeze: []route.VP{"vp"}, Events: []EventUpdate{{ID: 1, Round: 1, Close: event.Undone}}})
	group.Wait()
	restarted.ok(restarted.Load(restarted.rows))
	f.want([]any{restarted.VP("vp").Routes.Count(addr("B")) == want, restarted.VP("vp").Contradicted().GetCardinality(), restarted.Event(1).Closed}, "[true 1 false]")
}

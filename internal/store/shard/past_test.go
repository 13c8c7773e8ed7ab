package shard

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/routeset"
)

func (f *fixture) untrackAt(at route.Time, dests string) {
	f.apply(Entry{Now: at, Tracking: &Tracking{Remove: reached(dests).Hops}})
}

func (f *fixture) track(dests string) { f.apply(Entry{Tracking: &Tracking{Add: reached(dests).Hops}}) }

func timed(r route.Record, rtt time.Duration) route.Record {
	r.Trace.Details = slices.Repeat([]route.Detail{{RTT: rtt}}, len(r.Trace.Route.Hops))
	return r
}

// pastAnswers prints what each way of asking says of x and y at some times, in terms that do not depend on numbering.
func (f *fixture) pastAnswers(times ...route.Time) string {
	var b strings.Builder
	vp := f.VP("vp")
	for _, name := range []string{"x", "y"} {
		d := f.dest(name)
		steps, err := f.History(vp, d)
		f.ok(err)
		for _, s := range steps {
			fmt.Fprintln(&b, name, s.Trace, s.Source, s.Zones, s.Fate, s.Aside)
			f.want(f.TracedSince(vp, s.Trace.At).Contains(uint32(d)), "true")
		}
		for _, at := range times {
			then, had, err := f.RouteAt(vp, d, at)
			f.ok(err)
			fmt.Fprintln(&b, name, at, then)
			var listed route.Route
			f.ok(f.RoutesAt(vp, []routeset.Dest{d}, at, func(_ routeset.Dest, t route.Trace) { listed = t.Route }))
			f.want(listed, then.Route.String())
			now, unsure := f.Routed(vp, at)
			f.want(unsure.Contains(uint32(d)) || now.Contains(uint32(d)) == had, "true")
			for _, hop := range reached("A B C D").Hops {
				now, unsure := f.Crossing(vp, at, hop)
				f.want(unsure.Contains(uint32(d)) || now.Contains(uint32(d)) == then.Route.Crosses(hop), "true")
			}
		}
	}
	return b.String()
}

// drawTiedRecords draws from few times, a day apart, so that many records share one.
func drawTiedRecords(t *rapid.T) (records []route.Record, times []route.Time) {
	for range 1 + pick(t, 12, "records") {
		r := record("vp", rapid.SampledFrom([]string{"A B x", "A * x", "A C x", "D x", "A B y", "D y"}).Draw(t, "route"), 86400*pick(t, 4, "day"))
		if rtt := pick(t, 3, "rtt"); rtt > 0 {
			r = timed(r, time.Duration(rtt)*time.Millisecond)
		}
		r.Trace.Mixed, r.OwnFlow = pick(t, 8, "mixed") == 7, pick(t, 4, "flow") > 0
		records, times = append(records, r), append(times, r.Trace.At-1, r.Trace.At)
	}
	return records, append(times, second(86400*100))
}

// importScattered imports each record at least once, in any order, and calls between before each.
func (f *fixture) importScattered(t *rapid.T, records []route.Record, between func()) {
	again := slices.Concat(records, rapid.SliceOfN(rapid.SampledFrom(records), 0, 8).Draw(t, "again"))
	for _, r := range rapid.Permutation(again).Draw(t, "order") {
		between()
		e := Entry{Now: max(f.now+route.Time(pick(t, 2, "days"))*msPerDay/2, r.Trace.At), Records: []route.Record{r}}
		if r.Trace.Details == nil && !r.Trace.Mixed && r.OwnFlow && rapid.Bool().Draw(t, "packed") {
			e.Pack, e.Records = packOf(r), nil
		}
		f.want(f.apply(e).Stored, "1")
	}
}

func trackingXY(t failer) *fixture {
	f := newFixture(t)
	f.apply(Entry{Now: start, AddVPs: []route.VP{"vp"}})
	f.track("x y")
	return f
}

func TestNoRemovalChangesAnAnswerAboutThePast(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		records, times := drawTiedRecords(t)
		kept, f := trackingXY(t), trackingXY(t)
		kept.apply(Entry{Now: second(86400 * 4), Records: records})
		meddle := func() {
			before := f.pastAnswers(times...)
			switch pick(t, 7, "meddling") {
			case 0, 1:
				f.untrackAt(f.now+1, rapid.SampledFrom([]string{"x", "y", "x y"}).Draw(t, "removed"))
			case 2:
				f.apply(Entry{RemoveVPs: []route.VP{"vp"}})
			case 3:
				f.track("x y")
			case 4:
				f.restart()
			}
			f.want(f.pastAnswers(times...), before)
			for _, d := range []routeset.Dest{f.dest("x"), f.dest("y")} {
				current, routed, err := f.Current(f.VP("vp"), d)
				f.ok(err)
				if last, _, err := f.RouteAt(f.VP("vp"), d, routeset.MaxTime); routed && err == nil {
					f.want(current, fmt.Sprint(last))
				}
			}
		}
		f.importScattered(t, records, meddle)
		meddle()
		f.want(f.pastAnswers(times...), kept.pastAnswers(times...))

		f.apply(Entry{Records: records})
		f.track("x y")
		f.want(f.answers(), kept.answers())
	})
}

func TestTracesThatShareATimeGiveOneHistory(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		records, _ := drawTiedRecords(t)
		once, scattered, copied := trackingXY(t), trackingXY(t), trackingXY(t)
		once.apply(Entry{Now: second(86400 * 4), Records: records})
		scattered.importScattered(t, records, func() {})
		scattered.want(scattered.answers(), once.answers())

		for _, name := range []string{"x", "y"} {
			steps, err := once.History(once.VP("vp"), once.dest(name))
			once.ok(err)
			for _, s := range steps {
				r := route.Record{VP: "vp", Dest: addr(name), Trace: s.Trace, OwnFlow: s.Source == routeset.ImportedOwnFlow}
				copied.apply(Entry{Now: once.now, Records: []route.Record{r}})
			}
			copied.want([]string{copied.history(name), copied.current(name)}, fmt.Sprint([]string{once.history(name), once.current(name)}))
		}
	})
}

func TestABareCopyHidesNoRoundTripTimes(t *testing.T) {
	old, later := record("vp", "A B x", 1), record("vp", "A C x", 2)
	bare := []Entry{{Pack: packOf(old)}, {Pack: packOf(later)}}
	full := []Entry{{Records: []route.Record{timed(later, time.Millisecond)}}, {Records: []route.Record{timed(old, time.Millisecond)}}}
	for _, entries := range [][]Entry{slices.Concat(bare, full), slices.Concat(full, bare)} {
		f := newFixture(t)
		for _, e := range entries {
			e.Now = second(9)
			f.apply(e)
		}
		steps, err := f.History(f.VP("vp"), f.dest("x"))
		f.ok(err)
		f.want([]int{len(steps), len(steps[0].Trace.Details), len(steps[1].Trace.Details)}, "[2 3 3]")
	}
}

func TestARemovalKeepsARouteThatWasOnlyInMemory(t *testing.T) {
	f := newFixture(t)
	f.apply(Entry{Now: second(9), RetainDays: 1, Pack: packOf(record("vp", "A B x", 1)), Tracking: &Tracking{VPs: []route.VP{"vp"}, Add: reached("y z").Hops}})
	f.trace("A B y", 10)
	f.trace("A B z", 86400)
	f.trace("A C z", 2*86400) // and the row of y ages out
	f.apply(Entry{RemoveVPs: []route.VP{"vp"}})
	f.restart()
	f.want([]string{f.history("x"), f.history("y")}, "[1: A B x (0) 10: A B y (0)]")

	f.apply(Entry{Now: second(3 * 86400), Records: []route.Record{timed(record("other", "A x", 1), 1)}})
	f.apply(Entry{Now: second(4 * 86400), Records: []route.Record{timed(record("other", "A y", 1), 1)}})
	f.restart()
	past := &f.VP("vp").past
	f.want([]any{f.history("x"), len(past.dropped.of), len(past.turns), past.removed.IsEmpty()}, "[ 0 0 true]")
}

func TestASpooledTraceFromBeforeARemovalIsHistoryOnly(t *testing.T) {
	f := trackingXY(t)
	f.trace("A C x", 20)
	f.untrackAt(second(30), "x")
	f.track("x")
	f.restart()
	f.want([]any{f.trace("A B x", 10).Verdict, f.current("x"), f.history("x")}, "[late  10: A B x (0); 20: A C x (1)]")
	f.trace("A D x", 40)
	f.want(f.current("x"), "A D x")
}

func TestAZonesAccountHasThePathsThatWereTrackedThen(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x", "A B y", "A B z")
	f.untrackAt(second(10), "y")
	f.untrackAt(second(20), "z")
	f.apply(Entry{Now: second(30), Pack: packOf(record("vp", "A B y", 0))})
	f.untrackAt(second(40), "x y")
	f.restart()
	for at, want := range map[int]string{5: "x y z", 15: "x z", 25: "x", 35: "x y", 45: ""} {
		got, err := f.ThroughAt(f.VP("vp"), second(at), addr("B"))
		f.ok(err)
		f.want(got, f.paths(want).String())
	}
}

func TestWhatFormat1RemovedIsFoundInThePast(t *testing.T) {
	f := newFixture(t)
	f.format1 = true
	mixed := record("vp", "A C z", 5)
	mixed.Trace.Mixed = true
	for _, e := range []*Entry{
		{Now: second(9), Records: []route.Record{timed(record("vp", "A B x", 1), 1), timed(record("vp", "A B y", 1), 1), record("vp", "A z", 1), mixed}},
		{Now: second(3 * 86400), Tracking: &Tracking{Remove: reached("x y").Hops}},
		{Records: []route.Record{timed(record("vp", "A C y", 3*86400), 1)}},
	} {
		f.do(e, f.rows)
	}
	for range 2 {
		got, err := f.ThroughAt(f.VP("vp"), second(2*86400), addr("B"))
		f.ok(err)
		f.want([]any{got, f.TracedSince(f.VP("vp"), second(4)).Contains(uint32(f.dest("z")))}, "[{0,1} true]")
		f.apply(Entry{})
		f.restart()
	}
}

// An entry that is not told the last route takes this older one. The past must still be told by the history.
func TestAnOlderImportAfterARemovalOfFormat1HidesNoLaterRoute(t *testing.T) {
	f := newFixture(t)
	f.format1 = true
	f.do(&Entry{Now: second(9), Records: []route.Record{timed(record("vp", "A B x", 5), 1)}}, f.rows)
	f.do(&Entry{Tracking: &Tracking{Remove: reached("x").Hops}}, f.rows)
	f.apply(Entry{Pack: packOf(record("vp", "A C x", 1))})
	got, err := f.ThroughAt(f.VP("vp"), second(6), addr("B"))
	f.ok(err)
	f.want([]any{got, f.history("x")}, "[{0} 1: A C x (0); 5: A B x (1)]")
}

func TestRemovingVantagePointsWritesOnlySoMuchInOneEntry(t *testing.T) {
	f, names := newFixture(t), []route.VP{"vp", "other"}
	for _, vp := range names {
		e := routepack.NewEncoder(vp, true)
		for i := range rebuiltAtOnce/2 + 1 {
			dest := route.AddrOf(netip.AddrFrom4([4]byte{11, byte(i >> 16), byte(i >> 8), byte(i)}))
			e.Add(dest, route.Route{Hops: []route.Addr{dest}, Stop: route.Reached}, start)
		}
		f.apply(Entry{Now: start, Pack: e.Packs()[0]})
	}
	remove := Entry{Edits: []*edit.Edit{{Number: 1, RemoveVPs: names}}}
	f.want([]any{f.apply(remove).Unfinished, f.Edited(), f.historyRows()}, fmt.Sprint([]any{true, 0, rebuiltAtOnce/2 + 1}))
	f.want([]any{f.apply(remove).Unfinished, f.Edited(), f.VP("other").Removed, f.VP("other").Routes.Tracked()}, "[false 1 true {}]")
}

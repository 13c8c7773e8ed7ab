package shard

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func packOf(records ...route.Record) []byte {
	e := routepack.NewEncoder("vp", true)
	for _, r := range records {
		e.Add(r.Dest, r.Trace.Route, r.Trace.At)
	}
	return e.Packs()[0]
}

func TestImportIsTheSameInAnyOrderAndAnyNumberOfTimes(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		var records []route.Record
		for at := range rapid.IntRange(1, 12).Draw(t, "records") {
			r := record("vp", rapid.SampledFrom([]string{"A B x", "A * x", "A C x", "A B y", "D y"}).Draw(t, "route"), -at)
			if r.Trace.Mixed = rapid.IntRange(0, 9).Draw(t, "mixed") == 9; rapid.Bool().Draw(t, "timed") {
				r.Trace.Details = slices.Repeat([]route.Detail{{RTT: time.Millisecond}}, len(r.Trace.Route.Hops))
			}
			records = append(records, r)
		}
		once, shuffled := newFixture(t), newFixture(t)
		once.apply(Entry{Now: start, Records: records})
		again := slices.Concat(records, rapid.SliceOf(rapid.SampledFrom(records)).Draw(t, "again"))
		now := start
		for _, r := range rapid.Permutation(again).Draw(t, "order") {
			now += route.Time(rapid.IntRange(0, 1).Draw(t, "days")) * msPerDay / 4
			if r.Trace.Details == nil && !r.Trace.Mixed && rapid.Bool().Draw(t, "packed") {
				shuffled.apply(Entry{Now: now, Pack: packOf(r)})
			} else {
				shuffled.apply(Entry{Now: now, Records: []route.Record{r}})
			}
		}
		shuffled.want(shuffled.answers(), once.answers())
	})
}

func TestTwoRoutesWithOneTimeAreBothKeptOnce(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.apply(Entry{Now: second(9), Records: []route.Record{record("vp", "A x", 1), record("vp", "B x", 1), record("vp", "C x", 2)}})
		f.want(f.history("x"), "1: A x (0); 1: B x (1); 2: C x (1)")
	}
}

func TestChangeAcrossASilentTraceIsSeen(t *testing.T) {
	f := newFixture(t)
	f.apply(Entry{Now: second(9), Records: []route.Record{record("vp", "A B x", 1), record("vp", "A * x", 2), record("vp", "A C x", 3)}})
	f.want(f.history("x"), "1: A B x (0); 2: A * x (0); 3: A C x (1)")
}

func TestImportSkipsWhatItMustAndStoresTheRest(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A x")
	empty, undated, open := record("vp", "x", 1), record("vp", "B x", 1), record("vp", "B x", 1)
	empty.Trace.Route, undated.Trace.At, open.Trace.Route = route.Route{}, 0, routetest.Ending("B *", route.Gap)
	out := f.apply(Entry{Now: second(5), Records: []route.Record{empty, undated, open, record("vp", "B x", 6), record("vp", "B y", 5)}})
	f.want([]any{out.Stored, out.Skipped}, "[1 map[future_dated:1 malformed:1 no_hop_answered:1 no_time:1]]")
	out = f.apply(Entry{Pack: packOf(record("vp", "C x", 6), record("vp", "C z", 5))})
	f.want([]any{out.Stored, out.Skipped, f.current("x"), f.current("z")}, "[1 map[future_dated:1] A x C z]")
	f.want(f.apply(Entry{Pack: []byte("A B x")}).Refused, "not a route pack")
}

func TestRemovedPathsLeaveTheIndexAndAreNotLeftPending(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A x", "A y")
	f.apply(Entry{Tracking: &Tracking{Add: reached("z").Hops}})
	vp := f.VP("vp")
	f.want([]any{vp.Staleness(f.dest("z"), start), vp.Routes.Unrouted().GetCardinality()}, "[no_route 1]")
	f.update(EventUpdate{ID: 1, Round: 1, Moves: []Move{f.moves(ledger.Pending, "x y")}})
	f.apply(Entry{Tracking: &Tracking{VPs: []route.VP{"vp"}, Remove: reached("x").Hops}})
	f.want([]any{vp.Routes.Count(addr("A")), f.Event(1).Account(vp).State(f.dest("x"))}, "[1 excluded]")
	f.apply(Entry{RemoveVPs: []route.VP{"vp"}})
	f.update(EventUpdate{ID: 1, Round: 1, Moves: []Move{f.moves(ledger.Pending, "y")}})
	f.want([]any{vp.Removed, vp.Routes.Tracked(), f.Event(1).Counts[ledger.Excluded]}, "[true {} 2]")
}

func TestRemovingADestinationRebuildsOnlySoMuchInOneEntry(t *testing.T) {
	f, pack := newFixture(t), func(vp route.VP) []byte {
		e := routepack.NewEncoder(vp, true)
		for i := range rebuiltAtOnce/2 + 1 {
			dest := route.AddrOf(netip.AddrFrom4([4]byte{11, byte(i >> 16), byte(i >> 8), byte(i)}))
			e.Add(dest, route.Route{Hops: []route.Addr{addr("A"), dest}, Stop: route.Reached}, start)
		}
		return e.Packs()[0]
	}
	f.apply(Entry{Now: start, Pack: pack("vp")})
	f.apply(Entry{Pack: pack("other")})
	remove := Entry{Tracking: &Tracking{Remove: []route.Addr{f.table.Addr(7)}}}
	f.want([]bool{f.apply(remove).Unfinished, f.apply(remove).Unfinished}, "[true false]")
	f.want([]bool{f.VP("vp").Routes.Tracked().Contains(7), f.VP("other").Routes.Tracked().Contains(7)}, "[false false]")
}

package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func removedByFormat1(t *testing.T, records ...route.Record) *fixture {
	f := newFixture(t)
	f.format1 = true
	f.do(&Entry{Now: second(9), Records: records}, f.rows)
	f.do(&Entry{Tracking: &Tracking{Remove: reached("x").Hops}}, f.rows)
	return f
}

func TestAPathThatFormat1RemovedTakesNoOlderRoute(t *testing.T) {
	last := timed(record("vp", "A B x", 5), 1)
	for name, c := range map[string]struct {
		entry Entry
		taken bool
	}{
		"an older record": {Entry{Records: []route.Record{record("vp", "A C x", 1)}}, false},
		"an older pack":   {Entry{Pack: packOf(record("vp", "A C x", 1))}, false},
		"the last again":  {Entry{Records: []route.Record{last}}, true},
		"a later record":  {Entry{Records: []route.Record{record("vp", "A C x", 6)}}, true},
	} {
		for _, upgraded := range []bool{false, true} {
			f := removedByFormat1(t, last)
			if upgraded {
				f.apply(Entry{})
				f.restart()
			}
			var err error
			c.entry.LastRoutes, err = f.LastRoutes(c.entry.Traces())
			f.ok(err)
			if f.apply(c.entry); f.VP("vp").routed().IsEmpty() == c.taken || !f.HasRows1() {
				t.Errorf("%s: the routed paths are %v", name, f.VP("vp").routed())
			}
		}
	}
}

func TestAnOlderRouteThatFormat1TookHidesNoLaterOne(t *testing.T) {
	for _, before := range [][]route.Record{
		{timed(record("vp", "A B x", 5), 1)},
		{record("vp", "A B x", 5), record("vp", "A D x", 1)}, // the last is only beside the other's row
	} {
		f := removedByFormat1(t, before...)
		f.do(&Entry{Records: []route.Record{record("vp", "A C x", 2)}}, f.rows)
		for range 2 { // before the upgrade's entry, and after
			for _, at := range []route.Time{second(6), second(20)} {
				later, errLater := f.ThroughAt(f.VP("vp"), at, addr("B"))
				older, errOlder := f.ThroughAt(f.VP("vp"), at, addr("C"))
				f.want([]any{later, older, errLater, errOlder}, "[{0} {} <nil> <nil>]")
			}
			f.apply(Entry{})
		}
	}
}

func TestAnOlderRouteThatFormat1TookHidesNoLaterOneOnceItIsReplaced(t *testing.T) {
	const twoDays = 2 * 24 * 60 * 60
	f := removedByFormat1(t, timed(record("vp", "A B x", 5), 1))
	f.do(&Entry{Records: []route.Record{record("vp", "A C x", 2)}}, f.rows)
	f.apply(Entry{})
	f.apply(Entry{Now: second(twoDays + 9), Records: []route.Record{record("vp", "A D x", twoDays+9)}})
	later, err := f.ThroughAt(f.VP("vp"), second(twoDays), addr("B"))
	f.want([]any{later, err}, "[{0} <nil>]")
}

func TestRoutesOfOneTimeAroundARemovalOfFormat1AreListedAsTheHistoryHasThem(t *testing.T) {
	for _, order := range [][2]string{{"A B x", "A C x"}, {"A C x", "A B x"}} {
		f := removedByFormat1(t, timed(record("vp", order[0], 5), 1))
		f.do(&Entry{Records: []route.Record{record("vp", order[1], 5)}}, f.rows)
		f.apply(Entry{})
		then, _, err := f.RouteAt(f.VP("vp"), 0, second(6))
		f.ok(err)
		listed, err := f.ThroughAt(f.VP("vp"), second(6), then.Route.At(2))
		f.want([]any{listed, err}, "[{0} <nil>]")
	}
}

func TestAnOlderRouteThatFormat1TookLetsInNoOtherOldOne(t *testing.T) {
	last, between := timed(record("vp", "A B x", 5), 1), record("vp", "A D x", 3)
	for _, removedAgain := range []bool{false, true} {
		for _, old := range []Entry{{Records: []route.Record{between}}, {Pack: packOf(between)}} {
			f := removedByFormat1(t, last)
			f.do(&Entry{Records: []route.Record{record("vp", "A C x", 2)}}, f.rows)
			if f.apply(Entry{}); removedAgain {
				f.apply(Entry{Tracking: &Tracking{Remove: reached("x").Hops}})
				f.restart()
			}
			for _, e := range []Entry{old, {Records: []route.Record{last}}} {
				var err error
				e.LastRoutes, err = f.LastRoutes(e.Traces())
				f.ok(err)
				f.apply(e)
				if held := currentOf(f.VP("vp"), 0); held != nil && held.Route.Crosses(addr("D")) {
					t.Errorf("removed again %v: the route is from before the last one", removedAgain)
				}
			}
			f.want(currentOf(f.VP("vp"), 0).At == second(5), "true")
		}
	}
}

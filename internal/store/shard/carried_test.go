package shard

import (
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
)

// remap saves a trace of x in which the hops marked with a quote are carried.
func (f *fixture) remap(hops string, at int) Finding {
	t := route.Trace{Route: reached(strings.ReplaceAll(hops, "'", "")), At: second(at)}
	for hop := range strings.FieldsSeq(hops) {
		t.Details = append(t.Details, route.Detail{Carried: strings.HasSuffix(hop, "'")})
	}
	return f.traceOf("x", t)
}

// during saves a trace of x that took from one second to another.
func (f *fixture) during(hops string, began, ended int) {
	f.result(probe.Result{Dest: addr("x"), At: second(ended), Began: second(began), Trace: &route.Trace{Route: reached(hops), At: second(ended)}})
}

// taken lists the routes that the history says x has had.
func (f *fixture) taken() string {
	steps, err := f.History(f.VP("vp"), f.dest("x"))
	f.ok(err)
	var routes []string
	for _, s := range steps {
		if !s.Aside {
			routes = append(routes, spell(s.Trace.Route))
		}
	}
	return strings.Join(routes, "; ")
}

func (f *fixture) staleness() Staleness { return f.VP("vp").Staleness(f.dest("x"), f.now) }

func TestCarriedHopsNeverBringAnOlderRouteBack(t *testing.T) {
	const older = "A B C D E F x"
	for name, c := range map[string]struct{ newer, remap, staleness string }{
		"before what it measured":    {"A P C D E F x", "A' B' C' D E F x'", "fresh"},
		"after what it measured":     {"A B C D E P x", "A B C D' E' F' x'", "fresh"},
		"where hops have been added": {"A B C D E F P x", "A B C D' E' F' x'", "fresh"},
		"where hops have gone":       {"A B C D F x", "A B C D' E' F' x'", "fresh"},
		"beside another change":      {"A P C D E F x", "A' B' C' D Q F x'", "doubted"},
		"at another distance":        {"A B P C D E F x", "A' B' C' D E F x'", "doubted"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.load("vp", older)
			f.twice(c.newer, 10)
			if found := f.remap(c.remap, 12); found.Change != nil {
				t.Fatalf("it made the change %+v", found.Change)
			}
			f.want(f.current("x"), c.newer)
			f.want(f.taken(), older+"; "+c.newer)
			f.want(f.staleness(), c.staleness)
		})
	}
}

func TestALateRemapsCarriedHopsAreNoReturn(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C D x")
	f.trace("A P C D x", 10)
	f.trace("A P C D x", 13)
	f.remap("A' B' C D x", 12)
	f.want(f.taken(), "A B C D x; A P C D x")
}

func TestARemapThatMeasuredItsChangeIsOne(t *testing.T) {
	for _, hops := range []string{"A' B P D E' x'", "A' B D E' x'", "A' B C P D E' x'"} {
		f := newFixture(t)
		f.load("vp", "A B C D E x")
		if f.remap(hops, 10).Change == nil {
			t.Errorf("%s made no change", hops)
		}
	}
}

func TestATraceThatOverlapsANewerOneNeverReplacesIt(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.during("A P C x", 11, 12)
	f.during("A B C x", 10, 13)
	f.want(f.taken(), "A B C x; A P C x")
	f.want(f.current("x"), "A P C x")
	f.want(f.staleness(), "doubted")
	f.during("A B C x", 14, 15)
	f.want(f.current("x"), "A B C x")
}

func TestASlowTraceLiftsNoDoubtThatAroseWhileItRan(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B C x")
	f.check("x", 2, "P", 12)
	f.during("A B C x", 10, 20)
	f.want(f.staleness(), "doubted")
	f.restart()
	f.check("x", 3, "Q", 13)
	f.want(f.question("x"), "[2 3]")
	f.during("A B C x", 21, 30)
	f.want(f.staleness(), "fresh")
}

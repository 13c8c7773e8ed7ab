package shard

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/routetest"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

const start = route.Time(20_000 * msPerDay)

var addr = routetest.Addr

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// fixture is a shard that is given its entries in encoded form, as from a log.
type fixture struct {
	*State
	t    failer
	rows *MemRows
	seq  uint64
	// rules is the cluster version of its entries, if not the latest.
	rules int
}

func newFixture(t failer) *fixture {
	s, rows := NewInMemory()
	return &fixture{State: s, t: t, rows: rows}
}

func (f *fixture) ok(err error) {
	if f.t.Helper(); err != nil {
		f.t.Fatalf("%v", err)
	}
}

// want compares printed forms.
func (f *fixture) want(got any, want string) {
	if f.t.Helper(); fmt.Sprint(got) != want {
		f.t.Fatalf("\ngot  %v\nwant %s", got, want)
	}
}

func (f *fixture) apply(e Entry) Outcome {
	e.Version = cmp.Or(e.Version, f.rules, roster.LatestVersion)
	data, err := codec.Marshal(e)
	f.ok(err)
	out, err := f.Apply(data, f.rows)
	f.ok(err)
	return out.(Outcome)
}

func (f *fixture) restart() {
	f.ok(f.Checkpoint()(f.rows))
	f.ok(f.Load(f.rows))
}

func second(n int) route.Time { return start.Add(time.Duration(n) * time.Second) }

// reached spells a route whose last hop is its destination.
func reached(hops string) route.Route { return routetest.Ending(hops, route.Reached) }

func record(vp route.VP, hops string, at int) route.Record {
	r := reached(hops)
	return route.Record{VP: vp, Dest: r.Hops[len(r.Hops)-1], Trace: route.Trace{Route: r, At: second(at)}, OwnFlow: true}
}

func (f *fixture) load(vp route.VP, routes ...string) { f.loadAt(0, vp, routes...) }

// longBefore is too early for a trace to have met an event of the first minute.
const longBefore = -60

func (f *fixture) loadAt(at int, vp route.VP, routes ...string) {
	e := Entry{Now: start}
	for _, hops := range routes {
		e.Records = append(e.Records, record(vp, hops, at))
	}
	f.apply(e)
}

func (f *fixture) dest(name string) routeset.Dest {
	d, _ := f.table.DestOf(addr(name))
	return d
}

func (f *fixture) paths(names string) *roaring.Bitmap {
	paths := roaring.New()
	for _, name := range strings.Fields(names) {
		paths.Add(uint32(f.dest(name)))
	}
	return paths
}

func (f *fixture) result(r probe.Result) Finding {
	f.seq++
	save := Save{"vp", probe.Batch{Epoch: 1, Seq: f.seq, Results: []probe.Result{r}}}
	return f.apply(Entry{Now: r.At, Heard: []Heard{{VP: "vp", At: r.At}}, Saves: []Save{save}}).Findings[0]
}

func (f *fixture) traceOf(dest string, t route.Trace) Finding {
	return f.result(probe.Result{Dest: addr(dest), At: t.At, Trace: &t})
}

func (f *fixture) trace(hops string, at int) Finding {
	return f.traceOf(hops[strings.LastIndex(hops, " ")+1:], route.Trace{Route: reached(hops), At: second(at)})
}

// twice traces a path and takes the second look at once. It returns what the first trace found.
func (f *fixture) twice(hops string, at int) Finding {
	found := f.trace(hops, at)
	f.traceOf(hops[strings.LastIndex(hops, " ")+1:], route.Trace{Route: reached(hops), At: second(at) + 1})
	return found
}

func (f *fixture) check(dest string, ttl uint8, hop string, at int) Verdict {
	return f.result(probe.Result{Dest: addr(dest), At: second(at), TTL: ttl, Hop: addr(hop)}).Verdict
}

func (f *fixture) decide(d Decisions) { f.apply(Entry{Decisions: &d}) }

func (f *fixture) update(u EventUpdate) { f.decide(Decisions{Events: []EventUpdate{u}}) }

func (f *fixture) moves(to ledger.State, names string) Move {
	return Move{VP: "vp", To: to, Paths: f.paths(names)}
}

func spell(r route.Route) string {
	var names []string
	for _, hop := range r.Hops {
		if name := string(rune(hop[15])); addr(name) == hop {
			names = append(names, name)
		} else {
			names = append(names, hop.String())
		}
	}
	return strings.Join(names, " ")
}

func (f *fixture) current(dest string) string {
	r, _ := f.VP("vp").Routes.Route(f.dest(dest), nil)
	return spell(r)
}

// history gives each step as its second, its hops and its number of zones.
func (f *fixture) history(dest string) string {
	steps, err := f.History(f.VP("vp"), f.dest(dest))
	f.ok(err)
	var parts []string
	for _, s := range steps {
		parts = append(parts, fmt.Sprintf("%d: %s (%d)", (s.Trace.At-start)/1000, spell(s.Trace.Route), len(s.Zones)))
	}
	return strings.Join(parts, "; ")
}

func (f *fixture) historyRows() (n int) {
	f.ok(f.rows.Scan([]byte("d"), []byte("e"), func(_, _ []byte) bool { n++; return true }))
	return n
}

// answers prints all that readers can learn of the paths, in terms that do not depend on numbering.
func (f *fixture) answers() string {
	var lines []string
	for _, vp := range f.VPs() {
		for d := range routeset.Dests(vp.Routes.Tracked()) {
			steps, err := f.History(vp, d)
			f.ok(err)
			current, routed, err := f.Current(vp, d)
			f.ok(err)
			measured, checked := vp.Routes.Times(d)
			doubt, _ := vp.Doubt(d)
			line := fmt.Sprintln(vp.Name, f.table.Addr(d), current, routed, measured, checked, fmt.Sprintf("{%v %v %v}", doubt.At, doubt.TTL, doubt.Hop), vp.Staleness(d, f.now), vp.Reporting(d))
			for _, s := range steps {
				line += fmt.Sprintln("   ", s.Trace, s.Source, s.Zones, s.Fate, s.Event, s.Aside)
			}
			lines = append(lines, line)
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

// dump adds to answers all else that the state holds.
func (f *fixture) dump() string {
	var b strings.Builder
	fmt.Fprintln(&b, f.answers(), f.version, f.now, f.days, f.retainDays, f.varying, fmt.Sprint(f.table.Numbered()))
	for _, vp := range f.VPs() {
		fmt.Fprintln(&b, vp.Name, vp.Heard, vp.LastResult, vp.Lease, vp.Removed, vp.Routes.Overlay(), vp.Doubted())
		for d := range routeset.Dests(vp.Routes.Tracked()) {
			doubt, _ := vp.Doubt(d)
			fmt.Fprintln(&b, vp.Question(d), vp.course(d), doubt.Manner)
		}
		for p := range routeset.Pos(vp.Routes.Tree().Paths()) {
			fmt.Fprintln(&b, vp.Routes.Tree().Dest(p), vp.Routes.Tree().Route(p, nil))
		}
	}
	for _, l := range f.Events() {
		for _, acc := range l.accounts {
			if !l.Closed {
				fmt.Fprintln(&b, acc.all(), cmp.Or(acc.claimed, roaring.New()), acc.reportedAt)
			}
		}
	}
	fmt.Fprintln(&b, f.rounds(true), f.rounds(false), f.strays, f.lastUndone)
	for _, c := range f.Undecided() {
		fmt.Fprintln(&b, *c)
	}
	for id := range event.ID(4) {
		l, err := f.Ledger(id, 0)
		if f.ok(err); l != nil {
			fmt.Fprintln(&b, l.ID, f.Event(id) != nil, l.Round, l.Leads, l.Missing, l.ClosedAs, l.ClosedAt, l.Version, l.Counts, l.Reporting, l.Detours.All())
		}
		for vp, acc := range l.Accounts() {
			fmt.Fprintln(&b, vp.Name, acc.Version, acc.PendingSince, acc.Since(0))
		}
	}
	return b.String()
}

// question lists the TTLs in question.
func (f *fixture) question(dest string) []int {
	return slices.Collect(eachTTL(f.VP("vp").Question(f.dest(dest)).TTLs))
}

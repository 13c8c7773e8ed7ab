package promise

import (
	"net/netip"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
)

func host(n byte) route.Addr { return route.AddrOf(netip.AddrFrom4([4]byte{192, 0, 2, n})) }

func via(n byte) route.Route {
	return route.Route{Hops: []route.Addr{host(1), host(n), host(9)}, Stop: route.Reached}
}

// The cluster's clock and the wall agree here, and both count in seconds.
func wall(s float64) Wall     { return Wall(s * float64(time.Second)) }
func at(s float64) route.Time { return route.Time(s * 1000) }

var dest = host(9)

// story is a faultless record: a route imported at 1, changed at 20 and confirmed at 30, with a read after each.
type story struct {
	*Witness
	final *Final
}

func newStory() story {
	s := story{NewWitness(func(route.Addr) bool { return true }), &Final{
		Checked: at(30), History: []route.Trace{{Route: via(2), At: at(1)}, {Route: via(3), At: at(20)}},
	}}
	s.read(10, 1, 1, 10)
	s.probe(1, 20, probe.Result{At: at(20), Trace: &s.final.History[1]})
	s.read(25, 20, 20, 25)
	s.probe(2, 30, probe.Result{At: at(30), TTL: 2, Hop: host(3)})
	s.read(50, 20, 30, 50)
	return s
}

func (s story) probe(id probe.OrderID, when float64, r probe.Result) {
	r.Order, r.Dest = id, dest
	s.Started(probe.Order{ID: id, Dest: dest}, wall(when))
	s.final.Probes = append(s.final.Probes, wall(when+0.01))
	s.Acked([]probe.Result{r}, wall(when+0.5))
}

func (s story) read(when, measured, checked, heard float64) {
	s.Read(dest, Read{
		Span: Span{wall(when), wall(when + 0.1)}, Measured: at(measured), Checked: at(checked),
		Current: true, AsOf: at(when), Heard: at(heard),
	})
}

func TestEachBreachIsCaughtAsItsKind(t *testing.T) {
	type counts struct{ lost, disordered, stale, reissued int }
	for name, c := range map[string]struct {
		twist func(story)
		want  counts
	}{
		"none":                  {func(story) {}, counts{}},
		"a read before the ack": {func(s story) { s.read(20.1, 1, 1, 20); s.read(20.3, 20, 20, 20) }, counts{}},
		"a lost confirmation": {func(s story) {
			s.probe(3, 60, probe.Result{At: at(60), TTL: 2, Hop: host(3)})
		}, counts{lost: 1}},
		"a lost route": {func(s story) {
			s.probe(3, 60, probe.Result{At: at(60), Trace: &route.Trace{Route: via(4)}})
			s.final.Checked = at(70)
		}, counts{lost: 1}},
		"a clock that stepped back": {func(s story) {
			s.probe(3, 60, probe.Result{At: at(15), TTL: 1, Hop: host(1)})
		}, counts{disordered: 2}},
		"a read behind an ack":    {func(s story) { s.read(21, 1, 1, 21) }, counts{disordered: 1}},
		"a read behind a read":    {func(s story) { s.read(20.1, 20, 20, 20); s.read(20.3, 1, 1, 20) }, counts{disordered: 1}},
		"a read far behind":       {func(s story) { s.read(45, 20, 20, 45) }, counts{disordered: 1, stale: 1}},
		"unheard by its own word": {func(s story) { s.read(55, 20, 30, 44) }, counts{stale: 1}},
		"unheard in truth":        {func(s story) { s.Silent(Span{wall(39), wall(60)}) }, counts{stale: 1}},
		"unheard, but not long":   {func(s story) { s.Silent(Span{wall(41), wall(60)}) }, counts{}},
		"an order done twice":     {func(s story) { s.Started(probe.Order{ID: 2, Dest: dest}, wall(40)) }, counts{reissued: 1}},
		"a row that vanished": {func(s story) {
			s.Read(dest, Read{Span: Span{wall(55), wall(56)}, Checked: at(30), History: []route.Time{at(7), at(20)}})
		}, counts{disordered: 1}},
	} {
		s := newStory()
		c.twist(s)
		v := s.Judge("vp", map[route.Addr]*Final{dest: s.final}, ClockOf([]*Witness{s.Witness}), nil)
		if got := (counts{v.Lost.Count, v.Disordered.Count, v.Stale.Count, v.Reissued.Count}); got != c.want || v.Acks < 2 || v.Reads < 3 {
			t.Errorf("%s: got %+v, want %+v", name, v, c.want)
		}
	}
}

// The register keeps only two reads of each value. That must not hide a pair that is out of order.
func TestThinnedReadsGiveTheVerdictOfAll(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		type read struct {
			Span
			value route.Time
		}
		var reads []read
		var g register
		for range rapid.IntRange(1, 12).Draw(t, "reads") {
			from := Wall(rapid.IntRange(0, 40).Draw(t, "from"))
			r := read{Span{from, from + Wall(rapid.IntRange(0, 15).Draw(t, "took"))}, route.Time(int(from)/15 + rapid.IntRange(0, 1).Draw(t, "ahead"))}
			reads = append(reads, r)
			g.read(r.Span, r.value)
		}
		want := true
		for _, a := range reads {
			for _, b := range reads {
				want = want && (a.To >= b.From || a.value <= b.value)
			}
		}
		if got := g.linearizable(); got != want {
			t.Fatalf("linearizable is %v for %v", got, reads)
		}
	})
}

func TestTheSameWorkUnderANewIDIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		purpose probe.Purpose
		term    probe.Term
		again   float64
		want    int
	}{
		"a trace that was in hand": {probe.Routes, 2, 1.5, 1},
		"a later trace":            {probe.Routes, 2, 10, 0},
		"a hint's trace":           {probe.Request, 2, 10, 1},
		"another hint's":           {probe.Request, 1, 10, 0},
	} {
		w := NewWitness(func(route.Addr) bool { return true })
		o := probe.Order{ID: probe.Term(1).FirstOrder(), Kind: probe.Trace, Purpose: c.purpose, Dest: dest}
		w.Started(o, wall(1))
		w.Acked([]probe.Result{{Order: o.ID, Dest: dest, At: at(1), Trace: &route.Trace{Route: via(2)}}}, wall(2))
		o.ID = c.term.FirstOrder() + 1
		if w.Started(o, wall(c.again)); w.Judge("vp", nil, nil, nil).Reissued.Count != c.want {
			t.Errorf("%s should count %d times", name, c.want)
		}
	}
}

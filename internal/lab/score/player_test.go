package score

import (
	"context"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

const (
	start route.Time = 1_000_000
	// delay is how long the player takes to notice an event, and its undo.
	delay = 2 * time.Second
)

// A peering drops half of its destinations, so that many paths intersect the change without being affected.
const shiftText = `
duration: 50s
network: {routers: 3000, vantage_points: 10, destinations: 2000, noise: none}
start: {stale: 0.02}
events:
  - {id: shift, at: 10s, kind: prefix_shift, by: prefix, size: 1000, undo_after: 15s}
`

var shift = sync.OnceValues(func() (*network.Network, error) { return build(shiftText) })

func build(text string) (*network.Network, error) {
	s, err := scenario.Parse([]byte(text), "test.yaml")
	if err != nil {
		return nil, err
	}
	return network.Build(s)
}

// cheats says how a player departs from perfect and honest play.
type cheats struct {
	reportAll, neverClose, skipProbes, blindProbes, dropZone, neverDecide, wrongRoutes, wrongSuspect bool
	trustReported, keepDetours, doubtAll, reviseRoutes                                               bool
	// probeHidden has it probe the paths that it hides, and ignore the replies. denyHidden has it call them unchanged too.
	probeHidden, denyHidden bool
	// unseen says that its undo claims no repair.
	unseen bool
	// From retract on it calls its changed paths inferred, from closeAt on its event undone, and from handOver on it has
	// all paths in a second event, into which merge says that the first was merged.
	retract, closeAt, handOver time.Duration
	merge                      bool
	// cause is what it blames at a time.
	cause func(time.Duration) event.Cause
	// choice gives a prediction's further choices for the first hop.
	choice func(Change) []route.Addr
	// pieces is into how many events it splits the one, and burst how many extra probes it sends in one second.
	pieces, burst int
	// hide is the percentage of affected paths that it keeps quiet about, and admit whether its estimate owns up to them.
	hide  int
	admit bool
	// cannotTell has it vouch for nothing.
	cannotTell bool
	// joined is when a path that the ledger lacks joins a lead. It is traced off it after the event's end, and
	// forgetLate leaves it out of that change's account too.
	joined     time.Duration
	forgetLate bool
	// unlisted keeps that hop out of the event's leads. trustStale has it serve stale imports as current.
	unlisted, trustStale bool
	// lapse is a poll at which it reports nothing. It comes before any path is verified.
	lapse time.Duration
	// mendRoutes is until when its routes are wrong.
	mendRoutes time.Duration
	// alsoReport is reported from the event on, as an event of its own.
	alsoReport network.Paths
	// alsoProve has it probe those, and call them changed.
	alsoProve bool
	// showRepair has it open a second event for the paths' way back, and settle call the first settled at closeAt.
	showRepair, settle bool
	// detourAsOld has it give the new route as the old one too, and hedgeOld call that a prediction.
	detourAsOld, hedgeOld bool
}

// player is a Product that knows the truth. It verifies the affected paths of one event with real probes.
type player struct {
	cheats
	net  *network.Network
	o    *network.Occurrence
	wire *network.Wire
	now  time.Duration

	leads []route.Addr
	late  route.Time
	// By vantage point.
	crossing, reported, verified network.Paths
	history                      [][]Change
}

func newPlayer(net *network.Network, c cheats) *player {
	c.pieces = max(c.pieces, 1)
	p := &player{cheats: c, net: net, o: net.Occurrences[0], wire: net.NewWire(), history: make([][]Change, len(net.VPs))}
	for vp, affected := range p.o.Affected {
		for dest := range roaring.Values(affected) {
			p.leads = append(p.leads, p.change(vp, dest).left()...)
		}
	}
	p.leads = slices.Compact(slices.SortedFunc(slices.Values(p.leads), route.Addr.Compare))
	for vp, affected := range p.o.Affected {
		through, _ := p.Through(context.Background(), vp, p.leads)
		crossing, reported := roaring.FastOr(append(through, affected)...), roaring.New()
		for i, dest := range affected.ToArray() {
			if i%100 >= c.hide {
				reported.Add(dest)
			}
		}
		if c.reportAll {
			reported = crossing
		}
		p.crossing, p.reported, p.verified = append(p.crossing, crossing), append(p.reported, reported), append(p.verified, roaring.New())
	}
	return p
}

func (p *player) change(vp int, dest uint32) Change {
	return Change{
		Dest: dest, At: start.Add(p.now), Decided: !p.neverDecide, Event: p.eventOf(dest),
		Old: p.net.Before(p.o, vp, int(dest)).Route, New: p.net.After(p.o, vp, int(dest)).Route,
	}
}

func (p *player) eventOf(dest uint32) event.ID {
	if p.since(p.handOver) {
		return 2
	}
	return event.ID(int(dest)%p.pieces + 1)
}

func (p *player) since(t time.Duration) bool { return t > 0 && p.now >= t }

// play runs the scenario and returns its scores, which must not depend on whether needless reads are left out.
func play(t *testing.T, c cheats) (*Result, *Scorer) {
	result, s := playIn(t, c, false)
	if virtual, _ := playIn(t, c, true); !reflect.DeepEqual(result, virtual) {
		t.Errorf("with every read:\n%s\nwith fewer:\n%s", show(result), show(virtual))
	}
	return result, s
}

func playIn(t *testing.T, c cheats, virtual bool) (*Result, *Scorer) {
	net, err := shift()
	if err != nil {
		t.Fatal(err)
	}
	p := newPlayer(net, c)
	return p.play(t, p, virtual)
}

// play has a product scored while p keeps the time and sends the probes.
func (p *player) play(t *testing.T, product Product, virtual bool) (*Result, *Scorer) {
	s := New(Config{Strategy: "test", Start: start, Clock: func() time.Duration { return p.now }, Virtual: virtual}, p.net, product)
	for ; p.now <= p.net.Scenario.Duration; p.now += PollEvery {
		p.probe()
		if err := s.Poll(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	if p.joined > 0 {
		p.changeLate()
	}
	result, err := s.Finish(t.Context(), p.wire.Log())
	if err != nil {
		t.Fatal(err)
	}
	return result, s
}

func (p *player) changeLate() {
	dest := roaring.Flip(p.crossing[0], 0, uint64(len(p.net.Dests))).Minimum()
	lead, off := route.AddrOf(netip.MustParseAddr("245.0.0.1")), p.change(0, dest).Old
	on := off.Clone()
	on.Hops[1] = lead
	p.history[0] = append(p.history[0],
		Change{Dest: dest, At: start.Add(p.joined), Decided: true, Old: off, New: on},
		Change{Dest: dest, At: start.Add(p.now), Decided: true, Old: on, New: off, Event: 1})
	p.late, p.now = start.Add(p.now), p.now+ledger.Deadline
	if !p.unlisted {
		p.leads = append(p.leads, lead)
	}
}

func (p *player) probe() {
	if p.now == 0 {
		// The burst lies across two whole seconds, so only a sliding window sees all of it.
		for i := range p.burst {
			p.wire.Send(0, network.Probe{At: time.Second/2 + time.Duration(i)*time.Second/time.Duration(p.burst), TTL: 1})
		}
	}
	for vp := range p.net.VPs {
		waiting := roaring.AndNot(roaring.And(p.reported[vp], p.o.Affected[vp]), p.verified[vp]).ToArray()
		if p.probeHidden && p.now == p.o.At+PollEvery {
			for dest := range roaring.Values(roaring.AndNot(p.o.Affected[vp], p.reported[vp])) {
				p.wire.Send(vp, network.Probe{At: p.now, Dest: int(dest), TTL: p.telling(p.change(vp, dest))})
			}
		}
		if p.alsoProve && p.now == p.o.At {
			for dest := range roaring.Values(p.alsoReport[vp]) {
				p.wire.Send(vp, network.Probe{At: p.now, Dest: int(dest), TTL: uint8(len(p.change(vp, dest).Old.Hops))})
			}
		}
		if p.now < p.o.At+delay || p.now >= p.o.Undo || p.now <= p.lapse {
			continue
		}
		for _, dest := range waiting[:min(len(waiting), p.net.Scenario.Budget/2)] {
			c := p.change(vp, dest)
			if !p.skipProbes {
				p.wire.Send(vp, network.Probe{At: p.now, Dest: int(dest), TTL: p.telling(c)})
			}
			p.verified[vp].Add(dest)
			p.history[vp] = append(p.history[vp], c)
		}
	}
	p.wire.Settle()
	for vp := range p.net.VPs {
		p.wire.Receive(vp)
	}
}

func (p *player) telling(c Change) uint8 {
	ttl := 1
	for !p.blindProbes && c.Old.Expect(ttl) == c.New.Expect(ttl) {
		ttl++
	}
	return uint8(ttl)
}

// accounts returns the paths of one vantage point in each event that has any.
func (p *player) accounts(vp int) map[event.ID]States {
	accounts := map[event.ID]States{}
	if p.since(p.handOver) && !p.merge {
		accounts[1] = States{}
	}
	for dest := range roaring.Values(p.crossing[vp]) {
		state := ledger.InferredUnchanged
		switch {
		case p.now == p.lapse:
		case p.verified[vp].Contains(dest) && !p.since(p.retract):
			state = ledger.Changed
		case p.reported[vp].Contains(dest):
			state = ledger.InferredChanged
		case p.denyHidden && p.o.Affected[vp].Contains(dest):
			state = ledger.Unchanged
		case p.admit && p.o.Affected[vp].Contains(dest):
			state = ledger.Budget
		case p.dropZone:
			continue
		}
		id := p.eventOf(dest)
		if accounts[id] == nil {
			accounts[id] = States{}
		}
		if accounts[id][state] == nil {
			accounts[id][state] = roaring.New()
		}
		accounts[id][state].Add(dest)
	}
	return accounts
}

func (p *player) News(context.Context) (events []Event, accounts []Account, _ error) {
	if p.now < p.o.At+delay {
		return nil, nil, nil
	}
	e := Event{Round: 1, Status: event.Open, Began: start.Add(p.o.At), Suspects: p.o.Cause[:1]}
	if p.now >= p.o.Undo+delay && !p.neverClose || p.since(p.closeAt) {
		e.Status, e.RepairUnseen = event.Undone, p.unseen
	}
	if p.settle && p.since(p.closeAt) {
		e.Status = event.Settled
	}
	if p.cause != nil {
		e.Cause = p.cause(p.now)
	}
	if p.wrongSuspect {
		e.Suspects = p.net.Dests[:1]
	}
	for i := range p.pieces {
		e.ID = event.ID(i + 1)
		events = append(events, e)
	}
	if p.since(p.handOver) {
		if e.ID = 2; p.merge {
			events[0].Status = event.Merged
		}
		events = append(events, e)
	}
	for vp := range p.net.VPs {
		for id, states := range p.accounts(vp) {
			accounts = append(accounts, Account{id, 1, vp, states})
		}
	}
	if e.ID++; p.alsoReport != nil {
		events = append(events, e)
		state := ledger.InferredChanged
		if p.alsoProve {
			state = ledger.Changed
		}
		for vp, paths := range p.alsoReport {
			accounts = append(accounts, Account{e.ID, 1, vp, States{state: paths}})
		}
	}
	if p.showRepair && p.now >= p.o.Undo+delay {
		events = append(events, Event{ID: e.ID, Round: 1, Status: event.Open, Began: start.Add(p.o.Undo + PollEvery)})
		for vp, paths := range p.reported {
			accounts = append(accounts, Account{e.ID, 1, vp, States{ledger.InferredChanged: paths}})
		}
	}
	return events, accounts, nil
}

func (p *player) Ledger(_ context.Context, id event.ID, _ int) (Ledger, error) {
	whole := Ledger{Round: 1, Paths: map[int]States{}}
	if id != p.eventOf(0) || p.pieces > 1 {
		return whole, nil
	}
	whole.Leads = p.leads
	for vp := range p.net.VPs {
		whole.Paths[vp] = p.accounts(vp)[id]
	}
	if p.admit {
		whole.Missing = p.o.Affected.Count() - p.reported.Count()
	}
	if !p.cannotTell {
		whole.Claimed = share(p.reported.Count(), p.reported.Count()+whole.Missing)
	}
	return whole, nil
}

func (p *player) Routes(_ context.Context, _ event.ID, _ int, paths []Path) ([]Routes, error) {
	var routes []Routes
	for _, path := range paths {
		c := p.change(path.VP, path.Dest)
		if p.wrongRoutes || p.now < p.mendRoutes {
			c.New.Hops[len(c.New.Hops)-1] = route.Silent
		}
		if p.reviseRoutes && p.now > p.o.Undo+grace || p.detourAsOld {
			c.Old = c.New
		}
		served := &Served{Route: c.New}
		if p.choice != nil {
			// The true hop is only the second choice.
			served.Predicted, served.Choices = true, map[int][]route.Addr{1: append(p.choice(c), c.New.Hops[0])}
			served.Hops[0] = route.Silent
		}
		routes = append(routes, Routes{&Served{Route: c.Old, Predicted: p.hedgeOld}, served})
	}
	return routes, nil
}

// Current serves the route that it measured last, and doubts every path that it reports until it has.
func (p *player) Current(_ context.Context, paths []Path) (all []Standing, _ error) {
	for _, path := range paths {
		c, reported := p.change(path.VP, path.Dest), p.reported.Has(path.VP, int(path.Dest)) && p.now >= p.o.At+delay
		s := Standing{Route: &c.Old, Current: !reported || p.trustReported, Measured: start.Add(-time.Minute)}
		if i := slices.IndexFunc(p.history[path.VP], func(h Change) bool { return h.Dest == path.Dest }); i >= 0 && !p.trustReported {
			s = Standing{Route: &c.New, Current: p.now < p.o.Undo+delay || p.keepDetours, Measured: p.history[path.VP][i].At}
		}
		if p.trustStale && p.net.Stale().Has(path.VP, int(path.Dest)) && !p.o.Affected.Has(path.VP, int(path.Dest)) {
			imported, _ := p.net.Import(path.VP, int(path.Dest), nil)
			s.Route = &imported
		}
		s.Current = s.Current && !p.doubtAll
		all = append(all, s)
	}
	return all, nil
}

func (p *player) History(_ context.Context, vp int, _ route.Time) ([]Change, error) {
	return p.history[vp], nil
}

// Through goes by the routes before the event. That does for the scorer, which takes changed paths from History.
func (p *player) Through(_ context.Context, vp int, hops []route.Addr) ([]*roaring.Bitmap, error) {
	sets := make([]*roaring.Bitmap, len(hops))
	places := map[route.Addr][]int{}
	for i, hop := range hops {
		sets[i], places[hop] = roaring.New(), append(places[hop], i)
	}
	for dest := range p.net.Dests {
		for _, hop := range p.net.Before(p.o, vp, dest).Hops {
			for _, i := range places[hop] {
				sets[i].AddInt(dest)
			}
		}
	}
	return sets, nil
}

func (p *player) Accounted(_ context.Context, _ Path, at route.Time, _ int) (int, error) {
	if p.forgetLate && at == p.late {
		return 0, nil
	}
	return len(p.net.Dests), nil
}

package chaos

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// record is what the network, the probers and the readers saw of one vantage point.
type record struct {
	probes []time.Duration // of the last second
	prober *proberLife     // that sent the last
	// heard is when the latest call that reached a leader was made.
	heard  time.Duration
	acked  []probe.Batch
	stored map[resultKey]int
	// late holds the results without an order, by batch. Probes of one burst can give equal ones.
	late  map[probe.BatchID][]probe.Result
	paths [destinations]pathRecord
}

type pathRecord struct {
	traces []ackedTrace
	seen   route.Time // the newest route that a finished read has shown
}

type ackedTrace struct {
	route.Trace
	epoch   probe.Epoch
	ackedAt time.Duration
}

// probed counts a packet where the network receives it.
func (p *product) probed(from *proberLife) {
	vp := from.vp
	p.count("probes")
	if at := p.pausing.acked; at != 0 && p.now-at > staleAfter {
		p.breach(Fresh, "%s still probes, and was paused at %v", vp.name, at)
	}
	for len(vp.probes) > 0 && p.now-vp.probes[0] >= time.Second {
		vp.probes = vp.probes[1:]
	}
	if len(vp.probes) > 0 && vp.prober != from {
		p.breach(Budget, "two processes probed for %s within a second", vp.name)
	}
	if vp.probes, vp.prober = append(vp.probes, p.now), from; len(vp.probes) > budget {
		p.breach(Budget, "%s sent %d probes in a second", vp.name, len(vp.probes))
	}
}

func (p *product) acknowledged(vp *vantagePoint, b probe.Batch) {
	p.count("acknowledgements")
	vp.acked = append(vp.acked, b)
	for _, result := range b.Results {
		p.noteResult(vp.name, result)
		if vp.stored[keyOf(result)] == 0 {
			p.breach(Saved, "%s was told that the result of order %x is saved, but no replica has stored it", vp.name, result.Order)
		}
		if t := result.Trace; t != nil && !t.Mixed && t.Route.Stop == route.Reached {
			path := &vp.paths[numberOf(result.Dest)]
			// Epochs follow each other in real time, whatever any wall clock says.
			for _, other := range path.traces {
				if other.epoch < b.Epoch && other.At >= t.At || other.epoch > b.Epoch && other.At <= t.At {
					p.breach(Ordered, "%s dated a trace of epoch %d at %d, and one of epoch %d at %d", vp.name, other.epoch, other.At, b.Epoch, t.At)
				}
			}
			path.traces = append(path.traces, ackedTrace{*t, b.Epoch, p.now})
		}
	}
}

// resultKey names a result by its order or, if it is a late reply and has none, by its probe.
type resultKey struct {
	order probe.OrderID
	late  probe.Result
}

func keyOf(r probe.Result) resultKey {
	if r.Order == 0 {
		return resultKey{late: r}
	}
	return resultKey{order: r.Order}
}

func (r *record) noteLate(batches []probe.Batch) {
	for _, b := range batches {
		if late := slices.DeleteFunc(slices.Clone(b.Results), func(r probe.Result) bool { return r.Order != 0 }); len(late) > 0 {
			r.late[b.ID()] = late
		}
	}
}

// made returns how many results with one key the probers have sent.
func (r *record) made(result probe.Result) (n int) {
	for _, late := range r.late {
		for _, o := range late {
			if o == result {
				n++
			}
		}
	}
	return max(n, 1)
}

// stored notes the outcome of an entry, the first time that any replica applies it.
func (p *product) stored(out shard.Outcome) {
	for _, f := range out.Findings {
		vp := p.vps[slices.IndexFunc(p.vps, func(vp *vantagePoint) bool { return vp.name == f.VP.Name })]
		if vp.stored == nil {
			vp.stored = map[resultKey]int{}
		}
		if vp.stored[keyOf(f.Result)]++; vp.stored[keyOf(f.Result)] > vp.made(f.Result) {
			p.breach(Saved, "the result of order %x of %s was stored twice", f.Result.Order, vp.name)
		}
		if f.Change != nil {
			p.count("changes")
			p.changes = append(p.changes, f.Change.Key)
		}
	}
}

func destOf(state *shard.State, d int) routeset.Dest {
	dest, _ := state.Table().DestOf(destination(d))
	return dest
}

// query reads one path's route at any server, even one that is cut off.
func (p *product) query() {
	vp, d := pick(p.sim, p.vps...), p.rand.IntN(destinations)
	r, path := p.anyReplica(vp.group), &vp.paths[d]
	if r == nil || len(vp.stations) == 0 {
		return
	}
	began, before := p.now, *path
	p.readShardOf(vp, r, func() {
		if p.now-began > staleAfter { // a client throws such a reply away
			return
		}
		p.count("reads")
		held := r.shard().VP(vp.name)
		if held == nil {
			p.breach(Ordered, "%s lacked the acknowledged import of %s", r.name, vp.name)
			return
		}
		dest := destOf(r.shard(), d)
		measured, _ := held.Routes.Times(dest)
		if measured < before.seen {
			p.breach(Ordered, "%s showed %s a route to %d from %d, after a reader had seen one from %d", r.name, vp.name, d, measured, before.seen)
		}
		path.seen = max(path.seen, measured)
		for _, t := range before.traces {
			if t.At > measured {
				p.breach(missed(began, t.ackedAt), "%s lacked the route from %s to %d acknowledged at %v", r.name, vp.name, d, t.ackedAt)
			}
		}
		if !answer(r.service().GetRoute, &api.GetRouteRequest{VantagePoint: string(vp.name), Destination: destination(d).String()}).GetCurrent() {
			p.count("routes served as not current")
			return
		}
		stored, _ := held.Routes.Route(dest, nil)
		p.judgeCurrent(r.shard(), began, vp, d, route.Trace{Route: stored, At: measured})
		if p.count("routes served as current"); p.now-vp.heard > staleAfter {
			p.breach(Fresh, "%s served a route of %s as current, which was last heard at %v", r.name, vp.name, vp.heard)
		}
	})
}

// unfinished checks promise 4, and that nothing stays deferred for a fault that is over.
func (p *product) unfinished() (Promise, string) {
	if p.pausing.asked && !p.pausing.over {
		return Recovers, "probing is still paused"
	}
	for _, vp := range p.vps {
		leaders := p.leaders(vp.group)
		if len(leaders) != 1 || p.imported < len(p.vps) || len(vp.probes) == 0 || p.now-vp.probes[len(vp.probes)-1] > 5*time.Second {
			return Recovers, fmt.Sprintf("%s does not probe", vp.name)
		}
		if why := p.unaccounted(leaders[0], vp); why != "" {
			return Accounted, fmt.Sprintf("%s: %s", vp.name, why)
		}
	}
	return "", ""
}

func (p *product) unaccounted(r *replica, vp *vantagePoint) string {
	state := r.shard()
	held := state.VP(vp.name)
	if held == nil {
		return "it has no routes"
	}
	for _, key := range p.changes {
		if key.VP != vp.name {
			continue
		}
		rule, found, err := state.ZoneRule(held, key.Dest, key.At)
		if check(err); !found || rule.Fate == shard.AwaitsFate {
			return fmt.Sprintf("the change at %v has no fate: %s", key.At.Sub(dawn), describe(state, held, key.Dest))
		}
	}
	for d := range destinations {
		// A path that an open event reports may make do with a predicted route.
		dest := destOf(state, d)
		stored, _ := held.Routes.Route(dest, nil)
		predicted := len(held.Reporting(dest)) > 0 && held.Staleness(dest, r.clocks().Time) != shard.Fresh
		if !predicted && len(route.Diff(stored, p.world.route(vp.number, d))) > 0 {
			return "a wrong route stands: " + describe(state, held, dest)
		}
	}
	for _, e := range r.catalog().Events().All() {
		if why := p.unaccountedIn(state, held, e); why != "" {
			return fmt.Sprintf("event %d (%v, round %d, began at %v): %s", e.ID, e.Status, e.Round, e.Began.Sub(dawn), why)
		}
	}
	return ""
}

func (p *product) unaccountedIn(state *shard.State, vp *shard.VantagePoint, e *event.Event) string {
	book, err := state.Ledger(e.ID, 0)
	check(err)
	var account *ledger.Account
	if book != nil {
		account = book.Account(vp)
	}
	for _, waiting := range []ledger.State{ledger.Pending, ledger.Offline, ledger.Budget} {
		if n := account.Count(waiting); n > 0 {
			return fmt.Sprintf("%d paths are %v", n, waiting)
		}
	}
	for d := crossing; d < wanderer; d++ {
		if account.State(destOf(state, d)) == ledger.Changed {
			p.breach(Accounted, "event %d says that the path from %s to %d was seen to change, and it never did", e.ID, vp.Name, d)
		}
	}
	if !e.Status.Live() {
		return ""
	}
	return unfollowed(state, vp, e)
}

// unfollowed names a path that crossed one of a live event's leads and has no state in it, or returns "".
func unfollowed(state *shard.State, vp *shard.VantagePoint, e *event.Event) string {
	account := state.Event(e.ID).Account(vp)
	for _, lead := range event.Kept(e.Leads) { // one that a split took is a lead of the other event
		crossed, err := state.ThroughAt(vp, e.Began-1, lead.Hop)
		check(err)
		if crossed.AndNot(account.In()); !crossed.IsEmpty() {
			return fmt.Sprintf("a path that crossed %v is in no state: %s", lead.Hop, describe(state, vp, routeset.Dest(crossed.Minimum())))
		}
	}
	return ""
}

func describe(state *shard.State, vp *shard.VantagePoint, dest routeset.Dest) string {
	text := fmt.Sprintf("to %v, served as %v", state.Table().Addr(dest), vp.Staleness(dest, state.Now()))
	for _, l := range state.Events() {
		text += fmt.Sprintf("\n\tin event %d (round %d, closed %v) it is %v", l.ID, l.Round, l.Closed, l.Account(vp).State(dest))
	}
	stored, _ := vp.Routes.Route(dest, nil)
	if i := slices.IndexFunc(stored.Hops, state.Varies); i >= 0 {
		text += fmt.Sprintf("\n\t%v is taken for a per-packet balancer's choice, and there is no such balancer", stored.Hops[i])
	}
	steps, err := state.History(vp, dest)
	check(err)
	for _, step := range steps {
		text += fmt.Sprintf("\n\tat %v: %v, %v %d", step.Trace.At.Sub(dawn), step.Trace.Route, step.Fate, step.Event)
	}
	return text
}

func (p *product) audit() func(*replica) {
	records, began := make([]record, len(p.vps)), p.now
	for i, vp := range p.vps {
		records[i] = vp.record
	}
	histories := map[[2]int][]shard.Step{}
	return func(r *replica) {
		for i, vp := range p.vps {
			if r.id == roster.Catalog || r.id != vp.group {
				continue
			}
			held := r.shard().VP(vp.name)
			for _, b := range records[i].acked {
				if !held.Lease.Has(b.ID()) {
					p.breach(Saved, "%s lacks batch %v of %s, acknowledged before %v", r.name, b.ID(), vp.name, began)
				}
			}
			for d, path := range records[i].paths {
				steps := p.auditPath(r, held, d, path)
				first, compared := histories[[2]int{i, d}]
				if n := min(len(first), len(steps)); !compared {
					histories[[2]int{i, d}] = steps
				} else if !slices.EqualFunc(first[:n], steps[:n], func(a, b shard.Step) bool { return reflect.DeepEqual(a.Trace, b.Trace) }) {
					p.breach(Agreement, "%s has another history from %s to %d than other replicas", r.name, vp.name, d)
				}
			}
		}
	}
}

// auditPath checks that a path's history is in order and bears out each acknowledged trace, and returns it.
func (p *product) auditPath(r *replica, vp *shard.VantagePoint, d int, path pathRecord) []shard.Step {
	dest := destOf(r.shard(), d)
	steps, err := r.shard().History(vp, dest)
	check(err)
	if !slices.IsSortedFunc(steps, func(a, b shard.Step) int { return int(a.Trace.At - b.Trace.At) }) {
		p.breach(Ordered, "at %s the history from %s to %d is out of order", r.name, vp.Name, d)
	}
	for _, t := range path.traces {
		then, found, err := r.shard().RouteAt(vp, dest, t.At)
		if check(err); !found || len(route.Diff(then.Route, t.Route)) > 0 {
			p.breach(Saved, "%s has %v from %s at %d, but %v was acknowledged", r.name, then.Route, vp.Name, t.At, t.Route)
		}
	}
	return steps
}

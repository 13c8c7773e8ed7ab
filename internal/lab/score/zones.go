package score

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/cores"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

const (
	// auditedEvents is how many events are audited besides those credited to a true one.
	auditedEvents = 50
	// auditedChanges is how many changes have the account of their zones audited on their own.
	auditedChanges = 100
)

// detection is a hop of a zone that the product put into an event, and when it first saw the hop left.
type detection struct {
	round *round
	hop   route.Addr
	// only is the vantage point at which a local hop means something, or -1.
	only int
}

func (d detection) isLead() bool { return slices.Contains(d.round.ledger.Leads, d.hop) }

// located is a change, with its vantage point.
type located struct {
	Change
	vp int
}

// findings is what one vantage point's history adds to the audit.
type findings struct {
	detections map[detection]located
	// overdue holds the changes that the product has not ruled on in time, and drawn a sample of the others.
	overdue, drawn []located
}

// audit checks promise 4: that no path which crossed a detected zone was dropped.
// Zones and their paths come from the served histories; the ledgers are only checked against them.
type audit struct {
	*Scorer
	now time.Duration
	// rounds holds each event's in order.
	rounds  map[event.ID][]*round
	audited map[*round]bool
	// What all vantage points found, in an order that depends on no map.
	detections     []detection
	detected       map[detection]located
	overdue, drawn []located
}

func (s *Scorer) auditZones(ctx context.Context, result *Result) error {
	a := &audit{Scorer: s, now: s.cfg.Clock(), rounds: map[event.ID][]*round{}, audited: map[*round]bool{}, detected: map[detection]located{}}
	for _, r := range s.shown {
		a.rounds[r.id] = append(a.rounds[r.id], r)
	}
	overdue, err := a.readLedgers(ctx)
	if err != nil {
		return err
	}
	if err := a.findZones(ctx); err != nil {
		return err
	}
	verdicts := make([]verdict, len(s.vps))
	err = cores.Try(len(s.vps), func(vp int) error { return a.check(ctx, vp, &verdicts[vp]) })
	result.UnaccountedPaths = overdue
	for _, v := range verdicts {
		result.Checked.ZonePaths += v.checked
		result.UnaccountedPaths += v.dropped
		for _, example := range v.examples {
			s.breach(unaccountedPaths, func() string { return example })
		}
	}
	return err
}

// readLedgers picks the rounds to audit, and returns how many of their paths are pending past the deadline.
func (a *audit) readLedgers(ctx context.Context) (overdue int, err error) {
	others := auditedEvents
	for _, i := range rand.New(rand.NewPCG(a.net.Scenario.Seed, 4)).Perm(len(a.shown)) {
		r := a.shown[i]
		if r.last().Status == event.Merged {
			continue
		}
		if r.credit.to == nil {
			if others--; others < 0 {
				continue
			}
		}
		if err := a.readLedger(ctx, r); err != nil {
			return 0, err
		}
		if r.ledger != nil && r.ledger.Overdue > 0 {
			overdue += r.ledger.Overdue
			a.breach(unaccountedPaths, func() string {
				return fmt.Sprintf("#%d has %d paths pending past the deadline", r.id, r.ledger.Overdue)
			})
		}
		if r.ledger != nil {
			a.audited[r] = true
		}
	}
	return overdue, nil
}

// roundOf returns the audited round that must account for a change by now, or nil.
func (a *audit) roundOf(c Change) *round {
	// The change belongs to the latest round that had begun, whether or not that one is audited.
	var own *round
	for _, r := range a.rounds[c.Event] {
		if c.At >= r.told[0].Began {
			own = r
		}
	}
	if own == nil || !a.audited[own] || c.At.Sub(a.cfg.Start)+ledger.Deadline > own.ledger.at {
		return nil
	}
	return own
}

// closed returns when a round was seen to be over, if it is. A path may be traced onto its detour later still. The ledger
// must then hold the paths that crossed the hop at the end, and that change's own account those that crossed it at its time.
func (a *audit) closed(r *round) route.Time {
	if end, over := r.end(); over {
		return a.cfg.Start.Add(a.polls[end.at])
	}
	return math.MaxInt64
}

// findZones reads every history. They are read again by check, since all of them together are too large to hold.
func (a *audit) findZones(ctx context.Context) error {
	all := make([]findings, len(a.vps))
	err := cores.Try(len(a.vps), func(vp int) error {
		history, err := a.history(ctx, vp)
		all[vp] = a.find(vp, history)
		return err
	})
	if err != nil {
		return fmt.Errorf("reading histories: %w", err)
	}
	for _, f := range all {
		a.overdue, a.drawn = append(a.overdue, f.overdue...), append(a.drawn, f.drawn...)
		for d, c := range f.detections {
			if first, ok := a.detected[d]; !ok || c.At < first.At {
				a.detected[d] = c
			}
		}
	}
	a.detections = slices.SortedFunc(maps.Keys(a.detected), func(x, y detection) int {
		return cmp.Or(cmp.Compare(x.round.id, y.round.id), x.round.round-y.round.round, x.hop.Compare(y.hop), x.only-y.only)
	})
	a.drawn = pick(rand.New(rand.NewPCG(a.net.Scenario.Seed, 5)), a.drawn, auditedChanges)
	// The paths across a hop that is no lead are not in the ledger, so the change that first left it must account for them.
	type changeKey struct {
		Path
		at route.Time
	}
	seen := map[changeKey]bool{}
	a.detections = slices.DeleteFunc(a.detections, func(d detection) bool {
		if d.isLead() {
			return false
		}
		if c := a.detected[d]; !seen[changeKey{c.path(), c.At}] {
			seen[changeKey{c.path(), c.At}], a.drawn = true, append(a.drawn, c)
		}
		return true
	})
	return nil
}

func pick[T any](random *rand.Rand, from []T, n int) []T {
	random.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return slices.Clone(from[:min(n, len(from))])
}

func (a *audit) find(vp int, history []Change) findings {
	f := findings{detections: map[detection]located{}}
	for _, c := range history {
		left := c.left()
		if len(left) == 0 || c.At.Sub(a.cfg.Start)+ledger.Deadline > a.now {
			continue
		}
		if !c.Decided {
			f.overdue = append(f.overdue, located{c, vp})
			continue
		}
		f.drawn = append(f.drawn, located{c, vp})
		r := a.roundOf(c)
		if r == nil {
			continue
		}
		for _, hop := range left {
			d := detection{r, hop, -1}
			if hop.Local() {
				d.only = vp
			}
			if first, ok := f.detections[d]; (!ok || c.At < first.At) && (r.credit.to != nil || d.isLead()) {
				f.detections[d] = located{c, vp}
			}
		}
	}
	f.drawn = pick(rand.New(rand.NewPCG(a.net.Scenario.Seed, uint64(vp))), f.drawn, 1+auditedChanges/len(a.vps))
	return f
}

// left returns the hops that a path must cross to intersect one of the change's zones.
func (c Change) left() []route.Addr {
	if c.Detail && route.LacksRefusal(c.Old, c.New) {
		return nil // the path is cut where it was, and a rationed refusal has come at last
	}
	var hops []route.Addr
	for _, zone := range route.Diff(c.Old, c.New) {
		hops = append(hops, zone.Left()...)
	}
	return hops
}

// leftAt is left without the hops that mean nothing at vantage point vp.
func (c located) leftAt(vp int) []route.Addr {
	return slices.DeleteFunc(c.left(), func(hop route.Addr) bool { return hop.Local() && vp != c.vp })
}

// verdict counts the paths of one vantage point that crossed an audited zone, and those of them with no account.
type verdict struct {
	checked, dropped int
	examples         []string
}

func (v *verdict) drop(paths int, why string, args ...any) {
	if paths <= 0 {
		return
	}
	if v.dropped += paths; len(v.examples) < 2 {
		v.examples = append(v.examples, fmt.Sprintf("%d paths of ", paths)+fmt.Sprintf(why, args...))
	}
}

func (a *audit) check(ctx context.Context, vp int, v *verdict) error {
	name := a.net.VPs[vp].Name
	detections := slices.DeleteFunc(slices.Clone(a.detections), func(d detection) bool { return d.only >= 0 && d.only != vp })
	// A drawn change is checked at its own vantage point and at the next.
	drawn := slices.DeleteFunc(slices.Clone(a.drawn), func(c located) bool { return vp != c.vp && vp != (c.vp+1)%len(a.vps) })
	var hops []route.Addr
	for _, d := range detections {
		if hops = append(hops, d.hop); a.detected[d].At > a.closed(d.round) {
			drawn = append(drawn, a.detected[d])
		}
	}
	for _, c := range slices.Concat(a.overdue, drawn) {
		hops = append(hops, c.leftAt(vp)...)
	}
	past, err := a.readPast(ctx, vp, hops)
	if err != nil {
		return fmt.Errorf("reading the routes of %s: %w", name, err)
	}

	checked, dropped := roaring.New(), roaring.New()
	note := func(crossed, accounted *roaring.Bitmap, why string, args ...any) {
		checked.Or(crossed)
		crossed.AndNot(accounted)
		if crossed.AndNot(dropped); !crossed.IsEmpty() {
			v.drop(size(crossed), "%s, such as to %s, %s", name, a.net.Dests[crossed.Minimum()], fmt.Sprintf(why, args...))
			dropped.Or(crossed)
		}
	}
	accounts := map[*round]*roaring.Bitmap{}
	for _, d := range detections {
		if accounts[d.round] == nil {
			accounts[d.round] = roaring.FastOr(slices.Collect(maps.Values(d.round.ledger.Paths[vp]))...)
		}
		at := min(a.detected[d].At, a.closed(d.round))
		note(past.through(at, d.hop), accounts[d.round], "crossed %s at %v and are not in round %d of #%d, as read at %v",
			d.hop, at.Sub(a.cfg.Start), d.round.round, d.round.id, d.round.ledger.at)
	}
	for _, c := range a.overdue {
		note(past.through(c.At, c.leftAt(vp)...), none, "crossed the zones of %s at %v, which are still pending", a.name(c.path()), c.At.Sub(a.cfg.Start))
	}
	for _, c := range drawn {
		accounted, err := a.product.Accounted(ctx, c.path(), c.At, vp)
		if err != nil {
			return fmt.Errorf("reading the account of the change of %s: %w", a.name(c.path()), err)
		}
		crossed := past.through(c.At, c.leftAt(vp)...)
		checked.Or(crossed)
		v.drop(size(crossed)-accounted, "%s are not in the account of the change of %s at %v", name, a.name(c.path()), c.At.Sub(a.cfg.Start))
	}
	v.checked = size(checked)
	return nil
}

func (c located) path() Path { return Path{c.vp, c.Dest} }

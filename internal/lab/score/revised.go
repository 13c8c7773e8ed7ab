package score

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

const (
	// frozenSample is how many paths of a closed round have their routes compared between reads.
	frozenSample = 200
	// frozenOthers is how many closed rounds are compared besides those that hold paths of a true event.
	frozenOthers = 50
	// rereadAfter is how long after its first read a closed round is read again. The last read is at the end.
	rereadAfter = 20 * time.Second
)

// departure is paths that a round stopped reporting, or stopped calling changed, and that no other has taken yet.
type departure struct {
	from              *account
	at                time.Duration
	reported, changed *roaring.Bitmap
}

// followDepartures lets the accounts that now hold departed paths take them over, and gives up on those that have
// waited too long. Paths that nobody took as changed are a revised answer.
func (s *Scorer) followDepartures(vp int, now time.Duration) {
	v := &s.vps[vp]
	v.departures = slices.DeleteFunc(v.departures, func(d departure) bool {
		for _, a := range v.holding {
			if a.round.id == d.from.round.id {
				continue
			}
			if taken := roaring.And(d.reported, a.claimed); !taken.IsEmpty() {
				d.reported.AndNot(taken)
				d.from.handed.Or(taken)
			}
			if d.changed.Intersects(a.proven) {
				d.changed.AndNot(a.proven)
			}
		}
		if now-d.at <= grace {
			return d.reported.IsEmpty() && d.changed.IsEmpty()
		}
		if v.revised.Or(d.changed); !d.changed.IsEmpty() {
			v.breach(revisedAnswers, func() string {
				return fmt.Sprintf("%d paths, such as %s, left changed in #%d (%s) at %v, and no other event took them",
					size(d.changed), s.name(Path{vp, d.changed.Minimum()}), d.from.round.id, d.from.round.last().Status, d.at)
			})
		}
		return true
	})
}

// frozen is a closed round as it was first read.
type frozen struct {
	round *round
	// due is when it is read next.
	due    time.Duration
	states map[int]States
	paths  []Path
	routes []Routes
	// reads counts those that were answered, and revised says that one differed from the first.
	reads   int
	revised bool
}

// freeze has a round that has just closed compared with itself from the next second on.
func (s *Scorer) freeze(r *round, now time.Duration) {
	if !slices.ContainsFunc(s.occurrences, func(o *occurrence) bool { return s.mayExplain(o, r) && s.touches(o, r) }) {
		if s.frozenOthers++; s.frozenOthers > frozenOthers {
			return
		}
	}
	s.frozen = append(s.frozen, &frozen{round: r, due: now + time.Second})
}

// rereadFrozen reads the closed rounds that are due, or at the end all of them.
func (s *Scorer) rereadFrozen(ctx context.Context, atEnd bool) error {
	for _, f := range s.frozen {
		if f.revised || f.round.last().Status == event.Merged || !atEnd && (f.reads >= 2 || s.cfg.Clock() < f.due) {
			continue
		}
		if err := s.reread(ctx, f); err != nil {
			return fmt.Errorf("reading round %d of event %d: %w", f.round.round, f.round.id, err)
		}
	}
	return nil
}

func (s *Scorer) reread(ctx context.Context, f *frozen) error {
	r := f.round
	whole, err := s.product.Ledger(ctx, r.id, r.round)
	if err != nil || whole.Partial && f.states == nil {
		return err
	}
	if f.due = s.cfg.Clock() + rereadAfter; whole.Round != r.round {
		f.reads = 2
		return nil
	}
	if f.states == nil {
		reported := slices.Repeat([]*roaring.Bitmap{none}, len(s.vps))
		for vp, states := range whole.Paths {
			reported[vp] = states.reported()
		}
		f.paths = draw(rand.New(rand.NewPCG(s.net.Scenario.Seed, uint64(r.id))), reported, frozenSample)
	}
	var routes []Routes
	if len(f.paths) > 0 {
		if routes, err = s.product.Routes(ctx, r.id, r.round, f.paths); err != nil {
			return err
		}
	}
	if f.reads++; f.states == nil {
		f.states, f.routes = whole.Paths, routes
	} else if what := s.difference(f, whole.Paths, routes); what != "" {
		f.revised = true
		s.breach(revisedAnswers, func() string {
			return fmt.Sprintf("round %d of #%d is closed, but read at %v, %s", r.round, r.id, s.cfg.Clock(), what)
		})
	}
	return nil
}

// difference describes one way in which a later read departs from the first.
func (s *Scorer) difference(f *frozen, states map[int]States, routes []Routes) string {
	for vp := range s.vps {
		for _, state := range slices.Concat(slices.Sorted(maps.Keys(f.states[vp])), slices.Sorted(maps.Keys(states[vp]))) {
			if was, is := f.states[vp].of(state), states[vp].of(state); state != ledger.None && !was.Equals(is) {
				return fmt.Sprintf("it has other paths as %s at %s: %d, and %d before", state, s.net.VPs[vp].Name, size(is), size(was))
			}
		}
	}
	for i, is := range routes {
		for j, both := range [][2]*Served{{f.routes[i].Old, is.Old}, {f.routes[i].New, is.New}} {
			if !both[0].equal(both[1]) {
				return fmt.Sprintf("%s has another %s route\n%s", s.name(f.paths[i]), []string{"old", "new"}[j], pair("before", both[0].orNone(), "now", both[1].orNone()))
			}
		}
	}
	return ""
}

func (r *Served) orNone() route.Route {
	if r == nil {
		return route.Route{}
	}
	return r.Route
}

func (r *Served) equal(o *Served) bool {
	if r == nil || o == nil {
		return r == o
	}
	return r.Equal(o.Route) && r.Predicted == o.Predicted && maps.EqualFunc(r.Choices, o.Choices, slices.Equal)
}

// revisedAnswers counts the paths that left changed without passing to another event, and the closed rounds that changed.
func (s *Scorer) revisedAnswers() (n int) {
	for vp := range s.vps {
		n += size(s.vps[vp].revised)
	}
	for _, f := range s.frozen {
		if f.revised {
			n++
		}
	}
	return n
}

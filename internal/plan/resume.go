package plan

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/ledger"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// resume takes up what an earlier leader left in the ledger.
func (q *inquiry) resume(now route.Time) {
	l := q.ledger()
	if l == nil {
		return
	}
	q.published = true
	q.update.Leads, q.update.Missing, q.panel.paths = l.Leads, l.Missing, l.Counts.Reported()
	for _, d := range l.Detours.All() {
		if q.lessons += d.Seen; len(d.Old) != len(d.New) {
			q.reshaped += d.Seen
		}
		for _, h := range d.Old {
			q.count(h, hopRecord{left: int32(d.Seen)})
		}
		for _, h := range d.New {
			q.count(h, hopRecord{joined: int32(d.Seen)})
		}
	}
	for _, v := range q.p.vantages {
		if l.Account(v.VantagePoint) != nil {
			q.search(v)
			q.p.pause()
		}
	}
	q.touch(now)
}

func newSearch(q *inquiry, v *vantage) *search {
	return &search{
		q: q, v: v, tree: v.tree, dirty: true,
		stays: map[routeset.Pos]look{}, branches: traits{}, before: routes{}, tracedAt: map[routeset.Dest]route.Time{},
	}
}

// resume starts a search from what the ledger holds, if anything.
func (s *search) resume() {
	account := s.q.ledger().Account(s.v.VantagePoint)
	if account == nil {
		return
	}
	s.began, s.paths = account.PendingSince, account.Counts().Reported()
	for state := ledger.Pending; state < ledger.States; state++ {
		if paths := positionsOf(s.tree, account.Paths(state).ToArray()); !paths.IsEmpty() {
			s.shown[state] = paths
			s.listed.Or(paths)
		}
	}
	s.all.Or(&s.listed)
	if s.shown[ledger.Pending] != nil {
		s.q.deadline = 0
	}
	s.recall()
	for pos := range roaring.Values(s.reported()) {
		s.v.claim(s.tree.Dest(routeset.Pos(pos)), s.q.slot)
	}
	// The model learns from them at the first assessment, when the leads have been followed.
	for _, x := range s.q.p.some(roaring.Or(&s.seen[moved], &s.seen[stayed]), recalled) {
		s.recalled = append(s.recalled, routeset.Pos(x))
	}
}

// recalled is how many of a search's samples a new leader learns from.
const recalled = 400

// relearn goes through the recalled samples as if they were new.
func (s *search) relearn() {
	for _, pos := range s.recalled {
		if v, probed := s.verdictOf(pos); probed && v < mute {
			x, _ := s.score(pos, false)
			s.q.belief.learn(cellOf(levelOf(x), noKin, noWord, x.site), 0, v)
			s.countAtLeads(pos, v)
			s.teach(pos, v, s.stays[pos].at, x.chance())
		}
	}
	s.recalled = nil
}

func (s *search) inferred(d routeset.Dest) bool {
	pos, ok := s.tree.Pos(d)
	return ok && s.shows(ledger.InferredChanged).Contains(uint32(pos))
}

// recall restores the samples from the shard's record of their paths.
func (s *search) recall() {
	q, traced := s.q, roaring.New()
	s.seen[mute].Or(s.shows(ledger.NoAnswer))
	s.seen[elsewhere].Or(s.shows(ledger.Superseded))
	for _, state := range []ledger.State{ledger.Changed, ledger.Unchanged, ledger.InferredChanged} {
		for pos := range roaring.Values(s.shows(state)) {
			d := s.tree.Dest(routeset.Pos(pos))
			if state != ledger.InferredChanged {
				s.recallSample(pos, state == ledger.Changed)
			}
			measured, _ := s.v.Routes.Times(d)
			if imported, _ := s.v.Routes.Imported(d); !imported && measured >= q.event.Began.Add(-memory) && (state != ledger.Unchanged || s.leftByEvent(d)) {
				traced.Add(uint32(d))
			}
		}
	}
	var since []routeset.Dest
	for d := range routeset.Dests(traced) {
		if measured, _ := s.v.Routes.Times(d); measured >= q.event.Began {
			since = append(since, d)
		} else if !s.inferred(d) {
			s.recallRoutes([]routeset.Dest{d}, measured-1)
		}
	}
	s.recallRoutes(since, q.event.Began-1)
}

func (s *search) recallSample(pos uint32, hasMoved bool) {
	d := s.tree.Dest(routeset.Pos(pos))
	if !hasMoved {
		_, checked := s.v.Routes.Times(d)
		s.stays[routeset.Pos(pos)] = look{at: checked, ttl: route.MaxHops} // the TTL is not on record
		s.seen[stayed].Add(pos)
		return
	}
	s.seen[moved].Add(pos)
	s.q.panel.offer(s.v, d)
}

// recallRoutes restores the routes that traced paths had at a time. If they cannot be read, reclaim tries again.
// A probe that was held against the stored route instead would find that such a path had stayed.
func (s *search) recallRoutes(dests []routeset.Dest, at route.Time) {
	q, v := s.q, s.v
	_ = q.p.state.RoutesAt(v.VantagePoint, dests, at, func(d routeset.Dest, earlier route.Trace) {
		before := earlier.Route
		if o := q.p.owner(v, d); o != nil && o.event.Began < q.event.Began && earlier.At < o.event.Began {
			if guess := o.guess(before, 0, route.Silent); guess.Found {
				before = guess.Route
			}
		}
		stored, _ := v.Routes.Route(d, nil)
		if q.p.same(before, stored) {
			return
		}
		if s.inferred(d) {
			if !slices.ContainsFunc(before.Hops, func(h route.Addr) bool { return q.hops[h].left > 0 && !stored.Crosses(h) }) {
				return // something else has changed it
			}
			pos, _ := s.tree.Pos(d)
			s.recallSample(uint32(pos), true)
			s.hush(d)
		}
		s.before[d] = before
	})
}

package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/detour"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// inquiry is one shard's work on one round of an event.
type inquiry struct {
	p     *Planner
	event *event.Event
	live  bool
	slot  slot

	searches []*search // by vantage point; nil where no path is in question
	// leads holds true for the hops that moved paths have left, and false for the ends of their zones.
	leads    map[route.Addr]bool
	ends     []event.End
	pools    map[signature]*pool
	poolList []*pool
	// failed holds the hops that the rules rest on.
	failed []route.Addr
	// proved holds the hops of each rule that is sure enough to tell other shards.
	proved [][]route.Addr
	// yield is the share of the other sampled pools in which anything moved.
	yield float64
	// expected is the paths that the pools with enough moved samples are thought to have moved.
	expected int
	ruled    route.Time
	byLead   map[route.Addr][]*pool
	hops     map[route.Addr]hopRecord
	networks map[route.ASN]hopRecord
	belief   *belief
	ages     ages
	notes    notes
	panel    panel

	following following

	deviations []deviation

	// version goes up with everything that could change a search's assessment, and surprised is the last
	// time that a reply went against one.
	version   uint64
	surprised route.Time
	opened    route.Time
	wake      route.Time
	spread    route.Time

	// staleness goes up with each adopted change that looks like a correction, and down with the others.
	staleness int
	// lessons counts the traces that hops rests on.
	lessons int
	// movedOrigins holds the first few origins of which a path moved, and behind the ASes whose origins are suspect.
	movedOrigins []origin
	behind       map[route.ASN][]origin
	felt         int
	distrusted   map[route.Addr]bool
	sighted      map[uint64]bool
	update       shard.EventUpdate
	told         shard.EventUpdate
	tally        event.Tally
	tallied      route.Time
	published    bool
	// resuming is set while the samples of an earlier leader are sorted into groups.
	resuming bool
	// heard holds the hops that have answered on its paths since they moved.
	heard map[route.Addr]bool
	firm  bool
}

// hopRecord counts the event's traced paths by what they did with a hop.
type hopRecord struct {
	left, kept, joined int32
	// origins holds the first few origins, plus one, whose paths left it.
	origins [3]origin
}

func newInquiry(p *Planner, e *event.Event, now route.Time) *inquiry {
	blank := *e
	blank.Leads, blank.Causes, blank.Notes = nil, nil, nil
	return &inquiry{
		p: p, event: &blank, live: true, opened: now, surprised: now, told: shard.EventUpdate{Leads: -1},
		leads: map[route.Addr]bool{}, pools: map[signature]*pool{}, byLead: map[route.Addr][]*pool{},
		hops: map[route.Addr]hopRecord{}, networks: map[route.ASN]hopRecord{}, sighted: map[uint64]bool{},
		distrusted: map[route.Addr]bool{},
	}
}

// ledger returns the committed account of this round, or nil.
func (q *inquiry) ledger() *shard.EventLedger {
	if l := q.p.state.Event(q.event.ID); l != nil && l.Round == q.event.Round && !l.Closed {
		return l
	}
	return nil
}

func (q *inquiry) learn(now route.Time, e *event.Event) {
	was := q.event
	q.event = e
	for i := len(was.Leads); i < len(e.Leads); i++ {
		lead := e.Leads[i]
		if q.leads[lead.Hop] = !lead.Kept; lead.Kept {
			q.ends = append(q.ends, event.End{Hop: lead.Hop, Join: lead.Join})
		}
		q.p.inquiries.byLead[lead.Hop] = append(q.p.inquiries.byLead[lead.Hop], q)
	}
	q.readNotes(now)
	if len(e.Rules) > len(was.Rules) {
		q.touch(now)
	}
	if e.Spread > was.Spread {
		q.ages.unsettle(e.Spread)
		q.touch(now)
	}
	if slices.EqualFunc(was.Causes, e.Causes, slices.Equal) {
		return
	}
	q.p.inquiries.index(q, was.Causes, e.Causes)
	for _, ch := range q.p.triage.recent {
		if ch.placed || ch.key.At < e.Began.Add(-event.Hindsight) {
			continue
		}
		if fit := ch.marks.Fit(e.Causes); fit == event.Whole && q.p.triage.latest[path{ch.v, ch.key.Dest}] == ch && (q.vouches(fit) && ch.key.At >= e.Began.Add(-resendAfter) || !q.p.corrects(ch)) {
			q.adopt(now, ch)
		}
	}
}

// touch says that the searches have something new to assess.
func (q *inquiry) touch(now route.Time) {
	q.version++
	q.wake = min(q.wake, now)
}

// revisit has a vantage point's search assessed again, from the ledger if its tree was replaced.
func (q *inquiry) revisit(now route.Time, v *vantage, replanted bool) {
	if replanted {
		if s := q.existing(v); s != nil {
			s.close()
			q.searches[v.Index] = nil
			q.search(v).before = s.before
			for _, d := range append(s.dests(&s.aside), s.strays...) {
				q.search(v).putAside(d)
			}
		}
		q.refollow(v)
	}
	if s := q.existing(v); s != nil {
		s.dirty, q.wake = true, min(q.wake, now)
	}
}

func (q *inquiry) existing(v *vantage) *search {
	if v.Index >= len(q.searches) {
		return nil
	}
	return q.searches[v.Index]
}

func (q *inquiry) search(v *vantage) *search {
	if grow := v.Index + 1 - len(q.searches); grow > 0 {
		q.searches = append(q.searches, make([]*search, grow)...)
	}
	if q.searches[v.Index] == nil {
		q.searches[v.Index] = newSearch(q, v)
	}
	return q.searches[v.Index]
}

// traced reports whether the path has been traced since the event moved it.
func (q *inquiry) traced(v *vantage, d routeset.Dest) bool {
	s := q.existing(v)
	if s == nil {
		return false
	}
	_, ok := s.before[d]
	return ok
}

// converging reports whether routers may still be switching.
func (q *inquiry) converging(now route.Time) bool {
	return now.Sub(max(q.event.Began, q.event.Spread, q.spread)) < 6*time.Second && now.Sub(q.event.Began) < 2*time.Minute
}

// starving is how long an inquiry may be passed over for lack of time.
const starving = 2 * time.Second

// step assesses the searches that are due, and passes on what changed.
func (q *inquiry) step(now route.Time) {
	q.watchForUndo(now)
	q.settleDeviations(now)
	q.deferOverdue(now)
	if now >= q.wake && !q.resuming && (!q.p.spent() || now.Sub(q.wake) > starving && !q.p.late()) {
		q.wake = math.MaxInt64
		var due []*search
		for _, s := range q.searches {
			if s != nil && s.due(now) <= now {
				s.reclaimAside(now)
				s.count()
				q.p.pause()
				due = append(due, s)
			}
		}
		slices.SortStableFunc(due, func(a, b *search) int { return cmp.Compare(a.assessed, b.assessed) })
		if len(due) > 0 && now.Sub(q.ruled) >= time.Duration(len(q.poolList))*50*time.Microsecond {
			q.ruled = now
			q.findRules()
		}
		for i, s := range due {
			if i == 0 || !q.p.spent() {
				s.assess(now)
				q.p.pause()
			}
		}
		q.sum(now)
		q.firmUp(now)
	}
	u := q.update
	if len(u.Moves)+len(u.Detours) > 0 || u.Leads != q.told.Leads || u.Missing != q.told.Missing {
		u.ID, u.Round, q.published = q.event.ID, q.event.Round, true
		q.p.decisions.Events = append(q.p.decisions.Events, u)
		q.update.Moves, q.update.Detours = nil, nil
		q.told = q.update
	}
	q.report(now)
}

// sum totals the searches.
func (q *inquiry) sum(now route.Time) {
	paths, missing, covered := 0, 0.0, true
	for _, s := range q.searches {
		if s != nil {
			paths, missing, covered = paths+s.paths, missing+s.missing, covered && !s.widened
			q.wake = min(q.wake, s.due(now))
		}
	}
	if covered {
		q.update.Leads = max(q.update.Leads, q.following.covered)
	}
	q.update.Missing, q.panel.paths = int(math.Round(missing)), paths
}

// report sends the catalog a tally when there is news.
func (q *inquiry) report(now route.Time) {
	t := event.Tally{Event: q.event.ID, Round: q.event.Round, Paths: q.panel.paths, Expected: q.expected, Stirred: q.panel.stirred, Spread: q.spread, Notes: q.notes.out}
	t.Back, t.Away = q.panel.count(now)
	last := q.tally
	urgent := len(t.Notes) > 0 || len(q.proved) > len(last.Rules) || t.Back+t.Away > 0 || t.Stirred > q.event.Stirred.Add(time.Second) || t.Spread > q.event.Spread.Add(time.Second)
	grown := math.Abs(float64(t.Paths-last.Paths)) > 0.1*float64(last.Paths) || t.Expected > 2*last.Expected
	if since := now.Sub(q.tallied); since < 300*time.Millisecond || !urgent && !grown {
		return
	}
	t.Dead, t.Rules = slices.Clone(q.failed), q.proved
	q.p.report.Tallies = append(q.p.report.Tallies, t)
	q.tally, q.tallied, q.notes.out = t, now, nil
}

// guess predicts a path's route from the event's detours.
func (q *inquiry) guess(before route.Route, ttl int, hop route.Addr) detour.Guess {
	if l := q.ledger(); l != nil {
		return l.Detours.Guess(before, ttl, hop)
	}
	return detour.Guess{}
}

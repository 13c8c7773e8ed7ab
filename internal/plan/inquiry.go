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

const never route.Time = math.MaxInt64

// inquiry is one shard's work on one round of an event.
type inquiry struct {
	p     *Planner
	event *event.Event
	live  bool
	slot  slot

	searches []*search // by vantage point; nil where no path is in question
	// leads holds true for the hops that moved paths have left, and false for holes. The searches cover the first followed.
	leads    map[route.Addr]bool
	followed int
	led      route.Time
	// pursued holds the marks of its causes that have been followed, each with the size at which the event can afford
	// the vantage points that were left out. beside holds the other addresses of their routers.
	pursued map[event.Mark]int
	beside  []route.Addr
	// near holds addresses of the routers at both ends of those links, until the catalog has been told.
	near []route.Addr
	// crossed holds the borders among them.
	crossed event.Marks
	// entered holds the ASes whose origins are suspect, and thinned how sparsely the event's own origin is scouted.
	entered []route.ASN
	thinned int

	// fare is what each of its probes costs of a hop's allowance.
	fare float32

	model    model
	belief   belief
	settling settling
	notes    notes
	panel    panel
	roll     roll

	// lessons counts the traces that hops and networks rest on, and reshaped those of them whose length changed.
	lessons, reshaped int
	hops              map[route.Addr]hopRecord
	networks          map[route.ASN]hopRecord
	// heard holds the hops that have answered on its paths since they moved.
	heard map[route.Addr]bool
	// questioned holds when a deviation last put each hop of a detour in question.
	deviations []deviation
	questioned map[route.Addr]route.Time
	// staleness goes up with each adopted change that looks like a correction, and down with the others.
	staleness int
	// letDown is the recent share of the paths that it reported whose trace then showed some other change.
	letDown    float32
	distrusted map[route.Addr]bool
	// sighted holds the zones that the catalog has been told of, and typical counts the changes that could have been.
	sighted map[uint64]bool
	typical int

	// version goes up with everything that could change a search's assessment, and surprised is the last time that
	// something unexpected was found. Pending paths must be deferred by deadline.
	version                           uint64
	opened, surprised, wake, deadline route.Time
	// barDue is when the bar and the decisive leads may next be worked out.
	barDue route.Time

	update, told shard.EventUpdate
	tally        event.Tally
	tallied      route.Time
	published    bool
}

// hopRecord counts the event's traced paths by what they did with a hop.
type hopRecord struct{ left, kept, joined int32 }

func newInquiry(p *Planner, e *event.Event, now route.Time) *inquiry {
	blank := *e
	blank.Leads, blank.Causes, blank.Notes = nil, nil, nil
	return &inquiry{
		p: p, event: &blank, live: true, opened: now, surprised: now, told: shard.EventUpdate{Leads: -1},
		model: newModel(), belief: newBelief(), leads: map[route.Addr]bool{}, pursued: map[event.Mark]int{},
		hops: map[route.Addr]hopRecord{}, networks: map[route.ASN]hopRecord{}, sighted: map[uint64]bool{},
		distrusted: map[route.Addr]bool{}, questioned: map[route.Addr]route.Time{},
	}
}

// ledger returns the committed account of this round, or nil.
func (q *inquiry) ledger() *shard.EventLedger {
	if l := q.p.state.Event(q.event.ID); l != nil && l.Round == q.event.Round && !l.Closed {
		return l
	}
	return nil
}

// admits reports whether the event can concern a destination.
func (q *inquiry) admits(d routeset.Dest) bool {
	return q.event.Origin == 0 || q.event.Admits(q.p.origins.asOf(d))
}

func (q *inquiry) learn(now route.Time, e *event.Event) {
	was := q.event
	q.event = e
	for _, lead := range e.Leads[len(was.Leads):] {
		q.leads[lead.Hop] = !lead.Hole
		q.p.inquiries.byLead[lead.Hop] = append(q.p.inquiries.byLead[lead.Hop], q)
	}
	if e.Began < was.Began {
		// Paths that had seemed to leave a lead before the event now left it afterwards.
		for _, lead := range e.Leads[:q.followed] {
			q.mentionDeparted(now, lead)
		}
	}
	q.fare = q.p.fare(e.Loads)
	if !slices.Equal(was.Counts, e.Counts) {
		q.touch(now)
	}
	q.readNotes(now)
	q.unsettle(now, e.Spread, e.Unsettled)
	if slices.EqualFunc(was.Causes, e.Causes, slices.Equal) {
		return
	}
	q.p.inquiries.index(q, was.Causes, e.Causes)
	q.touch(now)
	for _, ch := range q.p.triage.recent {
		if ch.placed || ch.unsteady && q.frail() || ch.key.At < e.Began.Add(-event.Hindsight) || !q.admits(ch.key.Dest) {
			continue
		}
		if fit := ch.marks.Fit(e.Causes); fit == event.Whole && q.p.triage.latest[path{ch.v, ch.key.Dest}] == ch && (q.vouches(fit) && ch.key.At >= e.Began.Add(-resendAfter) || !q.p.corrects(ch)) {
			q.ifSteady(now, ch, q.adopt)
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
			for _, d := range slices.AppendSeq(s.strays, routeset.Dests(s.dests(s.unlisted()))) {
				q.search(v).list(d)
			}
		}
		for _, lead := range q.event.Leads[:q.followed] {
			q.followAt(v, lead)
		}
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
		q.searches[v.Index].resume()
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

// starving is how long an inquiry may be passed over for lack of time.
const starving = 2 * time.Second

// step assesses the searches that are due, and passes on what changed.
func (q *inquiry) step(now route.Time) {
	q.watchForUndo(now)
	q.settleDeviations(now)
	q.deferOverdue(now)
	q.callRoll(now)
	if now >= q.wake && (!q.p.spent() || now.Sub(q.wake) > starving && !q.p.late()) {
		q.assessDue(now)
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

func (q *inquiry) assessDue(now route.Time) {
	q.followCause(now)
	q.refit(now)
	var due []*search
	for _, s := range q.searches {
		if s != nil && s.due() <= now {
			due = append(due, s)
		}
	}
	slices.SortStableFunc(due, func(a, b *search) int { return cmp.Compare(a.assessed, b.assessed) })
	if len(due) > 0 && now >= q.barDue {
		q.barDue = now.Add(min(now.Sub(q.opened)/40, time.Second))
		epoch, _, _ := q.epoch(now)
		q.setBar(epoch)
		q.markDecisive()
	}
	for i, s := range due {
		if i == 0 || !q.p.spent() {
			s.assess(now)
			q.p.pause()
		}
	}
	paths, missing, covered := 0, 0.0, true
	q.wake = never
	for _, s := range q.searches {
		if s != nil {
			paths, missing, covered = paths+s.paths, missing+s.missing, covered && !s.widened
			q.wake = min(q.wake, s.due())
		}
	}
	if covered && q.p.departures.whole() {
		q.update.Leads = max(q.update.Leads, q.followed)
	}
	q.update.Missing, q.panel.paths = int(math.Round(missing)), paths
}

// report sends the catalog a tally when there is news.
func (q *inquiry) report(now route.Time) {
	if now.Sub(q.tallied) < 250*time.Millisecond {
		return
	}
	e := q.event
	t := event.Tally{Event: e.ID, Round: e.Round, Paths: q.panel.paths, Missing: q.update.Missing, Stirred: q.panel.stirred, Spread: q.settling.spread, Unsettled: q.settling.unsettled, Notes: q.notes.out}
	t.Back, t.Away = q.panel.count(now)
	t.Counts = q.counts()
	urgent := len(t.Notes)+len(q.near) > 0 || !slices.Equal(t.Counts, q.tally.Counts) || t.Back+t.Away > 0 || t.Stirred > e.Stirred.Add(time.Second) || t.Unsettled > e.Unsettled ||
		now.Sub(e.Began) < memory && now.Sub(q.tallied) > 2*time.Second && t.Paths > 0
	grown := math.Abs(float64(t.Paths-q.tally.Paths)) > 0.1*float64(q.tally.Paths) || t.Missing > 2*q.tally.Missing+t.Paths+leadFloor
	if urgent || grown {
		t.Dead, t.Within, t.Ends, q.near = q.dead(), q.within(), q.near, nil
		q.p.report.Tallies = append(q.p.report.Tallies, t)
		q.tally, q.tallied, q.notes.out = t, now, nil
	}
}

// within returns a larger event, begun at about the same time, that expects most of the paths which this one has seen move.
func (q *inquiry) within() event.ID {
	const asked = 8
	if len(q.panel.members) < 3 || q.p.state.Now().Sub(q.event.Began) > memory {
		return 0
	}
	for _, o := range q.p.inquiries.large {
		together := q.event.Began < max(o.event.Began, o.settling.unsettled).Add(event.Hindsight) && o.event.Began < max(q.event.Began, q.settling.unsettled).Add(event.Hindsight)
		// However long routing seems to converge, something sizeable that begins well after is an event of its own.
		late := q.event.Began.Sub(o.event.Began) > slowest && 10*q.event.Paths > o.event.Paths
		if !o.live || o.event.Origin != 0 || o.event.Paths <= q.event.Paths || !together || late {
			continue
		}
		expected, members := 0, q.panel.members[:min(len(q.panel.members), asked)]
		for _, m := range members {
			if s := o.existing(m.v); s != nil && s.likelihood(m.dest) > 0.5 {
				expected++
			}
		}
		if 4*expected >= 3*len(members) {
			return o.event.ID
		}
	}
	return 0
}

// guess predicts a path's route from the event's detours.
func (q *inquiry) guess(before route.Route, ttl int, hop route.Addr) detour.Guess {
	if l := q.ledger(); l != nil {
		return l.Detours.Guess(before, ttl, hop)
	}
	return detour.Guess{}
}

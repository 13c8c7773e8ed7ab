package plan

import (
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// mail is what passes between the planner and the pool.
type mail struct {
	next pool.Report
	// unheard is the report that got no answer. It is sent again as it was, so that the pool counts nothing twice.
	unheard *pool.Report
	number  uint64
	cursor  pool.Cursor
	// heard is when the pool last answered.
	heard route.Time
	// tallied holds the events whose size this pool has been told.
	tallied map[event.ID]bool
	// early holds the bulletins on sites that the catalog has not brought yet.
	early []earlyBulletin
}

type earlyBulletin struct {
	pool.Bulletin
	at route.Time
}

const (
	// mostUnsent bounds what waits while the pool is away. It is soft state, and the shard carries on alone.
	mostUnsent = 1 << 14
	// sharedFrom paths on, shards share an event's traces. Most smaller ones are background, and a thousand are open at any time.
	sharedFrom = 300
	// catalogLag is far longer than a shard may lead without hearing from the catalog.
	catalogLag = 10 * time.Second
)

func newest[T any](items []T, n int) []T { return items[max(len(items)-n, 0):] }

// Report returns what the pool has yet to hear. Each is followed by one Hear.
func (p *Planner) Report(now route.Time) *pool.Report {
	m := &p.mail
	m.next.Sightings = newest(m.next.Sightings, mostUnsent/64)
	b := &m.next.Bulletin
	b.Samples, b.Lessons, b.Forks = newest(b.Samples, mostUnsent), newest(b.Lessons, mostUnsent/64), newest(b.Forks, mostUnsent/16)
	if m.unheard != nil {
		return m.unheard
	}
	r := m.next
	m.next, m.number = pool.Report{}, m.number+1
	r.Shard, r.Planner, r.Number, r.Heard = p.cfg.Shard, uint64(p.cfg.FirstOrder), m.number, m.cursor
	r.Loads = p.cap.Report(now)
	for _, v := range p.vantages {
		if !v.offline && v.budget > 0 {
			r.Vantages, r.Paths, r.Budget = r.Vantages+1, r.Paths+int(v.Routes.Tracked().GetCardinality()), r.Budget+v.budget
		} else if v.Heard != 0 {
			r.Resting += int(v.Routes.Tracked().GetCardinality())
		}
	}
	p.rolls = slices.DeleteFunc(p.rolls, func(roll *roll) bool {
		if roll.news {
			a := roll.answer
			a.Rolls, roll.news = slices.Clone(a.Rolls), false
			r.Answers = append(r.Answers, a)
		}
		return now.Sub(roll.began) > 2*pool.CallLife
	})
	for _, e := range p.dossiers {
		if e.learner != nil && len(e.inquiries) > 0 && e.size() >= sharedFrom {
			for _, way := range newest(e.learner.News(), mostUnsent/64) {
				r.Bulletin.Detours = append(r.Bulletin.Detours, pool.Detour{Site: e.inquiries[0].ID, Way: way})
			}
		}
		if (e.Status == event.Forming || e.stirring(now)) && e.stalled(now) {
			r.Stalled = append(r.Stalled, e.ID)
		}
		if e.stirring(now) && e.unanswerable() {
			r.Unanswerable = append(r.Unanswerable, e.ID)
		}
		if e.untold || !m.tallied[e.ID] {
			r.Tallies, m.tallied[e.ID] = append(r.Tallies, e.tally()), true
		}
	}
	if r.Upgraded = p.state.Follows(roster.SecondVersion); !r.Upgraded {
		r.KeepToFirstVersion()
	}
	return &r
}

// Hear takes the pool's answer to a report, or nil if none came.
func (p *Planner) Hear(now route.Time, sent *pool.Report, news *pool.News) {
	m := &p.mail
	if m.unheard = nil; news == nil {
		m.unheard = sent
		return
	}
	p.noteNews(now)
	if news.Cursor.Pool != m.cursor.Pool {
		clear(m.tallied)
	}
	m.cursor = news.Cursor
	p.noteBudgets(sent.Budget, news.Budget)
	p.cap.Divide(sent.Loads, news.Loads)
	for _, b := range news.Bulletins {
		p.read(now, b, now)
		p.pause()
	}
	for _, call := range news.Calls {
		p.callRoll(now, call)
		p.pause()
	}
	for _, q := range news.Questions {
		m.next.Replies = append(m.next.Replies, p.reply(q))
		p.pause()
	}
	for _, id := range news.Stirring {
		if e := p.dossier(id); e != nil {
			e.stir(now)
		}
	}
}

// read takes in another shard's bulletin.
func (p *Planner) read(now route.Time, b pool.Bulletin, came route.Time) {
	var rest pool.Bulletin
	for _, fork := range b.Forks {
		p.takeFork(now, fork)
	}
	for i, l := range b.Lessons {
		if q := p.sites[l.Site]; q != nil {
			q.study(&b.Lessons[i])
		} else {
			rest.Lessons = append(rest.Lessons, l)
		}
	}
	for _, d := range b.Detours {
		if q := p.sites[d.Site]; q != nil {
			q.e.routes().Hear(d.Way)
		} else {
			rest.Detours = append(rest.Detours, d)
		}
	}
	for _, o := range b.Origins {
		if q := p.sites[o.Site]; q == nil {
			rest.Origins = append(rest.Origins, o)
		} else if d, ok := p.table.DestOf(o.Dest); ok {
			q.e.auditOrigin(d)
		}
	}
	for _, s := range b.Samples {
		if q := p.sites[s.Site]; q == nil {
			rest.Samples = append(rest.Samples, s)
		} else if d, ok := p.table.DestOf(s.Dest); ok {
			q.count(q.model.Row(s.Source, s.Leg), d, s.At, s.Moved, s.Fair)
		}
	}
	if len(rest.Samples)+len(rest.Lessons)+len(rest.Detours)+len(rest.Origins) > 0 && now.Sub(came) < catalogLag {
		p.mail.early = append(p.mail.early, earlyBulletin{rest, came})
	}
	p.work += uint64(4 * len(b.Samples))
}

// readEarly goes back to the bulletins that came before their sites.
func (p *Planner) readEarly(now route.Time) {
	early := p.mail.early
	p.mail.early = nil
	for _, b := range early {
		p.read(now, b.Bulletin, b.at)
	}
}

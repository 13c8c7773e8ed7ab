package plan

import (
	"time"

	"changewatch.dev/changewatch/internal/plan/alike"
	"changewatch.dev/changewatch/internal/plan/locate"
	"changewatch.dev/changewatch/internal/plan/pool"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// mail is what passes between the planner and the pool.
type mail struct {
	// unheard is the report that got no answer. It is sent again as it was, so that the pool counts nothing twice.
	unheard *pool.Report
	number  uint64
	cursor  pool.Cursor
	// tallied holds the events whose size this pool has been told.
	tallied map[event.ID]bool
	// early holds the bulletins on sites that the catalog has not brought yet.
	early    []earlyBulletin
	sortings alike.Shard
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

// Report returns what the pool has yet to hear. Each is followed by one Hear.
func (p *Planner) Report(now route.Time) *pool.Report {
	m := &p.mail
	p.term.Outbox.Sightings = term.Newest(p.term.Outbox.Sightings, mostUnsent/64)
	b := &p.term.Outbox.Bulletin
	b.Samples, b.Lessons, b.Forks = term.Newest(b.Samples, mostUnsent), term.Newest(b.Lessons, mostUnsent/64), term.Newest(b.Forks, mostUnsent/16)
	b.Zones = term.Newest(b.Zones, mostUnsent/64)
	if m.unheard != nil {
		return m.unheard
	}
	r := p.term.Outbox
	p.term.Outbox, m.number = pool.Report{}, m.number+1
	r.Shard, r.Planner, r.Number, r.Heard = p.term.Shard, uint64(p.cfg.FirstOrder), m.number, m.cursor
	r.Sortings = m.sortings.Offer(p.term.Atlas.Sorting())
	p.spend.ReportLoads(now, &r)
	for _, v := range p.scene.Vantages() {
		if !v.Offline() && v.Budget() > 0 {
			r.Vantages, r.Paths, r.Budget = r.Vantages+1, r.Paths+int(v.Routes.Tracked().GetCardinality()), r.Budget+v.Budget()
		} else if v.Heard != 0 {
			r.Resting += int(v.Routes.Tracked().GetCardinality())
		}
	}
	p.triage.AnswerRolls(now, &r)
	for _, round := range p.scene.Live() {
		e := p.dossiers[round]
		if len(round.Sites()) > 0 && e.Size() >= sharedFrom {
			for _, way := range term.Newest(e.NewDetours(), mostUnsent/64) {
				r.Bulletin.Detours = append(r.Bulletin.Detours, pool.Detour{Site: round.Sites()[0].ID, Way: way})
			}
		}
		if (e.Status == event.Forming || e.Stirring(now)) && e.Stalled(now) {
			r.Stalled = append(r.Stalled, e.ID)
		}
		if e.Stirring(now) && e.Unanswerable() {
			r.Unanswerable = append(r.Unanswerable, e.ID)
		}
		if e.Untold() || !m.tallied[e.ID] {
			r.Tallies, m.tallied[e.ID] = append(r.Tallies, e.tally()), true
		}
	}
	r.Origins, r.Third = p.term.Atlas.Origins(), p.term.State.Follows(roster.ThirdVersion)
	return &r
}

// Hear takes the pool's answer to a report, or nil if none came.
func (p *Planner) Hear(now route.Time, sent *pool.Report, news *pool.News) {
	m := &p.mail
	if m.unheard, p.term.PoolAway = nil, news == nil && sent != nil; news == nil {
		if m.unheard = sent; sent != nil {
			sent.Sortings.Sorting = nil // its bulk may be why, and the pool will ask again
		}
		return
	}
	p.triage.NoteNews(now)
	p.term.PoolHeard = now
	if news.Cursor.Pool != m.cursor.Pool {
		clear(m.tallied)
	}
	m.cursor = news.Cursor
	m.sortings.Hear(news.Sortings)
	p.spend.DivideCap(sent, news)
	for _, b := range news.Bulletins {
		p.read(now, b, now)
		p.term.Pause()
	}
	for _, call := range news.Calls {
		p.triage.CallRoll(now, call)
		p.term.Pause()
	}
	for _, q := range news.Questions {
		p.term.Outbox.Replies = append(p.term.Outbox.Replies, p.replyTo(q))
		p.term.Pause()
	}
	p.scene.SetHomeless(news.Homeless)
	for _, id := range news.Stirring {
		if e := p.find(id); e != nil {
			e.Stir(now)
		}
	}
}

// read takes in another shard's bulletin.
func (p *Planner) read(now route.Time, b pool.Bulletin, came route.Time) {
	var rest pool.Bulletin
	for _, fork := range b.Forks {
		p.evidence.TakeFork(now, fork)
	}
	for i, l := range b.Lessons {
		if q := p.sites.InquiryInto(l.Site); q != nil {
			q.Study(&b.Lessons[i])
		} else {
			rest.Lessons = append(rest.Lessons, l)
		}
	}
	for _, d := range b.Detours {
		if q := p.sites.InquiryInto(d.Site); q != nil {
			p.dossiers[q.Site.Footprint()].Routes().Hear(d.Way)
		} else {
			rest.Detours = append(rest.Detours, d)
		}
	}
	for _, o := range b.Origins {
		if q := p.sites.InquiryInto(o.Site); q == nil {
			rest.Origins = append(rest.Origins, o)
		} else if d, ok := p.term.Table.DestOf(o.Dest); ok {
			p.dossiers[q.Site.Footprint()].search.AuditOrigin(d)
		}
	}
	for _, z := range b.Zones {
		if q := p.sites.InquiryInto(z.Site); q != nil {
			p.dossiers[q.Site.Footprint()].search.AddZone(z)
		} else {
			rest.Zones = append(rest.Zones, z)
		}
	}
	for _, s := range b.Samples {
		if q := p.sites.InquiryInto(s.Site); q == nil {
			rest.Samples = append(rest.Samples, s)
		} else if d, ok := p.term.Table.DestOf(s.Dest); ok {
			q.Hear(d, s)
		}
	}
	if len(rest.Samples)+len(rest.Lessons)+len(rest.Detours)+len(rest.Origins)+len(rest.Zones) > 0 && now.Sub(came) < catalogLag {
		p.mail.early = append(p.mail.early, earlyBulletin{rest, came})
	}
	p.term.Worked(uint64(4 * len(b.Samples)))
}

// readEarly goes back to the bulletins that came before their sites.
func (p *Planner) readEarly(now route.Time) {
	early := p.mail.early
	p.mail.early = nil
	for _, b := range early {
		p.read(now, b.Bulletin, b.at)
	}
}

// replyTo tells the pool what the shard knows of some hops, for locating an event.
func (p *Planner) replyTo(q *pool.Question) pool.Reply {
	r := pool.Reply{Event: q.Event, Asked: q.Asked}
	for _, hop := range q.Hops {
		id := p.term.Atlas.ID(hop)
		r.Hops = append(r.Hops, locate.Hop{Paths: p.term.Atlas.Paths(id), Heard: p.evidence.Heard(hop), Aliases: p.term.Atlas.Aliases(id)})
	}
	return r
}

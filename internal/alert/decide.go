package alert

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/outage"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/event"
)

const (
	// overlap is how far a Look reaches back before the last one, since an event's end is dated before it is stored.
	overlap = time.Minute
	// updateEvery spaces the updates of one alert, and refreshEvery the changes to its text that nobody is told of.
	updateEvery  = time.Minute
	refreshEvery = 30 * time.Second
	// keepAlerts outlasts the time in which an undone event can happen again.
	keepAlerts = 2 * event.SettleAfter
	// KeepLetters is the least that a notice waits for a webhook.
	KeepLetters = 3 * 24 * time.Hour
	// longBreak is a time without looks after which that wait starts again.
	longBreak = 15 * time.Minute
)

// Alert is one event that a rule has matched, over all its rounds, an outage, some vantage points that fell silent together, or some foreign routes.
type Alert struct {
	// ID is the event that raised it, and Event the one that it follows, which differs after a merge. An outage may have none, or none yet.
	ID     uint64     `cbor:"1,keyasint"`
	Event  uint64     `cbor:"2,keyasint"`
	Round  uint32     `cbor:"3,keyasint"`
	Rules  []string   `cbor:"4,keyasint"`
	Opened route.Time `cbor:"5,keyasint"`
	Closed route.Time `cbor:"6,keyasint,omitempty"`
	// Ended is when the last round ended that was seen to, and Lull the longest wait between two rounds.
	Ended route.Time    `cbor:"7,keyasint,omitempty"`
	Lull  time.Duration `cbor:"8,keyasint,omitempty"`
	// To are the webhooks that were told of the opening, and Told what they last heard.
	To          []string                 `cbor:"9,keyasint,omitempty"`
	Told        told                     `cbor:"10,keyasint"`
	Description Stored[*api.Description] `cbor:"11,keyasint"`
	Hearing     Hearing                  `cbor:"12,keyasint,omitempty"`
	// Postings are by rule.
	Postings map[string]Posting `cbor:"13,keyasint,omitempty"`
	// CutOff counts the paths that alone hold it, once its event is over. Shards are those of every Sight and Outage.
	CutOff uint32 `cbor:"14,keyasint,omitempty"`
	Shards []int  `cbor:"15,keyasint,omitempty"`
	// Mended says that CutOff has fallen to zero.
	Mended bool `cbor:"16,keyasint,omitempty"`
	// Witnesses are by rule, and are kept while it fires. They begin at cluster version 2.
	Witnesses map[string]Witnesses `cbor:"17,keyasint,omitempty"`
	// Unresolved are the Alertmanagers that have yet to accept its closing. It fires there for days if they never do.
	Unresolved []string `cbor:"19,keyasint,omitempty"`
	// Reopened says that it is only the record of an alert that closed to open again.
	Reopened bool `cbor:"25,keyasint,omitempty"`
	// Claim is set once it has told of an outage, and Parts are the other events that have had those paths.
	Claim *outage.Claim `cbor:"28,keyasint,omitempty"`
	Parts []uint64      `cbor:"29,keyasint,omitempty"`
	// Spread and Breaks are as release 0.4.0 stored them, which also used the keys 21, 23, 26 and 27.
	Spread *Spread  `cbor:"18,keyasint,omitempty"`
	Breaks []string `cbor:"20,keyasint,omitempty"`
	// Unheard are the vantage points that it is about, if it follows no event.
	Unheard []string `cbor:"24,keyasint,omitempty"`
	// Foreign is set if it is about routes in BGP.
	Foreign *Foreign `cbor:"30,keyasint,omitempty"`
}

type told struct {
	At          route.Time `cbor:"1,keyasint"`
	Paths       uint32     `cbor:"2,keyasint"`
	Unreachable uint32     `cbor:"3,keyasint"`
	// Round is the last that they heard of, and Hops all that they have heard blamed.
	Round uint32   `cbor:"4,keyasint,omitempty"`
	Hops  []string `cbor:"5,keyasint,omitempty"`
}

// Look is what the cluster said of events at one time.
type Look struct {
	At route.Time
	// Events holds those that match a rule, those that a firing alert follows, and those that a window may cover.
	Events []*Sight
	// Merged leads from events that firing alerts follow to those that they have joined.
	Merged map[uint64]uint64
	// Partial says that it lacks the paths of the Silent shards, or some event that could not be read.
	Partial bool
	Silent  []int
	// Resumed is since when this server has looked without a break, and LastSilent when it has found each shard silent since.
	Resumed    route.Time
	LastSilent map[int]route.Time
	// RollCall is nil if it could not be taken.
	RollCall RollCall
	// Tracked is as in State.
	Tracked map[string]uint32
	// Mixed says that servers of the last release may still lead.
	Mixed bool
	// Outages has each new one, and that of each firing alert under each rule that it speaks for.
	Outages []*Outage
	// Lost are the alerts with no event whose shards have lost paths, of which nothing shows that they are back.
	Lost []uint64
}

func (l *Look) sight(id uint64) *Sight {
	if i := slices.IndexFunc(l.Events, func(s *Sight) bool { return s.Event.GetId() == id }); i >= 0 {
		return l.Events[i]
	}
	return nil
}

func (l *Look) description(id uint64) *api.Description {
	return cmp.Or(l.sight(id), &Sight{}).Description
}

// Sight is one event in a Look.
type Sight struct {
	Event *api.Event
	// Rules are those on moved paths that it matches, and Piercing those of them that its unreachable paths match.
	Rules, Piercing []string
	// OnDetour are those of them that match by a break of their detour, which work at the event's own place does not explain.
	OnDetour []string
	// Description is set if the event is ripe, and matches a rule, or has an outage or a firing alert.
	Description *api.Description
	// Shards come with it. They hold the paths that its rules count.
	Shards []int
	// LostAndAway says that a shard has lost some of its paths, and nothing shows that they are back.
	LostAndAway bool
	// Unwatched is set if it has lasted by the clock, but none of its vantage points has had time to see whether it does.
	Unwatched bool
	// Site is needed only while a window is open.
	Site
}

// Since returns how far back the next Look must reach, so that no event goes unjudged while no server leads.
func (s *State) Since(now route.Time) route.Time {
	if s.Through == 0 {
		return now
	}
	return s.Through.Add(-overlap)
}

// SinceWhole is Since for a Look at every shard, which makes up for the partial ones before it.
func (s *State) SinceWhole(now route.Time) route.Time {
	if s.Whole == 0 {
		return s.Since(now)
	}
	return s.Whole.Add(-overlap)
}

// Advance takes in a Look. It returns the letters that it gave up on.
// The state stays as it is while nothing happens, but for Through once a minute.
func (s *State) Advance(cfg Config, look *Look) (abandoned []*Letter) {
	if look.At <= s.Through { // another server has seen more
		return nil
	}
	before, _ := s.Encode() // whoever stores the state hears of a failure
	for _, a := range s.Alerts {
		if into := look.Merged[a.Event]; into != 0 && a.Closed == 0 {
			s.merge(cfg, look.At, a, into)
		}
	}
	for _, o := range look.Outages {
		s.adopt(look, o)
	}
	for _, sight := range look.Events {
		s.judge(cfg, look, sight)
	}
	for _, o := range look.Outages {
		s.judgeOutage(cfg, look, o)
	}
	for _, a := range s.Alerts {
		if a.Closed == 0 && len(a.Unheard) == 0 && a.Foreign == nil {
			s.conclude(cfg, look, a)
		}
	}
	if look.RollCall != nil {
		s.judgeUnheard(cfg, look)
	}
	for _, a := range s.Alerts {
		a.notePostings(cfg, look.At)
	}
	if s.Through != 0 && look.At.Sub(s.Through) > longBreak {
		s.Resumed = look.At
	}
	abandoned = s.expire(cfg, look)
	if look.Partial {
		s.Whole = cmp.Or(s.Whole, s.Through, look.At)
	} else {
		s.Whole, s.Tracked = 0, look.Tracked
	}
	if after, _ := s.Encode(); !bytes.Equal(before, after) || look.At.Sub(s.Through) >= overlap {
		s.Through = look.At
	}
	return abandoned
}

// following returns the alert that follows an event, or else the last that did, or nil.
func (s *State) following(id uint64) (last *Alert) {
	for _, a := range s.Alerts {
		if a.Event == id && id != 0 && (last == nil || last.Closed != 0 && (a.Closed == 0 || a.Closed >= last.Closed)) {
			last = a
		}
	}
	return last
}

// merge makes an alert follow the event that its own has joined, or closes it if that has an alert already.
func (s *State) merge(cfg Config, now route.Time, a *Alert, into uint64) {
	if other := s.following(into); other != nil && other.Closed == 0 {
		e := a.Description.Is.GetEvent()
		e.Status, e.MergedInto = api.EventStatus_EVENT_STATUS_MERGED, into
		a.CutOff = 0
		s.close(cfg, now, a)
		other.addShards(a.Shards)
		other.Told.At = min(other.Told.At, now.Add(-updateEvery)) // or the closing would be the last word on those paths for a while
		return
	}
	if a.Event, a.Round, a.Ended = into, 0, 0; a.Claim != nil {
		a.Claim.Follow(into)
	}
}

// judge keeps up with an event, and tells of it under the rules on moved paths.
func (s *State) judge(cfg Config, look *Look, sight *Sight) {
	now, e, a := look.At, sight.Event, s.following(sight.Event.GetId())
	s.tag(sight, look)
	rules := s.untold(sight, s.unexcused(now, sight))
	if a == nil || a.Closed != 0 {
		if len(rules) == 0 || sight.Description == nil || s.stale(sight, now) {
			return
		}
		a = s.open(now, e, a)
	}
	if a.follow(sight); !a.blind(look) {
		a.refresh(now, sight)
	}
	if len(rules) == 0 || sight.Description == nil {
		return
	}
	if behind := s.widen(cfg, now, a, rules, sight.Description); len(behind) > 0 {
		s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_UPDATED, behind)
	}
}

// blind reports whether some of its paths cannot be read. It can then only get worse.
// An event is out of sight for a moment at the start of each round.
func (a *Alert) blind(look *Look) bool {
	sight := look.sight(a.Event)
	return a.Event != 0 && (sight == nil || sight.LostAndAway) || slices.Contains(look.Lost, a.ID) ||
		slices.ContainsFunc(a.Shards, func(index int) bool { return slices.Contains(look.Silent, index) })
}

// conclude closes a firing alert that no rule holds, or else tells of what has changed.
func (s *State) conclude(cfg Config, look *Look, a *Alert) {
	now, sight, blind := look.At, cmp.Or(look.sight(a.Event), &Sight{}), a.blind(look)
	e, d := sight.Event, cmp.Or(sight.Description, a.Description.Is)
	var behind []string
	over := Lasted(e, now) && !sight.Unwatched && !a.justSilent(look) || e.GetStatus() == api.EventStatus_EVENT_STATUS_UNDONE && a.held(cfg, look, a.Ended)
	if !blind {
		behind = a.endOutages(cfg, look)
		was := a.CutOff
		if t := a.cutOff(); !over || !a.holdsOutage() {
			a.CutOff = 0
		} else { // only those hold it, so the whole fault would be news again
			a.CutOff = t.Measured + t.Inferred
			a.Told.Unreachable = min(a.Told.Unreachable, a.CutOff)
		}
		if a.Mended = a.CutOff == 0 && (a.Mended || was > 0); len(behind) > 0 || (was == 0) != (a.CutOff == 0) {
			a.describe(d)
		}
	}
	switch {
	case (over || a.relieved()) && !blind && !slices.ContainsFunc(a.Rules, a.firesForOutage):
		s.close(cfg, now, a)
	case e.GetClosedAt() == nil && (a.Event == 0 || sight.Description != nil) && a.grown(now, d.GetAll()),
		(len(s.unexcused(now, sight)) > 0 || a.holdsOutage()) && a.elsewhere(sight.Description.GetEvent()):
		a.describe(d)
		s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_UPDATED, a.To)
	case len(behind) > 0:
		s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_UPDATED, behind)
	}
}

// untold leaves out the rules under which an event's present round has had an alert that is closed.
// Those that were described without some shards get the figures that are known now.
func (s *State) untold(sight *Sight, rules []string) []string {
	lacks := func(d *api.Description) uint32 { return d.GetEvent().GetTally().GetShardsBehind() }
	for _, a := range s.Alerts {
		if a.Closed == 0 || a.Reopened || a.Event != sight.Event.GetId() || a.Round < sight.Event.GetRound() {
			continue
		}
		rules = slices.DeleteFunc(slices.Clone(rules), func(rule string) bool { return slices.Contains(a.Rules, rule) })
		if d := sight.Description; d != nil && d.GetEvent().GetClosedAt() != nil && lacks(d) < lacks(a.Description.Is) {
			a.describe(d)
		}
	}
	return rules
}

// open starts an alert. It learns from an earlier one of the same event how slowly the event flaps.
func (s *State) open(now route.Time, e *api.Event, earlier *Alert) *Alert {
	a := &Alert{ID: e.GetId(), Event: e.GetId(), Opened: now}
	if earlier != nil {
		a.Round, a.Ended, a.Lull = earlier.Round, earlier.Ended, earlier.Lull
	}
	s.Alerts = append(s.Alerts, a)
	return a
}

// follow keeps up with the event's rounds and shards.
func (a *Alert) follow(sight *Sight) {
	e := sight.Event
	if rounds := int(e.GetRound()) - int(a.Round); rounds > 0 && a.Ended != 0 {
		shown := max(wire.Time(e.GetBeganAt()), wire.Time(e.GetOpenedAt())) // the hold must last until the next round can be seen
		a.Lull = max(a.Lull, shown.Sub(a.Ended)/time.Duration(rounds))
	}
	a.Round, a.Ended = e.GetRound(), max(a.Ended, wire.Time(e.GetClosedAt()))
	a.addShards(sight.Shards)
}

func (a *Alert) addShards(shards []int) {
	a.Shards = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Shards, shards))))
}

// refresh keeps up with what is said of the event.
func (a *Alert) refresh(now route.Time, sight *Sight) {
	e, held := sight.Event, a.Description.Is
	moved := held.GetEvent().GetId() != e.GetId() || held.GetEvent().GetRound() != e.GetRound() || held.GetEvent().GetStatus() != e.GetStatus()
	if sight.Description != nil && (moved || now.Sub(wire.Time(held.GetAsOf())) >= refreshEvery) {
		a.describe(sight.Description)
	}
}

func (a *Alert) describe(d *api.Description) {
	const top = 5
	first := func(impacts []*api.Impact) []*api.Impact { return impacts[:min(top, len(impacts))] }
	a.Description.Is = &api.Description{
		AsOf: d.GetAsOf(), Event: d.GetEvent(), Sampled: d.GetSampled(), All: d.GetAll(), Recovery: d.GetRecovery(),
		VantagePoints: first(d.GetVantagePoints()), Origins: first(d.GetOrigins()), Labels: first(d.GetLabels()),
	}
}

// held reports whether a fault has been seen to stay away for the hold. If it came back during an outage,
// that shows only once its paths have been probed again for a while.
func (a *Alert) held(cfg Config, look *Look, since route.Time) bool {
	watched := look.Resumed
	for _, index := range a.Shards {
		watched = max(watched, look.LastSilent[index])
	}
	return look.At.Sub(since) >= a.hold(cfg) && look.At.Sub(watched) >= min(cfg.hold(), DefaultHold)
}

// justSilent reports whether one of its shards has come back too lately to have said what it lost.
func (a *Alert) justSilent(look *Look) bool {
	return slices.ContainsFunc(a.Shards, func(index int) bool {
		at, was := look.LastSilent[index]
		return was && look.At.Sub(at) < realigning
	})
}

// hold grows with the lulls that the event has shown, so that a slow flap becomes one alert too.
func (a *Alert) hold(cfg Config) time.Duration {
	return min(max(cfg.hold(), 2*a.Lull), event.SettleAfter)
}

// widen adds the rules that match now, and announces the alert to the webhooks that they bring in.
// It returns those that knew of the alert already, and must hear of a further rule.
func (s *State) widen(cfg Config, now route.Time, a *Alert, rules []string, d *api.Description) (behind []string) {
	var newcomers []string
	knew := slices.Clone(a.To)
	for _, rule := range cfg.rulesFor(a) {
		if !slices.Contains(rules, rule.Name) {
			continue
		}
		if !slices.Contains(a.Rules, rule.Name) {
			a.Rules = append(a.Rules, rule.Name)
			a.describe(d)
			for _, name := range knew {
				if rule.Tells(name) && !slices.Contains(behind, name) {
					behind = append(behind, name)
				}
			}
			for _, name := range cfg.alertmanagers() {
				if rule.Tells(name) {
					a.owe(name, now)
				}
			}
		}
		for _, name := range cfg.webhooks() {
			if rule.Tells(name) && !slices.Contains(a.To, name) {
				a.To, newcomers = append(a.To, name), append(newcomers, name)
			}
		}
	}
	if len(newcomers) > 0 || a.Told.At == 0 {
		s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_OPENED, newcomers)
	}
	return behind
}

func (c Config) webhooks() []string { return c.receivers(true) }

func (c Config) alertmanagers() []string { return c.receivers(false) }

func (c Config) receivers(webhooks bool) (names []string) {
	for _, r := range c.Receivers {
		if (r.Webhook != "") == webhooks {
			names = append(names, r.Name)
		}
	}
	return names
}

// grown reports whether the event has become much worse than its webhooks last heard.
func (a *Alert) grown(now route.Time, all *api.Impact) bool {
	return all.GetPaths()/10 > a.Told.Paths || now.Sub(a.Told.At) >= updateEvery &&
		(all.GetPaths() >= 2*a.Told.Paths || a.unreachable(all) > max(2*a.Told.Unreachable, all.GetPaths()/20))
}

func (a *Alert) unreachable(all *api.Impact) uint32 {
	t := a.cutOff()
	return max(all.GetUnreachable(), t.Measured+t.Inferred)
}

// elsewhere reports whether a later round is another failure of the same paths, at a place that the webhooks have not heard of.
func (a *Alert) elsewhere(e *api.Event) bool {
	heard := func(s *api.Suspect) bool { return slices.Contains(a.Told.Hops, s.GetAddress()) }
	switch {
	case e.GetRound() <= a.Told.Round || len(a.Told.Hops) == 0 || len(blamed(e)) == 0:
		return false
	case e.GetCause().GetSure() && len(e.GetCause().GetEnds()) > 0:
		return slices.ContainsFunc(e.GetCause().GetEnds(), func(s *api.Suspect) bool { return !heard(s) })
	}
	return !slices.ContainsFunc(blamed(e), heard)
}

func blamed(e *api.Event) []*api.Suspect {
	return slices.Concat(e.GetCause().GetEnds(), e.GetSuspects())
}

func (s *State) close(cfg Config, now route.Time, a *Alert) {
	a.Closed, a.Witnesses, a.Unresolved = now, nil, postedTo(a.Postings)
	s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_CLOSED, a.To)
}

func (s *State) tell(cfg Config, now route.Time, a *Alert, kind api.NoticeKind, to []string) {
	m := s.Message(a)
	if len(to) == len(a.To) {
		all, e := m.GetDescription().GetAll(), m.GetDescription().GetEvent()
		a.Told = told{now, all.GetPaths(), a.unreachable(all), e.GetRound(), a.Told.Hops}
		for _, s := range blamed(e) {
			a.Told.Hops = including(a.Told.Hops, s.GetAddress())
		}
	}
	n := &api.Notice{Kind: kind, At: wire.Stamp(now), Summary: m.GetSummary(), Url: a.Link(cfg), Alert: m}
	n.Severity = cfg.severity(a.Rules)
	s.post(n, fmt.Sprint("event-", a.ID), s.amend(n, to))
}

// amend puts an update into the notices of its alert that the same look has decided on. It returns the webhooks that have none.
// Two updates of one moment would share an id, and the second be dropped.
func (s *State) amend(update *api.Notice, to []string) []string {
	for _, l := range s.Outbox {
		n := l.Notice.Is
		if update.GetKind() == api.NoticeKind_NOTICE_KIND_UPDATED && n.GetKind() != api.NoticeKind_NOTICE_KIND_CLOSED &&
			n.GetAlert().GetId() == update.GetAlert().GetId() && wire.Time(n.GetAt()) == wire.Time(update.GetAt()) {
			n.Summary, n.Alert, n.Severity = update.GetSummary(), update.GetAlert(), update.Severity
			to = slices.DeleteFunc(slices.Clone(to), func(name string) bool { return slices.Contains(l.To, name) })
		}
	}
	return to
}

// Link returns the address of the event on the web page, or "".
func (a *Alert) Link(cfg Config) string {
	if len(a.Unheard) > 0 {
		return cfg.Link("cluster")
	} else if a.Foreign != nil {
		return cfg.Link("alerts")
	} else if a.Event == 0 {
		return cfg.Link("events")
	}
	return cfg.Link(fmt.Sprint("event/", a.Event))
}

// expire forgets what is old, and returns the letters that were never accepted.
func (s *State) expire(cfg Config, look *Look) (abandoned []*Letter) {
	now := look.At
	for _, a := range s.Alerts {
		holds := slices.ContainsFunc(look.Outages, func(o *Outage) bool { return o.Alert == a.ID && o.Holds })
		// An event is out of sight for good once retention has ended.
		if a.Closed == 0 && a.Event != 0 && look.sight(a.Event) == nil && !holds && !look.Partial && s.Through.Sub(wire.Time(a.Description.Is.GetAsOf())) > keepAlerts {
			s.close(cfg, now, a)
		}
	}
	s.forgetAlerts(cfg, now)
	maps.DeleteFunc(s.Losses, func(_ string, loss Loss) bool { return s.Through.Sub(loss.Last) > keepLosses })
	s.ageWindows(cfg, look)
	return s.abandonLetters(cfg, now)
}

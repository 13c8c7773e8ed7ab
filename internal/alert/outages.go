package alert

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/outage"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

// A rule on unreachable paths fires for an outage, whatever events come and go meanwhile. journal/set-of-cut-paths.md has the reasons.

const (
	// recountEvery spaces the changes to an outage's counts that nobody is told of.
	recountEvery = 10 * time.Second
	// pagedLately is how long a page speaks for the further rules that its outage comes to match.
	pagedLately = time.Minute
	// mostWithoutEvent bounds the firing alerts of one rule that have no event. The last speaks for all further such outages.
	mostWithoutEvent = 16
)

// Outage is some of the paths that are cut off under a rule.
type Outage struct {
	Rule string
	// Alert is the ID of the firing one that has told of it. It is zero for a new outage, which matches the rule.
	Alert uint64
	Cuts  outage.Cuts
	// Event is that of most of its paths, or zero. Description is set if neither it nor its alert has one.
	Event       uint64
	Description *api.Description
	// Holds says that enough of its paths may be cut off to match. Threshold is how many that takes.
	Holds     bool
	Threshold uint32
	// Ended is when the last of its events closed, or zero. Outlives says that traces have since found enough paths cut off to match.
	Ended    route.Time
	Outlives bool
	// Recovering says how far the checks have come, if only the wait for the rest of them holds it.
	Recovering string
	Shards     []int
	Witnesses  Witnesses
}

// Tally is how an outage stands under one of its alert's rules.
type Tally struct {
	Measured uint32     `cbor:"1,keyasint,omitempty"`
	Inferred uint32     `cbor:"2,keyasint,omitempty"`
	At       route.Time `cbor:"3,keyasint,omitempty"`
	// Calm is since when it has been too small for the rule.
	Calm route.Time `cbor:"4,keyasint,omitempty"`
	// Peak is about the most paths that it had, and Fell when it came to have half of that. Left is the fewest that it has had since a hold later.
	Peak uint32     `cbor:"5,keyasint,omitempty"`
	Fell route.Time `cbor:"6,keyasint,omitempty"`
	Left uint32     `cbor:"7,keyasint,omitempty"`
	// Relapsed is when it last paged anew.
	Relapsed   route.Time `cbor:"8,keyasint,omitempty"`
	Recovering string     `cbor:"9,keyasint,omitempty"`
	// Outlived says that its events' end was not its own, so that the hold cannot count from there. It begins at cluster version 4.
	Outlived bool `cbor:"20,keyasint,omitempty"`
}

// Relapse returns with how many paths an outage that was over but for a few has come again, or zero if it was not.
func (t *Tally) Relapse(threshold uint32) uint32 {
	if t == nil || t.Left == 0 {
		return 0
	}
	return t.Left + max(t.Left, threshold)
}

func (t *Tally) take(o *Outage, now route.Time, hold time.Duration) {
	most := o.Cuts.Most().Paths
	if measured := o.Cuts.Measured(); (measured != t.Measured || most-measured != t.Inferred) && (now.Sub(t.At) >= recountEvery || !o.Holds) {
		t.Measured, t.Inferred, t.At = measured, most-measured, now
	}
	switch {
	case o.Holds:
		t.Calm, t.Outlived = 0, o.Ended != 0 && (t.Outlived || o.Outlives)
	case o.Ended != 0 && !t.Outlived:
		t.Calm = o.Ended
	default:
		t.Calm = max(cmp.Or(t.Calm, now), o.Ended)
	}
	switch {
	case most > t.Peak+t.Peak/8:
		t.Peak, t.Fell = most, 0
	case 2*most > t.Peak:
		t.Fell = 0
	case t.Fell == 0:
		t.Fell = now
	case now.Sub(t.Fell) >= hold && o.Holds && (t.Left == 0 || most < t.Left-t.Left/8):
		t.Left = most
	}
}

// cutOff returns the tally of the rule that counts the most paths, or an empty one.
func (a *Alert) cutOff() (largest Tally) {
	for _, rule := range a.Rules {
		if p := a.Postings[rule]; p.Tally != nil && p.Ended == 0 && p.Tally.Measured+p.Tally.Inferred > largest.Measured+largest.Inferred {
			largest = *p.Tally
		}
	}
	return largest
}

func (a *Alert) firesUnder(rule string) bool {
	return slices.Contains(a.Rules, rule) && a.Postings[rule].Ended == 0
}

func (a *Alert) firesForOutage(rule string) bool {
	return a.firesUnder(rule) && a.Postings[rule].Tally != nil
}

// holdsOutage reports whether a rule on unreachable paths fires, and may go on doing so.
func (a *Alert) holdsOutage() bool {
	return slices.ContainsFunc(a.Rules, func(rule string) bool { return a.firesForOutage(rule) && a.Postings[rule].Tally.Calm == 0 })
}

// Claimants returns the firing alerts that speak for a rule: its own, and those of rules that are gone, since it may be one of them renamed.
func (s *State) Claimants(cfg Config, rule string) (alerts []*Alert) {
	var heirs []*Alert
	for _, a := range s.Alerts {
		switch orphan := func(name string) bool { return a.firesForOutage(name) && !cfg.onOutages(name) }; {
		case a.Closed != 0 || a.Claim == nil:
		case a.firesForOutage(rule):
			alerts = append(alerts, a)
		case slices.ContainsFunc(a.Rules, orphan) && !slices.Contains(a.Rules, rule):
			heirs = append(heirs, a)
		}
	}
	return append(alerts, heirs...)
}

func (c Config) onOutages(name string) bool {
	return slices.ContainsFunc(c.InForce(), func(r Rule) bool { return r.Name == name && r.MinUnreachable > 0 })
}

// Told reports whether an alert has fired under a rule for an event's present round, or for an outage that went on when it was shown.
func (s *State) Told(e *api.Event, rule string) bool {
	return slices.ContainsFunc(s.Alerts, func(a *Alert) bool {
		its := a.Event == e.GetId() || slices.Contains(a.Parts, e.GetId()) || a.Event == 0 && a.Claim != nil && a.Opened > wire.Time(e.GetBeganAt())
		ended := cmp.Or(a.Postings[rule].Ended, a.Closed)
		return its && slices.Contains(a.Rules, rule) && (ended == 0 || ended > wire.Time(e.GetOpenedAt()))
	})
}

// adopt has an alert that opened without an event follow the one that has been found for its paths.
func (s *State) adopt(look *Look, o *Outage) {
	a := s.firing(o.Alert)
	if a == nil || a.Event != 0 || look.description(o.Event) == nil || !o.Cuts.HasMostOf(o.Event) {
		return
	} else if !slices.ContainsFunc(o.Cuts, func(c outage.Cut) bool { return c.Event == o.Event && c.Paths == 0 && a.Claim.Meets(c) }) {
		return
	}
	if a.Claim.Follow(o.Event); s.following(o.Event) == nil || s.following(o.Event).Closed != 0 {
		a.Event, a.Told.At = o.Event, min(a.Told.At, look.At.Add(-updateEvery)) // it may have many more paths
	}
}

func (s *State) firing(id uint64) *Alert {
	for _, a := range s.Alerts {
		if a.ID == id && a.Closed == 0 {
			return a
		}
	}
	return nil
}

// judgeOutage keeps up with an outage that has been told of, or tells of it.
func (s *State) judgeOutage(cfg Config, look *Look, o *Outage) {
	now, a := look.At, s.firing(o.Alert)
	if a == nil {
		if o.Alert == 0 {
			s.raise(cfg, look, o)
		}
		return
	}
	tally := a.Postings[o.Rule].Tally
	again := tally.Relapse(o.Threshold)
	if !a.firesForOutage(o.Rule) && o.Holds || again > 0 && o.Cuts.Least().Paths >= again {
		s.page(cfg, look, a, o)
	}
	if a.firesForOutage(o.Rule) && (o.Holds || a.blind(look)) { // the rule may have come to tell further webhooks
		s.widen(cfg, now, a, []string{o.Rule}, nil)
	}
	if tally = a.Postings[o.Rule].Tally; tally == nil || a.blind(look) {
		return
	}
	a.Claim.Extend(o.Cuts, now)
	a.keep(o)
	if tally.take(o, now, a.hold(cfg)); a.Event == 0 && o.Description != nil && tally.At == now {
		a.describe(o.Description)
	}
	news := a.takeParts(o) && o.Cuts.Most().Paths > a.Told.Unreachable
	if recovering := o.Recovering != "" && now.Sub(o.Ended) >= a.hold(cfg); !recovering {
		tally.Recovering = ""
	} else if news = news || tally.Recovering == ""; news || tally.At == now {
		tally.Recovering = o.Recovering
	}
	if news {
		tally.At = 0
		tally.take(o, now, a.hold(cfg))
		s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_UPDATED, a.To)
	}
}

// takeParts notes the other events that have the outage's paths, and reports whether any is new.
func (a *Alert) takeParts(o *Outage) (more bool) {
	const most = 64
	for _, id := range o.Cuts.Told().Events() {
		if id != a.Event && !slices.Contains(a.Parts, id) && len(a.Parts) < most && (a.Event != 0 && o.Cuts.HasMostOf(id) || slices.Contains(a.Claim.Events, id)) {
			a.Parts, more = append(a.Parts, id), true
		}
	}
	return more
}

// raise pages for a new outage, under the alert that is about it already, if there is one.
func (s *State) raise(cfg Config, look *Look, o *Outage) {
	if slices.ContainsFunc(s.Alerts, func(a *Alert) bool { return a.overtook(look, o.Rule) && a.claims(o) }) {
		return // the next look finds whatever that left out
	}
	a := s.following(o.Event)
	if a == nil || a.Closed != 0 {
		i := slices.IndexFunc(s.Alerts, func(a *Alert) bool {
			return a.Closed == 0 && a.Claim != nil && look.At.Sub(a.Claim.Told) < pagedLately && !a.firesUnder(o.Rule) && (o.Event == 0 || a.Event == 0) && a.claims(o)
		})
		switch d := look.description(o.Event); {
		case i >= 0:
			a = s.Alerts[i]
		case d != nil:
			a = s.open(look.At, d.GetEvent(), a)
			a.follow(look.sight(o.Event))
			a.describe(d)
		case o.Description != nil:
			a = s.openWithoutEvent(look.At, o)
		default:
			return // its event has just moved on, and the next look will catch up
		}
	}
	if !a.firesForOutage(o.Rule) { // as it may by another server's look
		s.page(cfg, look, a, o)
	}
}

// overtook reports whether another server has paged under a rule since a look read the state. A look has an outage for each alert that it knew of.
func (a *Alert) overtook(look *Look, rule string) bool {
	return a.Closed == 0 && a.firesForOutage(rule) && a.Postings[rule].Tally.At < look.At &&
		!slices.ContainsFunc(look.Outages, func(o *Outage) bool { return o.Alert == a.ID && o.Rule == rule })
}

func (a *Alert) claims(o *Outage) bool {
	return a.Claim != nil && a.Claim.HasMost(o.Cuts)
}

// openWithoutEvent starts an alert. It learns from an earlier one for the same paths how slowly they flap.
func (s *State) openWithoutEvent(now route.Time, o *Outage) *Alert {
	a, firing := &Alert{ID: s.freeID(now), Opened: now}, 1
	for _, other := range s.Alerts {
		switch t := other.Postings[o.Rule].Tally; {
		case other.Event != 0 || t == nil:
		case other.Closed == 0 && other.firesUnder(o.Rule):
			firing++
		case t.Calm != 0 && other.claims(o):
			a.Lull = max(other.Lull, o.Cuts.Typical().From.Sub(t.Calm))
		}
	}
	a.Claim, s.Alerts = &outage.Claim{Rest: firing >= mostWithoutEvent}, append(s.Alerts, a)
	a.describe(o.Description)
	return a
}

// freeID is for an alert that has no event. Events' ids stay under a tenth of it.
func (s *State) freeID(now route.Time) uint64 {
	id := uint64(now)
	for _, a := range s.Alerts {
		id = max(id, a.ID+1)
	}
	return id
}

// page has an alert fire under an outage's rule, for the first time or anew.
func (s *State) page(cfg Config, look *Look, a *Alert, o *Outage) {
	now, d := look.At, cmp.Or(look.description(a.Event), o.Description, a.Description.Is)
	p, again := a.Postings[o.Rule]
	again = again && slices.Contains(a.Rules, o.Rule)
	if a.Claim = cmp.Or(a.Claim, &outage.Claim{}); a.Event != 0 {
		a.Claim.Follow(a.Event)
	}
	a.Claim.Add(o.Cuts, now)
	a.takeParts(o)
	a.keep(o)
	if p.Tally = (&Tally{}); a.Postings == nil {
		a.Postings = map[string]Posting{}
	}
	p.Tally.take(o, now, a.hold(cfg))
	if a.Postings[o.Rule] = p; again {
		a.describe(d)
		s.relapse(cfg, now, a, o.Rule)
	} else if behind := s.widen(cfg, now, a, []string{o.Rule}, d); len(behind) > 0 {
		s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_UPDATED, behind)
	}
}

// relapse pages anew. Pagers take no notice of an alert that they hold already, so it closes and opens in one moment.
func (s *State) relapse(cfg Config, now route.Time, a *Alert, name string) {
	first := &Alert{
		ID: a.ID, Event: a.Event, Round: a.Round, Rules: a.Rules, Opened: a.Opened, Closed: now, Reopened: true,
		Description: a.Description, Postings: map[string]Posting{},
	}
	var to, paged []string
	for _, rule := range cfg.InForce() {
		told := slices.DeleteFunc(slices.Clone(a.To), func(receiver string) bool { return !rule.Tells(receiver) })
		if t := a.Postings[rule.Name].Tally; rule.Name == name {
			to = told
		} else if t != nil && t.Relapsed != 0 && now.Sub(t.Relapsed) < pagedLately {
			paged = append(paged, told...)
		}
	}
	p := a.Postings[name]
	if p.Ended == 0 { // to Alertmanager, only other labels make another alert
		first.Postings[name] = Posting{Labels: p.Labels, To: p.To}
		p.Labels = maps.Clone(p.Labels)
		last := 0
		_, _ = fmt.Sscan(p.Labels["round"], &last) // it has none at first
		p.Labels["round"] = fmt.Sprint(max(int(a.Round), last+1, 2))
	}
	p.From, p.Ended, p.Past, p.Tally.Relapsed = now, 0, nil, now
	a.Postings[name] = p
	for _, receiver := range p.To {
		a.owe(receiver, now)
	}
	a.Opened, first.Unresolved = now, postedTo(first.Postings)
	s.Alerts = slices.Insert(s.Alerts, slices.Index(s.Alerts, a), first)
	unpaged := slices.DeleteFunc(slices.Clone(to), func(receiver string) bool { return slices.Contains(paged, receiver) })
	s.tell(cfg, now, first, api.NoticeKind_NOTICE_KIND_CLOSED, unpaged)
	s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_OPENED, unpaged)
	s.tell(cfg, now, a, api.NoticeKind_NOTICE_KIND_UPDATED, to)
}

// endOutages ends the rules that have been calm for the hold, and those that are gone once no other fires. It returns the webhooks that must hear of it.
func (a *Alert) endOutages(cfg Config, look *Look) (to []string) {
	end := func(name string) bool {
		p := a.Postings[name]
		if p.Tally.Calm == 0 || !a.held(cfg, look, p.Tally.Calm) {
			return false
		}
		p.Ended, p.Tally.Recovering = look.At, ""
		a.Postings[name] = p
		return true
	}
	var heirCalm route.Time
	heirFires := false
	for _, rule := range cfg.InForce() {
		if rule.MinUnreachable == 0 || !a.firesForOutage(rule.Name) {
			continue
		} else if !end(rule.Name) {
			heirFires = true
			continue
		}
		heirCalm = a.Postings[rule.Name].Tally.Calm
		for _, name := range a.To {
			if rule.Tells(name) {
				to = including(to, name)
			}
		}
	}
	for _, name := range a.Rules {
		if t := a.Postings[name].Tally; a.firesForOutage(name) && !cfg.onOutages(name) {
			if t.Calm = cmp.Or(heirCalm, t.Calm, look.At); heirFires {
				t.Calm = 0
			}
			end(name)
		}
	}
	return to
}

func (a *Alert) endedRules() []string {
	return slices.DeleteFunc(slices.Clone(a.Rules), func(rule string) bool { return a.Postings[rule].Ended == 0 })
}

func (a *Alert) relieved() bool { return len(a.Rules) > 0 && len(a.endedRules()) == len(a.Rules) }

// PartOf reports whether another event's alert has told of an event's outage, and fired under a rule when this round was shown.
func (s *State) PartOf(e *api.Event, rule string, now []*Outage) bool {
	return slices.ContainsFunc(s.Alerts, func(a *Alert) bool {
		part := slices.Contains(a.Parts, e.GetId()) || slices.ContainsFunc(now, func(o *Outage) bool {
			return o.Alert == a.ID && a.Closed == 0 && o.Cuts.HasMostOf(e.GetId())
		})
		return part && a.Event != e.GetId() && slices.Contains(a.Rules, rule) && (a.Closed == 0 || a.Closed > wire.Time(e.GetOpenedAt()))
	})
}

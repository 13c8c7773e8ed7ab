package alert

import (
	"cmp"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
)

// A router that drops some paths may go on to drop others, which then make an event of their own. It is one outage, and pages once.
// The later event's alert runs its course unheard of, as part of the first: it holds that open, and its news goes out as that one's.
// journal/bugs/spreading-outage-pages-again.md has the reasons.

// Break is where paths vanish: the last hop that answers, and the first that is lost.
type Break struct {
	After, Lost string
	// Refused says that they are refused there, or loop. Any router that lacks a route refuses, so that says nothing of where the fault is.
	Refused bool
}

// Breaks counts an event's paths that are cut off.
type Breaks map[Break]float64

// Silent returns them with no place for those that are refused.
func (b Breaks) Silent() Breaks {
	silent := Breaks{}
	for at, n := range b {
		if at.Refused {
			at = Break{}
		}
		silent[at] += n
	}
	return silent
}

func (b Breaks) count(at func(Break) bool) (paths float64) {
	for place, n := range b {
		if at(place) {
			paths += n
		}
	}
	return paths
}

func (b Breaks) share(at func(Break) bool) float64 {
	return b.count(func(x Break) bool { return x != Break{} && at(x) }) / max(b.count(func(Break) bool { return true }), 1)
}

// hops leaves out those after which only a few traces ended, as some do at the router before for want of a reply.
func (b Breaks) hops() (hops []string) {
	for place := range b {
		if b.share(func(x Break) bool { return x.After == place.After }) >= 1.0/8 {
			hops = append(hops, place.After)
		}
	}
	slices.Sort(hops)
	return slices.Compact(hops)
}

// Spread names the alert that another is part of, and the hops on either side of its breaks then.
type Spread struct {
	From uint64   `cbor:"1,keyasint"`
	Hops []string `cbor:"2,keyasint"`
}

// spreadTo finds the alert, if any, whose outage goes on where an event's paths vanish.
func (s *State) spreadTo(look *Look, sight *Sight) *Spread {
	for _, other := range look.Events {
		a := s.following(other.Event.GetId())
		if look.Upgrading || other == sight || a == nil || a.Closed != 0 || other.Event.GetStatus() != api.EventStatus_EVENT_STATUS_OPEN ||
			!a.explains(other, sight) && !sight.stepBeside(other) {
			continue
		}
		spread := &Spread{a.ID, sight.Breaks.hops()}
		for at := range sight.Breaks {
			if !at.Refused && sight.Breaks.share(func(x Break) bool { return x.Lost == at.Lost }) >= 1.0/8 {
				spread.Hops = including(spread.Hops, at.Lost)
			}
		}
		if slices.Sort(spread.Hops); a.Spread != nil {
			spread.From = a.Spread.From
		}
		return spread
	}
	return nil
}

// explains reports whether most of a later event's paths vanish on the same links as the alert's own, or at a router that now passes nothing.
// Otherwise they may be dropped by another of that router's neighbours, and in doubt they page.
func (a *Alert) explains(own, later *Sight) bool {
	return later.Breaks.Silent().share(func(at Break) bool {
		there := func(x Break) bool { return x.After == at.After && !x.Refused }
		earlier, crossing := own.Breaks.count(there), float64(later.Crossing[at.After])
		// A new hole before an old one takes that one's paths too, so where they vanish now is not enough.
		return slices.Contains(a.Breaks, at.After) && earlier > 0 && (own.Breaks[at] > 0 || crossing > 0 && earlier+later.Breaks.count(there) >= 0.9*crossing)
	}) > 0.5
}

// BreaksBeside returns the hops after which the paths of firing alerts vanish, unless an event has such an alert itself.
func (s *State) BreaksBeside(id uint64) (hops []string) {
	for _, a := range s.Alerts {
		if a.Closed == 0 && a.Event == id {
			return nil
		} else if a.Closed == 0 {
			hops = append(hops, a.Breaks...)
		}
	}
	return hops
}

// whole returns the firing alert that one is part of, or nil.
func (s *State) whole(part *Alert) *Alert {
	for _, a := range s.Alerts {
		if a.Closed == 0 && a.includes(part) {
			return a
		}
	}
	return nil
}

func (a *Alert) includes(part *Alert) bool {
	return part.Spread != nil && part.Spread.From == a.ID && a.Opened <= part.Opened && (a.Closed == 0 || part.Opened <= a.Closed)
}

// firingParts returns an alert's parts that are not over.
func (s *State) firingParts(a *Alert) []*Alert {
	return slices.DeleteFunc(slices.Clone(s.Alerts), func(part *Alert) bool { return part.Closed != 0 || !a.includes(part) })
}

func fireUnder(alerts []*Alert, rule string) bool {
	return slices.ContainsFunc(alerts, func(a *Alert) bool { return a.firesUnder(rule) })
}

func (a *Alert) firesUnder(rule string) bool {
	return slices.Contains(a.Rules, rule) && a.Postings[rule].Ended == 0
}

// handOver has an alert whose own event is over trade events with a part, which it returns to be closed.
// The alert then tells of what is still dark, and a new outage of the first event is news.
func (a *Alert) handOver(parts []*Alert, now route.Time) *Alert {
	over := slices.DeleteFunc(slices.Clone(a.Rules), func(rule string) bool { return fireUnder(parts, rule) })
	a.trade(parts[0])
	for rule, p := range a.Postings {
		if slices.Contains(over, rule) {
			p.Ended = cmp.Or(p.Ended, now)
			a.Postings[rule] = p
		}
	}
	return parts[0]
}

// handBack gives a new alert's event back to the one that it first raised, if that still fires. Receivers know both by one id,
// so the end of either would resolve the other. It returns that alert, or nil.
func (s *State) handBack(fresh *Alert) *Alert {
	for _, a := range s.Alerts {
		if a.Closed == 0 && a.HandedOver && a.ID == fresh.ID {
			fresh.Spread, fresh.Told = &Spread{a.ID, a.Breaks}, a.Told
			a.trade(fresh)
			return a
		}
	}
	return nil
}

func (a *Alert) trade(part *Alert) {
	was := *a
	a.takeEvent(part)
	part.takeEvent(&was)
	part.ID, part.Rules, part.Postings, a.HandedOver = was.Event, slices.Clone(a.Rules), map[string]Posting{}, a.Event != a.ID
	for rule, p := range a.Postings {
		part.Postings[rule] = Posting{From: p.From, Ended: p.Ended}
	}
}

func (a *Alert) takeEvent(of *Alert) {
	a.Event, a.Round, a.Ended, a.Lull, a.Description = of.Event, of.Round, of.Ended, of.Lull, of.Description
	a.CutOff, a.Shards, a.Mended, a.Witnesses, a.Breaks = of.CutOff, of.Shards, of.Mended, of.Witnesses, of.Breaks
	a.Remnant, a.Summed = of.Remnant, of.Summed
}

// detach has a part page after all, if it matches a rule that its whole does not fire under, or has come to break elsewhere.
func (s *State) detach(look *Look, a *Alert, sight *Sight, rules []string) {
	if a.Spread == nil {
		return
	}
	whole := s.whole(a)
	untold := func(rule string) bool {
		return !fireUnder([]*Alert{whole}, rule) && !slices.Contains(whole.PagedElsewhere, rule)
	}
	// Paths that come to the router by another port still lose the same hop.
	asBefore := func(at Break) bool {
		if at.Refused {
			return (len(a.Summed) > 0 || len(sight.Steps) > 0) && slices.Contains(a.Spread.Hops, at.After)
		}
		return slices.Contains(a.Spread.Hops, at.After) || slices.Contains(a.Spread.Hops, at.Lost)
	}
	if whole == nil || slices.ContainsFunc(rules, untold) || len(sight.Breaks) > 0 && sight.Breaks.share(asBefore) <= 0.5 {
		a.Spread, a.Rules, a.Postings, a.Told, a.Opened = nil, nil, nil, told{}, look.At
	}
}

// addParts has an alert's message tell of the other events of its outage.
func (s *State) addParts(m *api.Alert, a *Alert) {
	const most = 3
	if heir := *a; a.HandedOver {
		heir.ID = a.Event
		m.Summary = heir.summary()
	}
	parts := slices.DeleteFunc(slices.Clone(s.Alerts), func(part *Alert) bool {
		return !a.includes(part) || part.Description.Is.GetEvent().GetMergedInto() != 0
	})
	parts = append(parts, s.carried(a)...)
	for i, part := range parts {
		if m.Details += "\nAlso part of this outage: " + part.summary(); i >= len(parts)-most {
			m.Summary += ". Also part of this outage: " + part.summary()
		}
	}
}

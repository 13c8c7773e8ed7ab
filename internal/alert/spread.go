package alert

import (
	"maps"
	"slices"

	"changewatch.dev/changewatch/api"
)

// A router that drops some paths may go on to drop others, which then make an event of their own. It is one outage, and pages once.
// The later event's alert runs its course unheard of, as part of the first: it holds that open, and its news goes out as that one's.
// journal/bugs/spreading-outage-pages-again.md has the reasons.

// Breaks counts an event's sampled paths that are cut off, by the hop after which they vanish. Those that are refused or loop
// count under "": any router that lacks a route refuses, so that says nothing of where the fault is.
type Breaks map[string]int

func (b Breaks) mostlyAt(hops []string) bool {
	lead := 0
	for hop, n := range b {
		if hop == "" || !slices.Contains(hops, hop) {
			n = -n
		}
		lead += n
	}
	return lead > 0
}

// hops leaves out those at which only a few traces ended, as some do at the router before for want of a reply.
func (b Breaks) hops() []string {
	all := 0
	for _, n := range b {
		all += n
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b)), func(hop string) bool { return 8*b[hop] < all })
}

// Spread names the alert that another is part of, and the hops at which both had their paths dropped.
type Spread struct {
	From uint64   `cbor:"1,keyasint"`
	Hops []string `cbor:"2,keyasint"`
}

// spreadTo finds the alert, if any, whose outage goes on where an event's paths vanish.
func (s *State) spreadTo(look *Look, sight *Sight) *Spread {
	for _, other := range look.Events {
		a := s.following(other.Event.GetId())
		if look.Upgrading || other == sight || a == nil || a.Closed != 0 || other.Event.GetStatus() != api.EventStatus_EVENT_STATUS_OPEN {
			continue
		}
		// A new hole before an old one takes that one's paths too, so where they vanish now is not enough.
		hops := slices.DeleteFunc(other.Breaks.hops(), func(hop string) bool { return !slices.Contains(a.Breaks, hop) })
		if !sight.Breaks.mostlyAt(hops) {
			continue
		}
		if a.Spread != nil {
			return &Spread{a.Spread.From, hops}
		}
		return &Spread{a.ID, hops}
	}
	return nil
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

func (s *State) partFires(a *Alert) bool {
	return slices.ContainsFunc(s.Alerts, func(part *Alert) bool { return part.Closed == 0 && a.includes(part) })
}

// detach has a part page after all, if it matches a rule that its whole does not fire under, or has come to break elsewhere.
func (s *State) detach(look *Look, a *Alert, sight *Sight, rules []string) {
	if a.Spread == nil {
		return
	}
	whole := s.whole(a)
	untold := func(rule string) bool { return !slices.Contains(whole.Rules, rule) || whole.Postings[rule].Ended != 0 }
	if whole == nil || slices.ContainsFunc(rules, untold) || len(sight.Breaks) > 0 && !sight.Breaks.mostlyAt(a.Spread.Hops) {
		a.Spread, a.Rules, a.Postings, a.Told, a.Opened = nil, nil, nil, told{}, look.At
	}
}

// addParts has an alert's message tell of the events that its outage has spread to.
func (s *State) addParts(m *api.Alert, a *Alert) {
	const most = 3
	parts := slices.DeleteFunc(slices.Clone(s.Alerts), func(part *Alert) bool {
		return !a.includes(part) || part.Description.Is.GetEvent().GetMergedInto() != 0
	})
	for i, part := range parts {
		if m.Details += "\nSpread to: " + part.summary(); i >= len(parts)-most {
			m.Summary += ". It has spread. " + part.summary()
		}
	}
}

package oncall

import (
	"cmp"
	"strings"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/hearsay"
	"changewatch.dev/changewatch/internal/alert/inventory"
	"changewatch.dev/changewatch/internal/alert/maintenance"
	"changewatch.dev/changewatch/internal/server/wire"
)

// situate finds where an event is, as far as a window can ask. No window names more than so many vantage points.
func (l *looking) situate(s *alert.Sight, inv inventory.Table, vantagePoints int) (err error) {
	e, t := s.Event, l.Annotator().Territory
	t.Inventory, s.Scopes = inv, l.scopes(inv)
	if n := int(e.GetTally().GetVantagePoints()); n > 0 && n <= vantagePoints {
		if s.VantagePoints, err = l.vantagePoints(e); err != nil {
			return err
		}
	}
	if e.GetCause().GetSure() {
		s.Places = t.PlacesOf(e.GetCause())
	}
	var m maintenance.Movement
	if e.GetTally().GetReported() > 0 && l.state.NeedsShifts(s) {
		m, err = remember(l, l.asItMatches(s, shiftsOfPaths), lifeOf(e), func() (maintenance.Movement, error) {
			sample, paths, err := l.SampleOf(l.ctx, e, nil, shiftsRead, true)
			return maintenance.MovementOf(sample, paths), err
		})
	}
	maintenance.AddCause(t, &s.Site, e, m)
	maintenance.AddShifts(t, &s.Site, e, m)
	said, failed := hearsay.Of(l.Client, t, e)
	maintenance.AddSpoken(t, &s.Site, e.GetCause(), m, said)
	return cmp.Or(err, failed)
}

func (l *looking) scopes(inv inventory.Table) map[string]alert.Scope {
	scopes := map[string]alert.Scope{}
	for _, w := range l.state.Windows {
		if plan := w.Plan.Is; !w.Sealed && wire.Time(plan.GetStart()) <= l.now {
			q := question{topic: scopeOfHops, rule: strings.Join(plan.GetHops(), "\n")}
			scopes[plan.GetName()], _ = remember(l, q, describeEvery, func() (alert.Scope, error) { return inv.Scope(plan.GetHops()), nil })
		}
	}
	return scopes
}

// planned adds every event while a window is open, with what a window needs to know of it.
func (l *looking) planned() error {
	watching, vantagePoints := l.state.Watching(l.now)
	if !watching {
		return nil
	}
	inv, _, err := l.ReadInventory(l.ctx)
	if err != nil {
		return err
	}
	events, err := l.AllEvents(l.ctx, &api.ListEventsRequest{Since: wire.Stamp(l.since)})
	if err != nil {
		return err
	}
	for _, e := range events {
		if err := l.setAside(e.GetId(), l.situate(l.sight(e), inv, vantagePoints)); err != nil {
			return err
		}
	}
	return nil
}

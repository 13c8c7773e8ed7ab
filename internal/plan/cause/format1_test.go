package cause_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

func TestALeadOfFormat1OnTheEventsOwnDetourIsNoSite(t *testing.T) {
	home, detour := via(11, 21, 22, 24, 91), via(11, 21, 23, 24, 91)
	for name, e := range map[string]*event.Event{
		"by its example":                {Example: event.Sighting{Old: home, New: detour}},
		"its example was a late return": {Example: event.Sighting{Old: detour, New: home}, Causes: [][]event.Mark{{{Hop: addr(22)}, {Joined: true, Hop: addr(23)}}}},
	} {
		e.Leads = []event.Lead{{Hop: addr(22)}, {Hop: addr(23)}}
		if sites := cause.SitesOf(e); len(sites) != 1 || sites[0].Cell.Hop != addr(22) {
			t.Errorf("%s: its sites are %+v", name, sites)
		}
	}
}

func TestTheLeadsBehindABlackHoleOfFormat1AreDark(t *testing.T) {
	home := via(11, 21, 22, 91)
	e := &event.Event{
		Leads:   []event.Lead{{Hop: addr(22)}, {Hop: addr(21), Hole: true}},
		Example: event.Sighting{Old: home, New: route.Route{Hops: home.Hops[:2], Stop: route.Dark}},
	}
	if sites := cause.SitesOf(e); len(sites) != 2 || !sites[0].Dark || !sites[1].Dark {
		t.Errorf("its sites are %+v", sites)
	}
}

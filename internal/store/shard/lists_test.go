package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestALossRemovesNoPathThatWasImportedSinceItsRemoval(t *testing.T) {
	s, rows := NewInMemory()
	imported, bare := route.Addr{0x20, 1}, route.Addr{0x20, 2}
	s.Do(&Entry{Now: 2, Records: []route.Record{
		{VP: "vp", Dest: imported, Trace: route.Trace{At: 1, Route: route.Route{Hops: []route.Addr{imported}, Stop: route.Reached}}},
		{VP: "vp", Dest: bare, Trace: route.Trace{At: 1}},
	}}, rows)
	routes, lists := s.VP("vp").Routes, NewLists([]route.VP{"vp"})
	s.origin.Common = routes.Tracked().Clone()
	lists.Remove("vp", imported)
	lists.Remove("vp", bare)
	if s.Do(&Entry{Now: 3, Lists: lists}, rows); routes.Tracked().GetCardinality() != 1 || !routes.Unrouted().IsEmpty() {
		t.Errorf("it tracks %v, of which %v have no route", routes.Tracked(), routes.Unrouted())
	}
}

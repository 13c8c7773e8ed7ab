package query_test

import (
	"context"
	"log/slog"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/alert/oncall"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/query"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

func TestASearchForAnASFindsTheEventsAtItsBorder(t *testing.T) {
	both(t, func(t *testing.T, w *world, s *query.Service) {
		s.Places = deskOf(w)
		e := *w.westFails()
		e.Cause = event.Cause{Kind: event.BorderCause, ASes: []route.ASN{64500, 64510}, Sure: true}
		w.put(e)
		paths := func(as uint32, orAt bool) (n uint32) {
			for _, e := range must(s.ListEvents(t.Context(), &api.ListEventsRequest{Filter: &api.PathFilter{Asn: as}, OrAtAsn: orAt})).GetEvents() {
				n += e.GetTally().GetReported()
			}
			return n
		}
		want(t, "paths at the peer", paths(64510, true), paths(0, false))
		want(t, "paths to the peer", paths(64510, false), 0)
		want(t, "paths at another AS", paths(64999, true), 0)
		want(t, "paths to an origin", paths(2, true), paths(2, false))
	})
}

// reader lets a Desk keep its settings in a world's catalog.
type reader struct {
	host.Host
	w *world
}

func (r reader) ReadCatalog(_ context.Context, read func(*catalog.State)) (route.Time, error) {
	read(r.w.cat)
	return r.w.now, nil
}

func (r reader) Commit(_ context.Context, e *catalog.Entry) (*catalog.Outcome, error) {
	return new(r.w.cat.Do(e)), nil
}

func deskOf(w *world) *oncall.Desk {
	return oncall.New(reader{w: w}, func(read func(*catalog.State)) { read(w.cat) }, slog.Default())
}

func TestASearchKnowsAPlaceByAllItsNames(t *testing.T) {
	w := newWorld(t)
	s, desk, e := query.New(w.still()), deskOf(w), *w.westFails()
	s.Places = desk
	must(desk.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: []*api.Interface{
		{Address: "192.0.2.25", Router: "br", Name: "peer", PrefixLength: 30}, {Address: "2001:db8::1", Router: "br", Name: "peer"},
		{Address: "192.0.2.6", Router: "br", Name: "core", PrefixLength: 30},
	}}))
	must(desk.SetNetworks(t.Context(), &api.SetNetworksRequest{Networks: []*api.Network{
		{Asn: 9, Relation: api.Relation_RELATION_OWN}, {Asn: 40, Relation: api.Relation_RELATION_PEER, Addresses: []string{"192.0.2.26"}},
	}}))
	found := func(req *api.ListEventsRequest) (text string) {
		for _, e := range must(s.ListEvents(t.Context(), req)).GetEvents() {
			text += api.Name(e.GetRounds()[0].GetPresence())
		}
		return text
	}
	for sure, there := range map[bool]string{true: "surely", false: "perhaps"} {
		e.Cause = event.Cause{Kind: event.LinkCause, Ends: []route.Addr{addr("192.0.2.6"), addr("192.0.2.26")}, Sure: sure}
		e.Suspects = []route.Addr{addr("192.0.2.26"), addr("192.0.2.70")}
		w.put(e)
		for _, hop := range []string{"192.0.2.26", "192.0.2.26/32", "192.0.2.24/30", "192.0.2.25", "2001:db8::/127", "2001:0DB8:0::0001", "br:peer", "BR"} {
			want(t, hop, found(&api.ListEventsRequest{Hop: hop}), there)
		}
		for _, hop := range []string{"192.0.2.4/30", "br:core"} {
			want(t, hop, found(&api.ListEventsRequest{Hop: hop}), "")
		}
		want(t, "another suspect is found", found(&api.ListEventsRequest{Hop: "192.0.2.70"}) != "", !sure)
		for as, text := range map[uint32]string{40: there, 50: ""} {
			want(t, "an AS", found(&api.ListEventsRequest{Filter: &api.PathFilter{Asn: as}, OrAtAsn: true}), text)
		}
	}
}

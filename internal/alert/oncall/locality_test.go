package oncall

import (
	"cmp"
	"maps"
	"net/netip"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/hearsay"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/heard"
)

// newProvider is newBorder with AS 1 for its own, which has 192.0.2.0/26. Peer 2 has the next /27, and stranger 3 the one after.
// Customer 4 has port 26.
func newProvider(t *testing.T) *scene {
	s, origins := newBorder(t), &asn.Table{}
	for prefix, as := range map[string]route.ASN{"0/26": 1, "64/27": 2, "96/27": 3, "224/27": 4} {
		origins.Add(netip.MustParsePrefix("192.0.2."+prefix), as)
	}
	s.catalog.Do(&catalog.Entry{Origins: origins})
	_, err := s.watcher.SetNetworks(t.Context(), &api.SetNetworksRequest{Networks: []*api.Network{
		{Asn: 4, Relation: api.Relation_RELATION_CUSTOMER, Name: "Acme", Addresses: []string{"192.0.2.26"}},
		{Asn: 1, Relation: api.Relation_RELATION_OWN}, {Asn: 2, Relation: api.Relation_RELATION_PEER},
	}})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// causeOf reads a kind, then <N and >N for the hops around, rN and pN for an end that is a router or a port, and aN for an AS.
func causeOf(text string) *api.Cause {
	words := strings.Fields(text)
	c := &api.Cause{Kind: api.CauseKind(api.CauseKind_value["CAUSE_KIND_"+words[0]]), Sure: true}
	for _, word := range words[1:] {
		switch address := "192.0.2." + word[1:]; word[0] {
		case '<':
			c.HopBefore = address
		case '>':
			c.HopAfter = address
		case 'a':
			c.Asns = append(c.Asns, uint32(word[1]-'0'))
		default:
			c.Ends = append(c.Ends, &api.Suspect{Address: address, RouterOnly: word[0] == 'r'})
		}
	}
	return c
}

func TestAnEventSaysWhetherItIsOurs(t *testing.T) {
	sideBySide(t)
	notes := newProvider(t).watcher.Annotator()
	for cause, want := range map[string]string{
		"LINK r2 p6 >65":        "inside our network",
		"LINK r2 p40 >41":       "inside our network",
		"LINK r40 p41 >65":      "perhaps inside our network",
		"ROUTER r6 >65":         "inside our network",
		"ROUTER <65 r6":         "inside our network",
		"BORDER r6 p65 a1 a2":   "at our border with peer AS2",
		"BORDER r65 p9 a2 a1":   "at our border with peer AS2",
		"BORDER r6 p99 a1 a3":   "at our border with AS3",
		"BORDER a1 a2":          "at our border with peer AS2",
		"LINK r6 p26":           "at our border with customer AS4 (Acme)",
		"ROUTER r26":            "at our border with customer AS4 (Acme)",
		"LINK r6 p10 >65":       "perhaps at our border with peer AS2",
		"LINK r6 p140 >65":      "perhaps at our border with peer AS2",
		"LINK <6 p65":           "perhaps at our border with peer AS2",
		"LINK r6 >225":          "perhaps at our border with customer AS4 (Acme)",
		"ORIGIN a4 <6 >225":     "perhaps at our border with customer AS4 (Acme)",
		"BORDER r26 p225 a1 a4": "beyond our network, at customer AS4 (Acme)",
		"BORDER r10 p65 a1 a2":  "perhaps beyond our network, at peer AS2",
		"BORDER r65 p99 a2 a3":  "beyond our network, at peer AS2",
		"LINK r98 p99":          "beyond our network",
		"ORIGIN a3 <98 >99":     "beyond our network",
		"ORIGIN a3 <6 >65":      "not known whether it is ours",
		"LINK r6 p140":          "not known whether it is ours",
		"UNSPECIFIED":           "not known whether it is ours",
	} {
		e := &api.Event{Cause: causeOf(cause)}
		if notes.Events(e); show.Whose(e.GetLocality()) != want {
			t.Errorf("%s: got %q, want %q", cause, show.Whose(e.GetLocality()), want)
		}
	}
}

func TestARuleMatchesOnWhereAnEventIs(t *testing.T) {
	sideBySide(t)
	for _, c := range []struct{ cause, where, neighbours, told string }{
		{"LINK r2 p6", "inside border", "", "opened"}, {"LINK r98 p99", "inside border", "", ""}, {"UNSPECIFIED", "inside", "", "opened"},
		{"LINK r6 p26", "", "customer", "opened"}, {"LINK r6 p26", "border", "AS4", "opened"}, {"LINK r6 p26", "", "peer 2", ""}, {"LINK r2 p6", "", "peer", ""},
	} {
		s := newProvider(t)
		s.watcher.setup.Load().Rules = []alert.Rule{{Name: "r", MinPaths: 1, Where: strings.Fields(c.where), Neighbours: strings.Fields(c.neighbours)}}
		s.blame("6", "10")
		s.event.Cause = causeOf(c.cause)
		s.run(20 * time.Second)
		s.expect(c.told)
	}
}

func TestAnEventKeepsWhatRoutersSaidAtItsPlaceAndTime(t *testing.T) {
	sideBySide(t)
	s := newProvider(t)
	hop := func(n int) route.Addr { return route.AddrOf(netip.AddrFrom4([4]byte{192, 0, 2, byte(n)})) }
	say := func(text string, about int) {
		m := heard.Message{At: route.TimeOf(time.Now()), From: hop(6), Text: text, About: []route.Addr{hop(about)}}
		if err := cmp.Or(s.watcher.Hear(t.Context(), []heard.Message{m, m}), s.watcher.Clerk.Step(t.Context())); err != nil {
			t.Fatal(err)
		}
		s.skip(hearsay.LeadIn / 4)
	}
	say("long before", 9)
	s.skip(hearsay.LeadIn)
	say("our port is down", 9)
	say("another port is down", 17)
	s.catalog.Do(&catalog.Entry{Now: s.now, Events: []*event.Event{{
		ID: 1, Round: 1, Status: event.Open, Began: s.now, Opened: s.now, Cause: event.Cause{Kind: event.LinkCause, Ends: []route.Addr{hop(6), hop(10)}, Sure: true},
	}}})
	say("the session is down", 10)
	s.skip(hearsay.HeardLife)
	say("the core link is down", 6)

	e := &api.Event{Id: 1, Round: 1}
	err := hearsay.AddTo(s.watcher.Client, s.watcher.Annotator().Territory, e)
	var got []string
	for _, m := range e.GetRouterMessages() {
		got = append(got, m.GetRouter()+": "+m.GetText())
	}
	if want := "br: our port is down; br: the session is down"; strings.Join(got, "; ") != want {
		t.Errorf("got %q, want %q: %v", got, want, err)
	}
	if waiting := maps.Collect(s.catalog.Settings(hearsay.HeardKeys)); len(waiting) != 1 {
		t.Errorf("%d batches are kept, and only the last is recent", len(waiting))
	}
}

func TestSilenceBetweenTwoOtherNetworksChargesNoNeighbour(t *testing.T) {
	sideBySide(t)
	notes := newProvider(t).watcher.Annotator()
	const wayBack, peer = "not known whose it is: replies may be lost on the way back", "at our border with peer AS2"
	for hops, want := range map[[3]string]string{{"70", "100", "101"}: wayBack, {"70", "71", "100"}: wayBack, {"70", "71", "72"}: peer, {"6", "70", "100"}: peer} {
		c := causeOf("ROUTER <6 r70")
		c.LastHeard, c.Unheard = new("192.0.2."+hops[0]), []string{"192.0.2." + hops[1], "192.0.2." + hops[2]}
		l := notes.Locality(c)
		if got := strings.TrimPrefix(show.Whose(l), "perhaps "); got != want || l.GetDirectionUnknown() != (l.GetNeighbour() == nil) {
			t.Errorf("with silence between %v it is %q: %v", hops, got, l)
		}
	}
}

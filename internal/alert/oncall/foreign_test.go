package oncall

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/foreign"
	"changewatch.dev/changewatch/internal/alert/notify"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/listsync"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// edge is a scene with one router. We are AS1, and acme (AS7) and the bank (AS8) are customers.
type edge struct {
	*scene
	sentry *sentry
	cfg    alert.Config
	found  asn.Findings
	// imported is tracked, though the catalog does not know it.
	imported string
}

var transit = asn.Feed{Router: netip.MustParseAddr("192.0.2.1"), Peer: netip.MustParseAddr("192.0.2.2")}

func newEdge(t *testing.T, cfg alert.Config) *edge {
	cfg.Receivers = append(cfg.Receivers, alert.Receiver{Name: "pager", Webhook: "x"})
	b, origins := &edge{scene: newScene(t), cfg: cfg}, &asn.Table{}
	for prefix, origin := range map[string]route.ASN{"10.0.0.0/8": 7, "10.9.0.0/16": 70, "198.19.0.0/24": 8, "198.19.1.0/24": 9, "198.19.2.0/24": 1, "198.19.3.0/24": 70000} {
		origins.Add(netip.MustParsePrefix(prefix), origin)
	}
	b.catalog.Do(&catalog.Entry{Origins: origins})
	b.failOver()
	b.connect()
	_, errNetworks := b.sentry.SetNetworks(t.Context(), &api.SetNetworksRequest{Networks: []*api.Network{{Asn: 1, Relation: api.Relation_RELATION_OWN}, {Asn: 50, Relation: api.Relation_RELATION_CUSTOMER}}})
	if _, err := b.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Add: []*api.Destination{
		{Address: "10.0.0.0/8", Labels: map[string]string{"customer": "acme", "tier": "gold"}},
		{Address: "198.19.0.1", Labels: map[string]string{"customer": "bank"}}, {Address: "198.19.1.0/24"},
	}}); err != nil || errNetworks != nil {
		t.Fatal(err, errNetworks)
	}
	return b
}

func (b *edge) failOver() {
	d := New(b, func(read func(*catalog.State)) { read(b.catalog) }, slog.New(slog.DiscardHandler))
	d.setup.Store(&setup{Config: b.cfg, replaced: make(chan struct{})})
	b.sentry, b.watcher = &sentry{Desk: d}, &watcher{Desk: d}
}

func (b *edge) connect() {
	b.found = asn.Findings{Routers: []netip.Addr{transit.Router}, Whole: []asn.Feed{transit}}
}

func (b *edge) Survey(context.Context, *asn.Survey) *asn.Findings { return &b.found }

func (b *edge) ListPaths(context.Context, *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	return &api.ListPathsResponse{Paths: []*api.Path{{Destination: b.imported}}}, nil
}

func (b *edge) UpdateDestinations(ctx context.Context, req *api.UpdateDestinationsRequest) (*api.Ack, error) {
	var l catalog.Listing
	for _, d := range req.GetAdd() {
		row, _ := wire.ParseDest(d.GetAddress())
		row.Labels = d.GetLabels()
		l.Add = append(l.Add, row)
	}
	for _, text := range req.GetRemove() {
		row, _ := wire.ParseDest(text)
		l.Remove = append(l.Remove, row)
	}
	if b.catalog.Do(&catalog.Entry{Listing: &l, Guard: listsync.Guard(ctx), Wants: true}).Overtaken {
		return nil, catalog.ErrOvertaken
	}
	return &api.Ack{}, nil
}

func (b *edge) announce(prefix string, upstream, origin route.ASN) {
	b.found.Routes = append(b.found.Routes, asn.Route{Prefix: netip.MustParsePrefix(prefix), Ends: asn.Ends{Origin: origin, Upstream: upstream}, From: transit, Accepted: true})
}

func (b *edge) pass(d time.Duration) {
	b.t.Helper()
	for range d / surveyEvery {
		b.run(surveyEvery)
		if err := b.sentry.step(b.t.Context()); err != nil {
			b.t.Fatal(err)
		}
	}
}

// added checks the destinations besides the three that it began with.
func (b *edge) added(want string) {
	b.t.Helper()
	all := fmt.Sprint(b.catalog.Common())
	for _, own := range []string{"10.0.0.1", "198.19.0.1", "198.19.1.1"} {
		if !slices.Contains(wire.Addrs(b.catalog.Common()), own) {
			b.t.Fatalf("%s has gone from %s", own, all)
		}
	}
	got := slices.DeleteFunc(wire.Addrs(b.catalog.Common()), func(a string) bool { return a == "10.0.0.1" || a == "198.19.0.1" || a == "198.19.1.1" })
	if strings.Join(got, " ") != want {
		b.t.Fatalf("the targets are %v, want %s", got, want)
	}
}

func TestAForeignMoreSpecificIsToldOnceAndProbedWhileItLasts(t *testing.T) {
	sideBySide(t)
	b := newEdge(t, alert.Config{Receivers: []alert.Receiver{{Name: "am", Alertmanager: "x"}}})
	b.announce("10.0.0.0/24", 5, 666)
	b.pass(20 * time.Second)
	n := b.expect("opened")[0]
	if want := "BGP shows a foreign route to a prefix of customer=acme: 10.0.0.0/24 in 10.0.0.0/8 from AS666 through AS5, where AS7 is expected"; n.GetSummary() != want {
		t.Error(n.GetSummary())
	}
	if r := n.GetAlert().GetForeignRoutes().GetRoutes()[0]; r.GetLabels()["tier"] != "gold" || r.GetTarget() != "10.0.0.2" || r.GetPeer() != "192.0.2.2" {
		t.Error(r)
	}
	am := &notify.Receiver{Receiver: b.cfg.Receivers[0]}
	if posted := am.Alerts(b.cfg, b.state(), b.now); len(posted) != 1 || posted[0].Labels["evidence"] != "bgp" || !posted[0].EndsAt.IsZero() {
		t.Error("Alertmanager has", posted)
	}
	b.added("10.0.0.2")
	if owners := b.sentry.Annotator().Owners(); len(owners.Told) != 2 || owners.Told[b.catalog.Common()[0]] != 666 {
		t.Error("the stranger is taken to answer for", owners.Told)
	}
	b.failOver()
	b.pass(time.Hour)
	b.expect("opened")
	b.found.Routes = nil
	b.pass(surveyEvery)
	b.added("") // or its silence might page
	b.pass(time.Minute)
	b.announce("10.0.0.0/24", 5, 666)
	b.pass(5 * time.Minute)
	b.expect("opened")
	b.added("10.0.0.2")
	b.found.Routes = nil
	b.pass(alert.DefaultHold + 2*surveyEvery)
	b.expect("opened closed")
	b.added("")
	if posted := am.Alerts(b.cfg, b.state(), b.now); len(posted) != 1 || posted[0].EndsAt.IsZero() {
		t.Error("Alertmanager has", posted)
	}
}

func TestWhichRoutesAreForeign(t *testing.T) {
	sideBySide(t)
	strict := []foreign.Expected{{AS: 7, Origins: []route.ASN{77}, Upstreams: []route.ASN{5}}}
	for name, c := range map[string]struct {
		routes   string // each is a prefix, an upstream and an origin
		expected []foreign.Expected
		want     string
	}{
		"the customer's own":              {"10.1.0.0/16 0 7", nil, ""},
		"by another AS of ours":           {"10.1.0.0/16 1 7", nil, ""},
		"the customer's customer":         {"10.1.0.0/16 7 71", nil, ""},
		"our black holes":                 {"10.1.0.1/32 0 0, 10.1.0.2/32 0 1", nil, ""},
		"an unread path":                  {"10.1.0.0/16 0 23456", nil, ""},
		"a stand-in for a long number":    {"198.19.3.0/25 5 23456", nil, ""},
		"a stand-in for no expected one":  {"10.1.0.0/16 5 23456", nil, "opened"},
		"our neighbour, in our own space": {"198.19.2.0/25 1 666", nil, "opened"},
		"our customer, in our own space":  {"198.19.2.0/25 1 50, 198.19.2.128/25 0 50", nil, ""},
		"our customer, in another's":      {"10.1.0.0/16 1 50", nil, "opened"},
		"one that the origins have":       {"10.9.0.0/16 5 70", nil, ""},
		"no customer's":                   {"198.19.1.0/25 5 666", nil, ""},
		"a less specific":                 {"198.19.0.0/23 5 666", nil, ""},
		"a second provider":               {"10.0.0.0/8 5 7, 10.1.0.0/16 5 7", nil, ""},
		"the prefix itself":               {"10.0.0.0/8 5 666", nil, "opened"},
		"beside a customer's one address": {"198.19.0.128/25 0 666", nil, "opened"},
		"another customer":                {"198.19.0.128/25 0 7", nil, "opened"},
		"a forged origin":                 {"10.0.0.0/8 5 7, 10.1.0.0/16 666 7", nil, "opened"},
		"a named origin and upstream":     {"10.1.0.0/16 666 77, 10.2.0.0/16 5 7", strict, ""},
		"an upstream that is not named":   {"10.0.0.0/8 6 7", strict, "opened"},
		"named for another customer":      {"198.19.0.0/24 5 77", strict, "opened"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newEdge(t, alert.Config{Expected: c.expected})
			if _, err := b.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Add: []*api.Destination{
				{Address: "198.19.2.0/24", Labels: map[string]string{"customer": "shop"}}, {Address: "198.19.3.0/24", Labels: map[string]string{"customer": "wide"}},
			}}); err != nil {
				t.Fatal(err)
			}
			for text := range strings.SplitSeq(c.routes, ",") {
				var prefix string
				var upstream, origin route.ASN
				if _, err := fmt.Sscan(text, &prefix, &upstream, &origin); err != nil {
					t.Fatal(err)
				}
				b.announce(prefix, upstream, origin)
			}
			b.pass(20 * time.Second)
			b.expect(c.want)
		})
	}
}

func TestAnUpstreamIsRememberedUnlessItIsAccused(t *testing.T) {
	sideBySide(t)
	b := newEdge(t, alert.Config{})
	b.announce("10.1.0.0/16", 5, 7)
	b.found.Routes[0].Early = true
	b.pass(time.Minute)
	b.announce("10.0.0.0/8", 5, 7) // the rest of the first table
	b.pass(surveyEvery)
	b.failOver()
	b.found.Routes = nil
	b.announce("10.1.0.0/16", 5, 7)
	b.announce("10.0.0.0/8", 1, 7) // as FRR sends a neighbour's
	b.pass(time.Minute)
	b.expect("")
	b.announce("10.2.0.0/16", 666, 7)
	b.pass(time.Minute)
	b.announce("10.0.0.0/8", 666, 7)
	b.pass(10 * time.Minute)
	if n := b.expect("opened")[0]; !strings.HasSuffix(n.GetSummary(), "from AS7 through AS666, where AS7 through us or AS5 is expected") {
		t.Error(n.GetSummary())
	}
}

func TestARouteThatComesAndGoesWithinTheWaitIsNoNews(t *testing.T) {
	sideBySide(t)
	b := newEdge(t, alert.Config{})
	b.announce("10.1.0.0/16", 5, 666)
	if disputed, _ := b.sentry.Disputed(t.Context()); !disputed(b.found.Routes[0].Prefix) || disputed(netip.MustParsePrefix("10.2.0.0/16")) {
		t.Error("a sync would take it in before its alert opens, or no other")
	}
	b.pass(surveyEvery)
	b.found.Routes = nil
	b.pass(time.Minute)
	b.expect("")
}

func TestOnlyAWholeFeedGivesTheAllClear(t *testing.T) {
	sideBySide(t)
	routers := []netip.Addr{transit.Router}
	for name, c := range map[string]struct {
		meanwhile asn.Findings
		awaited   time.Duration
		closing   string
	}{
		"the router is away":   {asn.Findings{}, 24 * time.Hour, "Not known to be over"},
		"its table is partial": {asn.Findings{Routers: routers, Partial: []asn.Feed{transit}}, 24 * time.Hour, "Not known to be over"},
		"the peer is down":     {asn.Findings{Routers: routers}, 10 * time.Minute, "BGP no longer shows"},
	} {
		t.Run(name, func(t *testing.T) {
			b := newEdge(t, alert.Config{})
			b.announce("10.1.0.0/16", 5, 666)
			b.pass(time.Minute)
			whole := b.found
			for range 2 {
				b.found = c.meanwhile
				b.pass(time.Minute)
				b.failOver()
				b.skip(c.awaited - 3*time.Minute)
				b.pass(time.Minute)
				b.found = whole
				b.pass(time.Minute)
			}
			b.expect("opened")
			b.found = c.meanwhile
			b.pass(time.Minute)
			b.skip(c.awaited)
			b.pass(time.Minute)
			if n := b.expect("opened closed")[1]; !strings.HasPrefix(n.GetSummary(), c.closing) {
				t.Error(n.GetSummary())
			}
			b.added("")
		})
	}
}

func TestALeakIsOneBoundedAlertWithFewTargets(t *testing.T) {
	sideBySide(t)
	b := newEdge(t, alert.Config{})
	for i := range 100_000 {
		b.announce(fmt.Sprintf("10.%d.%d.%d/25", 16+i>>9, i>>1&255, i&1<<7), 5, route.ASN(1000+i%5000))
	}
	b.announce("198.19.0.128/25", 5, 1000)
	b.pass(20 * time.Second)
	n := b.expect("opened")[0]
	if size := proto.Size(n); size > 12<<10 || !strings.Contains(n.GetSummary(), "100,001 prefixes of customer=acme, customer=bank") {
		t.Errorf("%d bytes: %s", size, n.GetSummary())
	}
	if targets := wire.Addrs(b.catalog.Common()); len(targets) != 3+64 || !slices.Contains(targets, "198.19.0.129") {
		t.Error("the targets are", targets)
	}
	if disputed, _ := b.sentry.Disputed(t.Context()); !disputed(netip.MustParsePrefix("10.200.0.0/25")) || disputed(netip.MustParsePrefix("198.19.1.0/25")) {
		t.Error("a sync would take the leak in, or nothing at all")
	}
	b.found.Routes = nil
	b.pass(3 * time.Minute)
	b.expect("opened closed")
	b.added("")
}

func TestALaterStrangerHasItsOwnAlertAndAFurtherCustomerAnUpdate(t *testing.T) {
	sideBySide(t)
	b := newEdge(t, alert.Config{})
	b.announce("10.1.0.0/16", 5, 666)
	b.pass(2 * time.Minute)
	b.announce("198.19.0.128/25", 5, 666)
	b.pass(2 * time.Minute)
	b.announce("10.2.0.0/16", 5, 667)
	b.pass(2 * time.Minute)
	if n := b.expect("opened updated opened"); n[0].GetAlert().GetId() == n[2].GetAlert().GetId() || !strings.Contains(n[1].GetSummary(), "bank") {
		t.Error(n)
	}
}

func TestARuleOnForeignRoutesTakesTheDefaultsPlace(t *testing.T) {
	sideBySide(t)
	b := newEdge(t, alert.Config{Rules: []alert.Rule{{Name: "bank", MinForeignPrefixes: 2, Labels: map[string]string{"customer": "bank"}, Severity: "critical"}}})
	if len(b.cfg.InForce()) != len(alert.DefaultRules) {
		t.Error("it has put out the rules on events")
	}
	b.announce("10.1.0.0/16", 5, 666)
	b.announce("198.19.0.128/25", 5, 666)
	b.pass(time.Minute)
	b.expect("")
	b.announce("198.19.0.0/24", 5, 666)
	b.pass(time.Minute)
	if n := b.expect("opened")[0]; n.GetSeverity() != "critical" || strings.Contains(n.GetAlert().GetDetails(), "acme") {
		t.Error(n)
	}
	b.added("198.19.0.129")
}

func TestATargetRespectsExclusionsAndPeople(t *testing.T) {
	sideBySide(t)
	b := newEdge(t, alert.Config{})
	b.catalog.Do(&catalog.Entry{Rules: &catalog.RuleChange{Exclude: []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")}}})
	for n := 1; n <= 3; n++ {
		b.announce(fmt.Sprintf("10.%d.0.0/24", n), 5, 666)
	}
	b.pass(time.Minute)
	b.added("10.2.0.1 10.3.0.1")
	if _, err := b.UpdateDestinations(t.Context(), &api.UpdateDestinationsRequest{Add: []*api.Destination{{Address: "10.2.0.1"}}, Remove: []string{"10.3.0.1"}}); err != nil {
		t.Fatal(err)
	}
	b.pass(time.Minute)
	b.added("10.2.0.1")
	b.found.Routes = nil
	b.pass(3 * time.Minute)
	b.added("10.2.0.1")
}

func TestATargetIsNobodysDestination(t *testing.T) {
	sideBySide(t)
	b := newEdge(t, alert.Config{})
	b.imported = "10.1.0.1"
	b.announce("10.1.0.0/24", 5, 666)
	b.pass(time.Minute)
	b.added("10.1.0.2")
	b.found.Routes = nil
	b.pass(3 * time.Minute)
	target := route.AddrOf(netip.MustParseAddr("10.1.0.2"))
	if labels := b.catalog.Labels(target); labels["customer"] != "" || !b.catalog.IsTarget(target) || b.catalog.VictimLabels(target)["customer"] != "acme" {
		t.Error("it has the labels", labels)
	}
}

func TestEachOriginOfAPrefixIsExpected(t *testing.T) {
	sideBySide(t)
	b, origins, loaded := newEdge(t, alert.Config{}), &asn.Table{}, &asn.Table{}
	origins.Add(netip.MustParsePrefix("198.19.0.0/24"), 8)
	origins.AddFurther(netip.MustParsePrefix("198.19.0.0/24"), 50)
	if data, _ := origins.MarshalBinary(); loaded.UnmarshalBinary(data) != nil || loaded.Of(b.catalog.Common()[1]) != 8 {
		t.Fatal("the table does not come back")
	}
	b.catalog.Do(&catalog.Entry{Origins: loaded})
	b.announce("198.19.0.0/24", 0, 50)
	b.announce("198.19.0.0/25", 0, 50)
	b.pass(time.Minute)
	b.expect("")
	b.announce("198.19.0.128/25", 5, 666)
	b.pass(time.Minute)
	b.expect("opened")
}

func TestEachOfManyVictimsIsListedInSomeNotice(t *testing.T) {
	sideBySide(t)
	b, req := newEdge(t, alert.Config{}), &api.UpdateDestinationsRequest{}
	for i := range 200 {
		req.Add = append(req.Add, &api.Destination{Address: fmt.Sprint("198.19.2.", i+1), Labels: map[string]string{"customer": fmt.Sprint("c", i)}})
	}
	if _, err := b.UpdateDestinations(t.Context(), req); err != nil {
		t.Fatal(err)
	}
	b.announce("198.19.2.0/24", 5, 666)
	b.pass(5 * time.Minute)
	told := map[string]bool{}
	for _, n := range b.expect("opened updated updated updated") {
		for _, r := range n.GetAlert().GetForeignRoutes().GetRoutes() {
			told[r.GetLabels()["customer"]] = true
		}
	}
	if len(told) != len(req.Add) {
		t.Errorf("%d were told of", len(told))
	}
}

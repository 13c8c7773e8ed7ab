package oncall

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/notify"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

// tenants have one address each, four to an announced prefix. Each has a rule and a webhook of its own, and "noc" hears of all.
const tenants = 8

// hijacks is the truth of a story.
type hijacks struct {
	*edge
	peers  []*hijackPeer
	am     *notify.Receiver
	shown  [tenants]route.Time
	absent [tenants]route.Time
	// told has when each webhook last had a route to each tenant listed.
	told   map[[2]string]route.Time
	ended  [tenants]route.Time
	firing [tenants]bool
}

// hijackPeer is a neighbour with a BMP session of its own. Its routes stand while that is away.
type hijackPeer struct {
	feed       asn.Feed
	routes     []asn.Route
	away, down bool
}

func tenantName(i int) string { return fmt.Sprint("c", i) }

func tenantAddr(i int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 19, byte(1 + i/4), byte(i%4*64 + 10)})
}

func newHijacks(t *testing.T) *hijacks {
	cfg := alert.Config{
		Receivers: []alert.Receiver{{Name: "am", Alertmanager: "x"}, {Name: "noc", Webhook: "x"}},
		Rules:     []alert.Rule{{Name: "any", MinForeignPrefixes: 1, Receivers: []string{"noc"}}},
	}
	req := &api.UpdateDestinationsRequest{Remove: []string{"198.19.1.0/24"}}
	for i := range tenants {
		name := tenantName(i)
		labels := map[string]string{"customer": name}
		cfg.Receivers = append(cfg.Receivers, alert.Receiver{Name: name, Webhook: "x"})
		cfg.Rules = append(cfg.Rules, alert.Rule{Name: name, MinForeignPrefixes: 1, Labels: labels, Receivers: []string{name, "am"}})
		req.Add = append(req.Add, &api.Destination{Address: tenantAddr(i).String(), Labels: labels})
	}
	h := &hijacks{edge: newEdge(t, cfg), am: &notify.Receiver{Receiver: cfg.Receivers[0]}, told: map[[2]string]route.Time{}}
	if _, err := h.UpdateDestinations(t.Context(), req); err != nil {
		t.Fatal(err)
	}
	for i := range 3 {
		h.peers = append(h.peers, &hijackPeer{feed: asn.Feed{Router: transit.Router, Peer: netip.AddrFrom4([4]byte{192, 0, 2, byte(2 + i)}), AFI: 1}})
	}
	return h
}

func (h *hijacks) act(random *rand.Rand) {
	n := random.IntN(len(h.peers))
	switch p := h.peers[n]; random.IntN(8) {
	case 0, 1:
		prefix := netip.PrefixFrom(tenantAddr(random.IntN(tenants)), []int{24, 25, 26, 26, 26}[random.IntN(5)]).Masked()
		// A route has one peer, so that its truth is plain.
		r := asn.Route{Prefix: prefix, Ends: asn.Ends{Origin: route.ASN(660 + 2*n + random.IntN(2)), Upstream: 5}, From: p.feed}
		if !p.away && !p.down {
			p.routes = append(p.routes, r)
		}
	case 2, 3, 4:
		if len(p.routes) > 0 && !p.away {
			p.routes = p.routes[1:]
		}
	case 5:
		p.away = !p.away && random.IntN(2) == 0
	case 6:
		if p.down = !p.down && !p.away && random.IntN(2) == 0; p.down {
			p.routes = nil
		}
	default:
		h.failOver()
	}
}

// look lets one survey pass, and holds what was told against the truth.
func (h *hijacks) look() {
	h.found = asn.Findings{}
	var stands, shown [tenants]bool
	unsure := false
	for _, p := range h.peers {
		if unsure = unsure || p.away || p.down; !p.away {
			h.found.Routers, h.found.Sessions = []netip.Addr{transit.Router}, append(h.found.Sessions, asn.Session{Router: transit.Router, Age: 1000 * time.Hour})
			if h.found.Routes = append(h.found.Routes, p.routes...); p.down {
				h.found.Down = append(h.found.Down, p.feed)
			} else {
				h.found.Whole = append(h.found.Whole, p.feed)
			}
		}
		for _, r := range p.routes {
			for i := range tenants {
				if r.Prefix.Contains(tenantAddr(i)) {
					shown[i] = shown[i] || !p.away
					stands[i] = stands[i] || slices.ContainsFunc(h.state().ForeignRoutes(), func(kept *alert.ForeignRoute) bool { return kept.Stray.Route == r })
				}
			}
		}
	}
	h.pass(surveyEvery)
	for _, l := range h.state().Outbox {
		for _, r := range l.Notice.Is.GetAlert().GetForeignRoutes().GetRoutes() {
			for _, to := range l.To {
				h.told[[2]string{to, r.GetLabels()["customer"]}] = h.now
			}
		}
	}
	posted := h.am.Alerts(h.cfg, h.state(), h.now)
	if _, err := h.sentry.ChangeAlerts(h.t.Context(), func(now route.Time, s *alert.State) error {
		s.Posted("am", s, now)
		s.Outbox = nil
		return nil
	}); err != nil {
		h.t.Fatal(err)
	}
	for i := range tenants {
		name := tenantName(i)
		fires := slices.ContainsFunc(posted, func(p notify.Posted) bool { return p.Labels["rule"] == name && p.EndsAt.IsZero() })
		if h.firing[i] && !fires {
			h.ended[i] = h.now
		}
		if !shown[i] {
			h.shown[i] = h.now
		}
		if shown[i] || unsure {
			h.absent[i] = h.now
		}
		heard := min(h.told[[2]string{name, name}], h.told[[2]string{"noc", name}]) > h.ended[i]
		switch h.firing[i] = fires; {
		case stands[i] && !fires:
			h.t.Fatalf("%s has an all-clear, and its route stands", name)
		case h.shown[i] != 0 && h.now.Sub(h.shown[i]) > 35*time.Second && (!fires || !heard):
			h.t.Fatalf("%s: its rule fires: %t; both webhooks have heard: %t", name, fires, heard)
		case fires && h.now.Sub(h.absent[i]) > alert.DefaultHold+2*surveyEvery:
			h.t.Fatalf("%s fires on, and has had no route for the hold", name)
		}
	}
}

func TestEachVictimIsToldAndClearedInRandomStories(t *testing.T) {
	sideBySide(t)
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, random := newHijacks(t), rand.New(rand.NewPCG(seed, 0))
			for range 40 {
				h.act(random)
				for range 1 + random.IntN(1+random.IntN(50)) {
					h.look()
				}
			}
		})
	}
}

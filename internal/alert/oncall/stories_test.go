package oncall

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// story is a fault at one customer of a provider, beside an event that has nothing to do with it.
// The edge router reaches two border routers by either of two core routers, and each border router has two customers.
type story struct {
	// beside is "drain" for the link into the first border router, or "port" for that of customer 3. It is in a window if planned.
	beside                string
	planned, sure, listed bool
	// fault stops so many of a customer's paths, some time after the event began. Those may have been traced on the detour.
	fault           string
	customer, paths int
	after           time.Duration
	retraced        bool
}

const customers, pathsEach = 4, 12

func drawStory(r *rand.Rand) story {
	one := func(of ...string) string { return of[r.IntN(len(of))] }
	st := story{
		beside: one("drain", "drain", "port"), planned: r.IntN(2) == 0, sure: r.IntN(2) == 0, listed: r.IntN(2) == 0, retraced: r.IntN(2) == 0,
		fault:    one("", "dropped by the customer", "refused by the customer", "withdrawn", "dropped at the border", "barred in the core"),
		customer: r.IntN(2), paths: 3 + r.IntN(7), after: time.Duration(r.IntN(4)*r.IntN(40)) * time.Second,
	}
	if st.beside == "port" && st.fault != "" && r.IntN(2) == 0 {
		st.fault = "withdrawn"
	}
	return st
}

// wayTo returns the hops to a customer's path by a core router, which is 0 or 1.
func wayTo(customer, path, core int) []string {
	return []string{
		"198.18.0.1", fmt.Sprintf("198.18.%d.2", 1+core), fmt.Sprintf("198.18.%d.2", 10+2*(customer/2)+core),
		fmt.Sprintf("198.19.%d.2", customer), fmt.Sprintf("198.19.%d.6", customer), fmt.Sprintf("198.19.%d.%d", customer, 100+path),
	}
}

// stop returns a way as the fault cuts it short.
func (st story) stop(way []string) *api.Route {
	hops := map[string]int{"dropped by the customer": 4, "refused by the customer": 5, "withdrawn": 1, "dropped at the border": 3, "barred in the core": 2}
	r := &api.Route{Hops: way[:hops[st.fault]], Stop: api.Stop_STOP_UNREACHABLE}
	if strings.HasPrefix(st.fault, "dropped") {
		r.Stop = api.Stop_STOP_DARK
	} else if st.fault == "barred in the core" {
		r.IcmpCode = 13
	}
	return r
}

func (st story) stage(t *testing.T) *scene {
	s, origins := newScene(t, alert.Rule{Name: "cut", MinUnreachable: 3}), &asn.Table{}
	s.watcher.Host = twoEvents{s, 1000}
	origins.Add(netip.MustParsePrefix("198.18.0.0/16"), 1)
	var ports []*api.Interface
	for c := range customers {
		origins.Add(netip.MustParsePrefix(fmt.Sprintf("198.19.%d.0/24", c)), route.ASN(10+c))
		for core := range 2 {
			ports = append(ports, &api.Interface{Address: wayTo(c, 0, core)[2], Router: fmt.Sprint("border", c/2), Name: fmt.Sprint("to-core", core)})
		}
	}
	s.catalog.Do(&catalog.Entry{Origins: origins})
	if st.listed {
		if _, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func (st story) play(t *testing.T) (pages []string) {
	s, place := st.stage(t), wayTo(0, 0, 0)[1:3]
	if st.beside == "port" {
		place = wayTo(3, 0, 0)[2:4]
	}
	if st.planned {
		if err := s.plan(&api.Window{Hops: place[1:], AllowUnreachable: true}); err != nil {
			t.Fatal(err)
		}
	}
	now := func(r *api.Route) *api.Route {
		r.MeasuredAt = wire.Stamp(s.now)
		return r
	}
	whole := func(way []string) *api.Route { return &api.Route{Hops: way, Stop: api.Stop_STOP_REACHED} }
	s.truth = map[*api.Path]*api.Route{}
	s.move("ams", 0, nil, nil)
	s.event.Cause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_LINK, Sure: st.sure, Ends: []*api.Suspect{{Address: place[0], RouterOnly: true}, {Address: place[1]}}}
	var hit []*api.Path
	for c := range customers {
		for i := range pathsEach {
			way := wayTo(c, i, 0)
			p := &api.Path{VantagePoint: "ams", Destination: way[5], OldRoute: whole(way), Current: new(true)}
			p.OldRoute.MeasuredAt, p.Route = wire.Stamp(s.now.Add(-time.Hour)), p.GetOldRoute()
			its := st.fault != "" && c == st.customer && i < st.paths
			if its {
				hit = append(hit, p)
			}
			switch {
			case st.beside == "port" && c == 3:
				p.NewRoute = now(story{fault: "withdrawn"}.stop(way))
			case st.beside == "drain" && c < 2:
				p.NewRoute = now(whole(wayTo(c, i, 1)))
				p.NewRoute.Predicted = its && !st.retraced
			default:
				continue
			}
			if s.paths = append(s.paths, p); !p.GetNewRoute().GetPredicted() {
				p.Route = p.GetNewRoute()
			}
		}
	}
	s.run(st.after + time.Second)
	for i, p := range hit {
		if st.beside == "drain" {
			p.Route = now(st.stop(wayTo(st.customer, i, 1)))
		} else if p.Route = now(st.stop(wayTo(st.customer, i, 0))); st.fault == "withdrawn" {
			p.NewRoute, s.paths = p.GetRoute(), append(s.paths, p) // one router refuses them all, so the event takes them
		} else {
			s.loose = append(s.loose, p)
		}
		trail := route.Trail{VP: "ams", Dest: route.AddrOf(netip.MustParseAddr(p.GetDestination()))}
		trail.Stays = []route.Stay{{Route: host.HopsOf(p.GetRoute()), Times: []route.Time{s.now}}}
		s.trails = append(s.trails, trail)
	}
	s.run(time.Minute)
	for _, n := range s.state().Waiting("pager") {
		if n.GetKind() == api.NoticeKind_NOTICE_KIND_OPENED {
			pages = append(pages, n.GetSummary())
		}
	}
	return pages
}

func TestEachFaultPagesOnceAtItsOwnPlaceWhateverGoesOnBesideIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(80) {
		st := drawStory(rand.New(rand.NewPCG(seed, 0)))
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sideBySide(t)
			pages, want := st.play(t), 0
			if st.beside == "port" && !st.planned {
				want++
			}
			if st.fault != "" {
				want++
				core := map[string]int{"drain": 1}[st.beside]
				hops := st.stop(wayTo(st.customer, 0, core)).GetHops()
				own := func(page string) bool {
					return strings.HasPrefix(page, fmt.Sprintf("Outage: %d paths unreachable", st.paths)) && strings.Contains(page, hops[len(hops)-1])
				}
				if !slices.ContainsFunc(pages, own) {
					t.Errorf("%+v: the fault has no page of its own among %q", st, pages)
				}
			}
			if len(pages) != want {
				t.Errorf("%+v: want %d pages, and got %q", st, want, pages)
			}
		})
	}
}

package oncall

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/server/wire"
)

// twoSites also lists by name the paths that are in no event.
type twoSites struct{ twoEvents }

func (s twoSites) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	if req.GetEventId() != 0 || len(req.GetOnly()) == 0 {
		return s.twoEvents.ListPaths(ctx, req)
	}
	res := &api.ListPathsResponse{}
	for _, p := range slices.Concat(s.paths, s.loose) {
		res.Paths = append(res.Paths, proto.CloneOf(p))
	}
	return res, nil
}

// gatewayStory has customer 0's paths from ams stop at the first hop, in a window that allows that customer's outage.
type gatewayStory struct {
	window  *api.Window
	stop    api.Stop
	inEvent bool
	// down says when a site's paths are cut off.
	down func(vp string, at time.Duration) bool
}

func (g gatewayStory) play(t *testing.T) *scene {
	s := story{}.stage(t)
	s.watcher.Host, s.probing = twoSites{twoEvents{s, 1000}}, []*api.VantagePoint{{Name: "ams"}, {Name: "fra", Shard: 1}}
	g.window.AllowUnreachable = true
	if err := s.plan(g.window); err != nil {
		t.Fatal(err)
	}
	began, all := s.now, map[host.Place]*api.Path{}
	trace := func(p *api.Path) {
		if p.Route = proto.CloneOf(p.GetOldRoute()); g.down(p.GetVantagePoint(), s.now.Sub(began)) {
			p.Route.Hops, p.Route.Stop = p.Route.Hops[:1], g.stop
		}
		p.Route.MeasuredAt = wire.Stamp(s.now.Add(time.Millisecond))
	}
	if g.inEvent {
		s.move("ams", 0, nil, nil)
		s.event.Cause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_ROUTER, Ends: []*api.Suspect{{Address: wayTo(0, 0, 0)[0], RouterOnly: true}}}
	}
	for i := range pathsEach {
		for core, vp := range []string{"ams", "fra"} {
			way := wayTo(0, i, core)
			home := &api.Route{Hops: way, Stop: api.Stop_STOP_REACHED, MeasuredAt: wire.Stamp(s.now.Add(-time.Hour))}
			p := &api.Path{VantagePoint: vp, Destination: way[5], OldRoute: home, Route: home, Current: new(true)}
			if all[host.PlaceOf(p)] = p; vp == "ams" {
				trace(p)
				p.NewRoute = p.GetRoute()
			}
			if vp == "ams" && g.inEvent {
				s.paths = append(s.paths, p)
			} else {
				s.loose = append(s.loose, p)
			}
		}
	}
	for range 120 {
		for _, vp := range []string{"ams", "fra"} {
			for range 4 {
				if dests, _ := s.watcher.Summons.Next(vp, 1); len(dests) > 0 {
					trace(all[host.Place{VP: vp, Dest: dests[0]}])
				}
			}
		}
		s.run(time.Second)
	}
	return s
}

func TestAWindowOnACustomersPortExcusesNoBlackHoleAtOneSitesGateway(t *testing.T) {
	t.Parallel()
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sideBySide(t)
			r := rand.New(rand.NewPCG(seed, 0))
			lag, mended := time.Duration(r.IntN(18))*time.Second, time.Duration(20+r.IntN(60))*time.Second
			g := gatewayStory{
				window: []*api.Window{{Hops: wayTo(0, 0, 0)[3:4]}, {Asns: []uint32{10}}}[r.IntN(2)],
				stop:   []api.Stop{api.Stop_STOP_DARK, api.Stop_STOP_UNREACHABLE}[r.IntN(2)], inEvent: r.IntN(2) == 0,
			}
			want := ""
			switch seed % 3 {
			case 0:
				g.down, want = func(vp string, _ time.Duration) bool { return vp == "ams" }, "opened"
			case 1: // the work takes the routes away, and fra is the slower to lose them
				g.down = func(vp string, at time.Duration) bool { return vp == "ams" || at >= lag }
			case 2: // and the quicker to get them back
				g.down = func(vp string, at time.Duration) bool { return at < mended || vp == "ams" && at < mended+lag }
			}
			g.play(t).expect(want)
		})
	}
}

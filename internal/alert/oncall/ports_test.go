package oncall

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/cli/show"
)

// newBorder has paths that came to br at 6, left it for a peer's 10, and now leave for 18.
func newBorder(t *testing.T) *scene {
	s := newScene(t, alert.Rule{Name: "any", MinPaths: 1})
	var ports []*api.Interface
	for host, name := range map[int]string{2: "core:in", 5: "core:br", 6: "br:core", 9: "br:peer", 17: "br:transit", 13: "br:odd", 21: "br:idle", 25: "br:spare", 130: "br:ix"} {
		router, port, _ := strings.Cut(name, ":")
		ports = append(ports, &api.Interface{Address: fmt.Sprint("192.0.2.", host), Router: router, Name: port, PrefixLength: map[int]uint32{25: 30, 130: 25}[host]})
	}
	if _, err := s.watcher.SetInventory(t.Context(), &api.SetInventoryRequest{Interfaces: ports}); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *scene) blame(near, far string) {
	s.move("ams", 20, s.way(2, 6, 10, 14, 99), s.way(2, 6, 18, 30, 99))
	s.event.Cause = &api.Cause{Kind: api.CauseKind_CAUSE_KIND_LINK, Sure: true, Ends: []*api.Suspect{
		{Address: "192.0.2." + near, RouterOnly: true}, {Address: "192.0.2." + far},
	}}
	s.event.Suspects = []*api.Suspect{{Address: "192.0.2." + far}, {Address: "192.0.2." + near}}
}

// sifting is a scene that knows which paths cross a hop.
type sifting struct{ *scene }

func (s sifting) ListPaths(ctx context.Context, req *api.ListPathsRequest) (*api.ListPathsResponse, error) {
	res, err := s.scene.ListPaths(ctx, req)
	res.Paths = slices.DeleteFunc(res.Paths, func(p *api.Path) bool {
		return !slices.Contains(slices.Concat(p.GetOldRoute().GetHops(), p.GetNewRoute().GetHops()), req.GetThrough())
	})
	return res, err
}

func TestPathsThroughAPortAreThoseAtEitherEndOfItsLink(t *testing.T) {
	sideBySide(t)
	s := newBorder(t)
	s.blame("6", "10")
	s.watcher.Host = sifting{s}
	for name, want := range map[string]string{
		"br:peer": "9,10", "core:br": "5,6", "br core": "6,5", "core": "2,5", "br:spare": "25,26",
		"br:odd": "refused", "br:idle": "refused", "br:ix": "refused",
	} {
		req := &api.ListPathsRequest{Through: name}
		if err := s.watcher.Resolve(t.Context(), req); err != nil {
			req.Through = "refused"
		}
		if got := strings.ReplaceAll(req.GetThrough(), "192.0.2.", ""); got != want {
			t.Errorf("%s: got %s, want %s", name, got, want)
		}
	}
}

func TestAWindowOnAPortCoversItsLinkAndNoOther(t *testing.T) {
	sideBySide(t)
	for _, c := range []struct {
		hop, near, far string
		covered        bool
	}{
		{"br:peer", "6", "10", true}, {"br", "6", "10", true}, {"core:br", "2", "6", true}, {"br:core", "2", "6", true},
		{"br:core", "6", "10", false}, {"br:transit", "6", "10", false}, {"br:peer", "10", "14", false}, {"192.0.2.14", "6", "10", false},
	} {
		s := newBorder(t)
		if err := s.plan(&api.Window{Hops: []string{c.hop}}); err != nil {
			t.Fatal(err)
		}
		s.blame(c.near, c.far)
		if s.run(20 * time.Second); (s.state().Covering(s.event) != "") != c.covered {
			t.Errorf("wrong: %+v", c)
		}
	}
}

func TestACauseNamesNoHealthyPort(t *testing.T) {
	sideBySide(t)
	for far, want := range map[string]string{
		"10": "on the link between 192.0.2.9 (br peer) and 192.0.2.10",
		"70": "on the link between router 192.0.2.6 (br) and 192.0.2.70",
	} {
		s := newBorder(t)
		s.blame("6", far)
		if s.watcher.Annotator().Events(s.event); show.Where(s.event) != want {
			t.Errorf("got %q, want %q", show.Where(s.event), want)
		}
		if s.event.Cause.Sure = false; show.Where(s.event) != "perhaps "+want {
			t.Errorf("a guess reads %q", show.Where(s.event))
		}
	}
}

// These are the routes and the cause of the incident peering-down-beside-work.
func TestAWindowOnTheDetourCoversOnlyTheWayBackFromItsOwnWork(t *testing.T) {
	sideBySide(t)
	for _, hop := range []string{"br:transit", "192.0.2.18", "192.0.2.30"} {
		for _, c := range []struct{ sure, back bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
			s := newBorder(t)
			if err := s.plan(&api.Window{Hops: []string{hop}}); err != nil {
				t.Fatal(err)
			}
			if c.back {
				s.move("ams", 20, s.way(2, 6, 18, 30, 99), s.way(2, 6, 10, 14, 99))
				s.run(20 * time.Second)
				s.end(settled)
				s.run(time.Second)
				s.event, s.paths = nil, nil
			}
			s.blame("6", "10")
			s.event.Id, s.event.Cause.Sure = 2, c.sure
			s.event.Suspects = append(s.event.Suspects, &api.Suspect{Address: "192.0.2.18"})
			if s.run(20 * time.Second); (s.state().Covering(s.event) != "") != c.back {
				t.Errorf("wrong with work on %s: %+v", hop, c)
			}
		}
	}
}

package digest

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
)

// The third byte of an address is its AS.
var directory = Directory{
	Origin: func(a route.Addr) route.ASN { return route.ASN(a[14]) },
	Labels: func(a route.Addr) map[string]string { return map[string]string{"odd": fmt.Sprint(a[15] % 2)} },
	Name:   func(a route.Addr) string { return "" },
}

// hops reads a route such as "1.1 * 2.1=7", in which a hop may have its round-trip time.
func hops(text string, stop api.Stop) *api.Route {
	r := &api.Route{Stop: stop}
	for _, field := range strings.Fields(text) {
		hop, ms, _ := strings.Cut(field, "=")
		if hop != "*" {
			hop = "240.0." + hop
		}
		detail := &api.Hop{}
		_, _ = fmt.Sscan(ms, &detail.RttMs)
		r.Hops, r.Details = append(r.Hops, hop), append(r.Details, detail)
	}
	return r
}

func describe(t interface{ Fatal(...any) }, reported uint32, paths ...*api.Path) *api.Description {
	sample, err := Read(paths)
	if err != nil {
		t.Fatal(err)
	}
	return sample.Describe(&api.GetEventResponse{
		Event:     &api.Event{Tally: &api.Tally{Reported: reported}, Suspects: []*api.Suspect{{Address: "240.0.2.1", Asn: 2}}},
		TopLabels: []*api.Share{{Name: "odd=1", Paths: reported}, {Name: "odd=0", Paths: 3}},
	}, directory)
}

func links(g *api.Graph) (out []string) {
	name := func(i uint32) string {
		n := g.Nodes[i]
		return strings.TrimPrefix(n.Id, "240.0.") + map[bool]string{true: "!"}[n.Suspect] + map[bool]string{true: "lost"}[n.Kind == api.NodeKind_NODE_KIND_UNREACHABLE]
	}
	for _, l := range g.Links {
		out = append(out, fmt.Sprintf("%s>%s %s %d", name(l.From), name(l.To), api.Name(l.Kind), l.Paths))
	}
	slices.Sort(out)
	return out
}

func TestASampleIsScaledToTheEvent(t *testing.T) {
	const reached = api.Stop_STOP_REACHED
	old := hops("1.1 1.2 2.1 4.1=10 9.1=20", reached)
	path := func(next *api.Route) *api.Path {
		return &api.Path{VantagePoint: "ams", Destination: "240.0.9.1", OldRoute: old, NewRoute: next}
	}
	paths := slices.Repeat([]*api.Path{path(hops("1.1 1.2 3.1 4.1=14 9.1", reached))}, 7)
	paths = append(paths, path(hops("1.1 1.2", api.Stop_STOP_DARK)), path(hops("1.1 1.2", api.Stop_STOP_DARK)), path(nil))
	d := describe(t, 1000, slices.Repeat(paths, 5)...)

	if a := d.All; a.Unreachable != 200 || a.Unknown != 100 || a.Measured != 900 || a.Timed != 35 || a.RttBeforeMs != 10 || a.RttAfterMs != 14 {
		t.Errorf("the impact is %v", a)
	}
	if d.Labels[0].Unreachable != 200 || d.Labels[1].Unknown != 3 {
		t.Errorf("the labels are %v", d.Labels)
	}
	for g, want := range map[*api.Graph]string{
		d.Routers:  "1.2>2.1! left 900,1.2>3.1 joined 700,1.2>lost joined 200,2.1!>4.1 left 900,3.1>4.1 joined 700,4.1>9.1 kept 700,4.1>9.1 left 200,9.1>AS9 kept 700,9.1>AS9 left 200,ams>1.2 kept 900",
		d.Networks: "AS1>AS2! left 900,AS1>AS3 joined 700,AS1>lost joined 200,AS2!>AS4 left 900,AS3>AS4 joined 700,AS4>AS9 kept 700,AS4>AS9 left 200,AS9>AS9 kept 700,AS9>AS9 left 200,ams>AS1 kept 900",
	} {
		if got := strings.Join(links(g), ","); got != want {
			t.Errorf("the graph is\n%s, want\n%s", got, want)
		}
	}
}

// However routes wander and loop, as many paths leave each node as enter it, before and after, and the graph stays small.
func TestGraphsConservePaths(t *testing.T) {
	hop := rapid.Custom(func(t *rapid.T) string {
		if n := rapid.IntRange(0, 40).Draw(t, "hop"); n > 0 {
			return fmt.Sprint(n%5, ".", n)
		}
		return "*"
	})
	way := rapid.Custom(func(t *rapid.T) *api.Route {
		return hops(strings.Join(rapid.SliceOfN(hop, 0, 8).Draw(t, "hops"), " "), api.Stop(rapid.IntRange(1, 6).Draw(t, "stop")))
	})
	seeded.Check(t, func(t *rapid.T) {
		paths := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) *api.Path {
			n := rapid.IntRange(0, 9).Draw(t, "ends")
			return &api.Path{VantagePoint: fmt.Sprint("vp", n), Destination: fmt.Sprint("240.0.", n, ".200"), OldRoute: way.Draw(t, "old"), NewRoute: way.Draw(t, "new")}
		}), 0, 40).Draw(t, "paths")
		d := describe(t, uint32(len(paths)), paths...)
		for _, g := range []*api.Graph{d.Routers, d.Networks} {
			if len(g.Nodes) > mostHops+2*mostEnds+4 {
				t.Fatalf("%d nodes", len(g.Nodes))
			}
			for i, n := range g.Nodes {
				var in, out [4]uint32
				for _, l := range g.Links {
					if l.To == uint32(i) {
						in[l.Kind] += l.Paths
					} else if l.From == uint32(i) {
						out[l.Kind] += l.Paths
					}
				}
				sink := n.Kind == api.NodeKind_NODE_KIND_ORIGIN || n.Kind == api.NodeKind_NODE_KIND_UNREACHABLE
				adds := func(side [4]uint32) bool { return side[1]+side[2] == n.Before && side[1]+side[3] == n.After }
				if n.Kind != api.NodeKind_NODE_KIND_VANTAGE_POINT && !adds(in) || !sink && !adds(out) {
					t.Fatalf("%v has %v coming and %v going", n, in, out)
				}
			}
		}
	})
}

func TestAPathThatFallsSilentIsNotTakenToArrive(t *testing.T) {
	path := func(stop api.Stop) *api.Path {
		return &api.Path{Destination: "240.0.9.1", OldRoute: hops("1.1 1.2 2.1 9.1", api.Stop_STOP_REACHED), NewRoute: hops("1.1 1.2", stop)}
	}
	guess, vague := path(api.Stop_STOP_DARK), path(api.Stop_STOP_GAP)
	guess.NewRoute.Predicted, vague.NewRoute.Predicted = true, true
	if a := describe(t, 5, path(api.Stop_STOP_DARK), path(api.Stop_STOP_GAP), guess, guess, vague).All; a.Unreachable != 3 || a.Unknown != 2 {
		t.Errorf("the impact is %v", a)
	}
}

func TestPathsThatAFirewallAlwaysRefusedCanBeCutOff(t *testing.T) {
	moved := func(next string, stop api.Stop) *api.Path {
		return &api.Path{Destination: "240.0.9.1", OldRoute: hops("1.1 2.1 3.1 4.1", api.Stop_STOP_UNREACHABLE), NewRoute: hops(next, stop)}
	}
	d := describe(t, 3, moved("1.1", api.Stop_STOP_DARK), moved("1.1 2.1", api.Stop_STOP_UNREACHABLE), moved("1.1 5.1 3.1 4.1", api.Stop_STOP_UNREACHABLE))
	if all := d.GetAll(); all.GetUnreachable() != 2 || all.GetUnknown() != 0 {
		t.Errorf("two of three stop short of the firewall, and the impact is %v", all)
	}
}

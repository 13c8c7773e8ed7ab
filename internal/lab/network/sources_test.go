package network

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gaissmai/bart"

	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/route"
)

func shared(t *testing.T, name string) scenario.Scenario {
	s, err := scenario.Load("../../../../shared/scenarios/" + name)
	if os.IsNotExist(err) {
		t.Skip("needs the real data in ../shared")
	} else if err != nil {
		t.Fatal(err)
	}
	return s
}

func write(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "input.txt")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestAddressesAreDistinctUnroutableAndInTheTable(t *testing.T) {
	n := build(t, overlapping(5))
	g, owners, seen := n.fabric.(*internet), new(bart.Table[route.ASN]), map[route.Addr]bool{}
	for _, p := range n.Prefixes {
		if as, inside := owners.LookupPrefix(p.Prefix); inside && as != p.AS || p.Prefix != p.Prefix.Masked() {
			t.Fatalf("%s lies in another AS's prefix or is not aligned", p.Prefix)
		}
		owners.Insert(p.Prefix, p.AS)
	}
	check := func(a route.Addr, owner asID) {
		safe := netip.MustParsePrefix("240.0.0.0/4").Contains(a.IP()) || netip.MustParsePrefix("3fff::/20").Contains(a.IP())
		if as, _ := owners.Lookup(a.IP()); seen[a] || !safe || as != g.systems[owner].asn {
			t.Fatalf("%s of AS%d: used before %t, unroutable %t, listed under AS%d", a, g.systems[owner].asn, seen[a], safe, as)
		}
		seen[a] = true
	}
	for i, h := range g.ifaces {
		if h != (host{}) {
			check(g.addrOf(iface(i), false), h.owner)
			check(g.addrOf(iface(i), true), h.owner)
		}
	}
	for i, a := range n.Dests {
		check(a, g.dests[i].as)
	}
}

// Neighbours in the list of destinations must be no likelier to share a router than any two of their AS.
func TestDestinationOrderHidesTheTopology(t *testing.T) {
	g := build(t, medium(t, "events: []")).fabric.(*internet)
	same, expected := 0.0, 0.0
	for i := 1; i < len(g.dests); i++ {
		if a, b := g.dests[i-1], g.dests[i]; a.as == b.as {
			if expected += 1 / float64(len(g.systems[a.as].edge)); a.router == b.router {
				same++
			}
		}
	}
	if !near(same/expected, 1, 0.1) {
		t.Errorf("%g neighbours share a router, and chance gives %.0f", same, expected)
	}
}

func TestASGraphFile(t *testing.T) {
	// 1 and 2 are the clique. 7, 8 and 9 form a cycle of providers, and 20 and 21 an island.
	const graph = "\ufeff# comment\r\n1|2|0|bgp\r\n1|3|-1\n1|4|-1\n2|5|-1\n2|4|-1\n3|5|0\n3|6|-1\n5|6|-1\n1|7|-1\n7|8|-1\n8|9|-1\n9|7|-1\n20|21|-1\n1|3|-1\n\n"
	for seed := range uint64(4) {
		s := tiny(seed)
		s.Network.ASGraph, s.Network.Noise, s.Events = write(t, graph), scenario.Noise{}, []scenario.Event{scenario.DefaultEvent()}
		n := build(t, s)
		for dest := range n.Dests {
			checkAgainstPlain(t, n, n.Occurrences[0], dest)
			if r := n.RouteAt(0, dest%len(n.VPs), dest); r.Stop != route.Reached {
				t.Fatalf("no way to %s: %s", n.Dests[dest], r.Route)
			}
		}
	}
	for text, want := range map[string]string{"1|2|-1\n3|x|0\n": "input.txt: line 2", "1|2|1": "line 1", "1|2|0": "no line names a provider"} {
		if _, err := readGraph(1, write(t, text), 100); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func FuzzASGraph(f *testing.F) {
	f.Add("1|2|0\n1|3|-1\n2|3|-1|bgp\n3|1|-1\n# x")
	f.Add("1|2|-1\n2|3|-1\n3|1|-1")
	f.Fuzz(func(t *testing.T, text string) {
		s := tiny(uint64(len(text)))
		s.Network.Routers, s.Network.ASGraph = 50, write(t, text)
		if n, err := Build(s); err == nil {
			if r := n.RouteAt(-1, 0, 0); r.Stop.Broken() {
				t.Errorf("the first path is %s", r.Route)
			}
		}
	})
}

func TestCAIDAGraphCutToSize(t *testing.T) {
	s := shared(t, "real-as-graph.yaml")
	s.Network.Routers, s.Network.VantagePoints, s.Network.Destinations = 3000, 10, 200
	s.Events = s.Events[1:2]
	s.Events[0].Size = 100
	n := build(t, s)
	for _, p := range n.Occurrences[0].Affected.all()[:5] {
		checkAgainstPlain(t, n, n.Occurrences[0], p.dest)
	}
}

func TestRecordedFrance(t *testing.T) {
	n := build(t, shared(t, "recorded-france.yaml"))
	vp := slices.IndexFunc(n.VPs, func(v VP) bool { return v.Name == "6118" })
	hop, o, crossed, left := route.AddrOf(netip.MustParseAddr("149.11.0.29")), n.Occurrences[0], 0, 0
	for dest := range n.Dests {
		if imported, _ := n.Import(vp, dest, nil); imported.Crosses(hop) {
			if crossed++; o.Affected.Has(vp, dest) && !n.RouteAt(o.At, vp, dest).Crosses(hop) {
				left++
			}
		}
	}
	if crossed != 76 || left != 63 {
		t.Errorf("%d of %d paths left %s, want 63 of 76", left, crossed, hop)
	}
}

func TestRecordedPathsAnswerAsTheirNewestTrace(t *testing.T) {
	trace := func(at int, second string) string {
		return fmt.Sprintf(`{"type":"traceroute","prb_id":7,"af":4,"dst_addr":"192.0.2.9","timestamp":%d,"result":[`+
			`{"hop":1,"result":[{"x":"*"}]},{"hop":2,"result":[{"from":%q,"rtt":3}]},{"hop":3,"result":[{"from":"192.0.2.9","rtt":5}]}]}`+"\n", at, second)
	}
	s, e := scenario.Default(), scenario.DefaultEvent()
	e.Kind, e.To, e.UndoAfter = scenario.Recorded, time.Unix(3500, 0), 10*time.Second
	s.Events, s.Start.Stale, s.Network.RecordedAt = []scenario.Event{e}, 1, time.Unix(2000, 0)
	s.Network.Recorded = []string{write(t, trace(3000, "192.0.2.3")+trace(1000, "192.0.2.1")+trace(4000, "192.0.2.4")+trace(2000, "192.0.2.2"))}
	n := build(t, s)
	if imported, _ := n.Import(0, 0, nil); imported.String() != "* 192.0.2.1 192.0.2.9 (reached)" || !n.Stale().Has(0, 0) {
		t.Errorf("the stale import is %s", imported)
	}
	for at, second := range map[time.Duration]string{0: "192.0.2.2", e.At: "192.0.2.3", e.At + e.UndoAfter: "192.0.2.2"} {
		var got []string
		for _, e := range exchange(n.NewWire(), sweep(n, at))[0][:4] {
			got = append(got, fmt.Sprint(e.From, e.RTT))
		}
		if want := []string{"* 0s", second + " 3ms", "192.0.2.9 5ms", "192.0.2.9 5ms"}; !slices.Equal(got, want) {
			t.Errorf("at %s got %q, want %q", at, got, want)
		}
	}
}

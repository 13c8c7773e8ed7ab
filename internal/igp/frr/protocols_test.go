package frr

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
	"changewatch.dev/changewatch/internal/store/codec"
)

// Router N has the loopbacks 203.0.113.N and 2001:db8:ff::N, and an ID that ends in N.

// crossed returns the shares of the routers between two loopbacks, by a topology that has been stored.
func crossed(t *testing.T, topology igp.Topology, from, to string) map[int]float64 {
	var r igp.Record
	if data, err := codec.Marshal(igp.Record{Topology: topology}); err != nil || codec.Unmarshal(data, &r) != nil {
		t.Fatal("it cannot be stored", err)
	}
	addr := func(text string) route.Addr { return route.AddrOf(netip.MustParseAddr(text)) }
	inv := ports.Inventory{Ports: map[route.Addr]ports.Port{}}
	for i, router := range r.Routers {
		n := router.ID[len(router.ID)-1:]
		r.Routers[i].Name, r.Routers[i].Addrs = n, []route.Addr{addr("203.0.113." + n), addr("2001:db8:ff::" + n)}
	}
	shares := map[int]float64{}
	for _, hop := range igp.NewMap(r, inv).Between(route.Step{From: addr(from), To: addr(to)}) {
		shares[int(hop.Router[0]-'0')] = hop.Share
	}
	return shares
}

// In these networks router 1 reaches 4 by 2, and 3 is the dearer way. The dump of FRR 9.0.5 has an age that is marked DNA.
func TestRealDumpsGiveTheWaysThatTheirRoutersTook(t *testing.T) {
	for name, want := range map[string]string{
		"ospf-frr9":       "4 links, map[2:1], map[2:1]",
		"ospf-areas":      "6 links, map[2:1 5:1], map[2:1 5:1]", // 2 and 5 have a link in each area
		"isis-purged":     "4 links, map[2:1], map[2:1]",         // 2 has purged a drained router's LSP
		"isis-renumbered": "4 links, map[2:1], map[2:1]",         // 3 has a stale row of hostnames
		"isis-two-dis":    "4 links, map[2:1], map[2:1]",
		"isis-only-six":   "4 links, map[2:1], map[2:1]",
		"isis-topologies": "4 links, map[2:1], map[3:1]", // the link from 2 to 4 has only IPv4
	} {
		all := read(t, name)
		got := fmt.Sprint(len(all.Links), " links, ", crossed(t, all, "203.0.113.1", "203.0.113.4"), ", ", crossed(t, all, "2001:db8:ff::1", "2001:db8:ff::4"))
		if got != want {
			t.Errorf("%s has %s, want %s", name, got, want)
		}
	}
}

func TestOnlyALinksFailureMakesItLeave(t *testing.T) {
	for _, c := range []struct {
		before, after string
		gone          int
	}{{"ospf-areas", "ospf-areas-link-down", 1}, {"isis-two-dis", "isis-one-dis", 0}} {
		if r, err := (igp.Record{Topology: read(t, c.before)}).With(read(t, c.after), igp.Dump, 1, 2); err != nil || len(r.Gone) != c.gone {
			t.Errorf("%s: %v have left: %v", c.after, r.Gone, err)
		}
	}
}

func TestJoinedDumpsCountTheNewestOfEachWordOnce(t *testing.T) {
	for _, names := range [][3]string{{"isis-of-pe", "isis-of-br", "isis-of-br"}, {"ospf-areas-link-down", "ospf-areas", "ospf-areas-link-down"}} {
		got, err := Read(strings.NewReader(string(dump(t, names[0])) + string(dump(t, names[1]))))
		if err != nil || !reflect.DeepEqual(got, read(t, names[2])) {
			t.Errorf("%s gives %v, %v", names[:2], got.Links, err)
		}
	}
}

func TestRoutersWithOneHostnameAreToldApartByTheirOrder(t *testing.T) {
	got, err := Read(strings.NewReader(strings.ReplaceAll(string(dump(t, "isis-whole")), "amsterdam-b", "amsterdam-c")))
	if err != nil || !reflect.DeepEqual(got.Links, read(t, "isis-whole").Links) {
		t.Errorf("got %v, %v", got.Links, err)
	}
}

// testdata/make_random.py has recorded these. A way may be left open between IS-IS's areas, and out of an OSPF stub, which has routers 7 and 8.
func TestInferredHopsAreThoseOfTheKernelsRoutes(t *testing.T) {
	files, _ := filepath.Glob("testdata/random/*.json")
	compared, exact := 0, 0
	for _, file := range files {
		var pairs []struct {
			From, To string
			Ways     [][]int
		}
		if data, err := os.ReadFile(file); err != nil || json.Unmarshal(data, &pairs) != nil {
			t.Fatal(file, err)
		}
		topology := read(t, "random/"+strings.TrimSuffix(filepath.Base(file), ".json"))
		for _, p := range pairs {
			shares, wrong, open := crossed(t, topology, p.From, p.To), false, false
			for r := 1; r <= 8; r++ {
				some := slices.ContainsFunc(p.Ways, func(way []int) bool { return slices.Contains(way, r) })
				all := !slices.ContainsFunc(p.Ways, func(way []int) bool { return !slices.Contains(way, r) })
				wrong, open = wrong || some && shares[r] == 0 || !all && shares[r] > 0.999, open || !some && shares[r] > 0 || all && shares[r] < 0.999
			}
			if compared++; wrong || open && strings.Contains(file, "ospf") && p.From[len(p.From)-1] < '7' {
				t.Errorf("%s: from %s to %s by %v, and inferred by %v", file, p.From, p.To, p.Ways, shares)
			} else if !open {
				exact++
			}
		}
	}
	if t.Logf("%d of %d are exact", exact, compared); compared < 400 || exact < compared*9/10 {
		t.Error("that is too few")
	}
}

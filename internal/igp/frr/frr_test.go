package frr

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/igp"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/ports"
)

// The dumps are FRR 8.4.4's. testdata/make.py draws the network of most, and protocols_test.go tells of the others.

func dump(t testing.TB, name string) []byte {
	data, err := os.ReadFile("testdata/" + name + ".txt")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func read(t *testing.T, name string) igp.Topology {
	topology, err := Read(bytes.NewReader(dump(t, name)))
	if err != nil {
		t.Fatalf("%s: %v", name, err)
	}
	return topology
}

// letters names a link's routers, whose IDs end in 1 to 5.
func letters(l igp.Link) string {
	return string([]byte{l.A.Router[len(l.A.Router)-1] - '1' + 'a', l.B.Router[len(l.B.Router)-1] - '1' + 'a'})
}

func TestBothProtocolsGiveTheNetworkAsItWas(t *testing.T) {
	for _, protocol := range []string{"ospf", "isis"} {
		whole := read(t, protocol+"-whole")
		var links []string
		for _, l := range whole.Links {
			links = append(links, fmt.Sprint(letters(l), l.A.Metric))
		}
		if got := strings.Join(links, " "); got != "ab10 ab10 ac20 bc10 bd10 be10 cd10 ce10" {
			t.Errorf("%s has %s", protocol, got)
		}
		for state, want := range map[string]string{"link-down": "bd", "router-dead": "bd cd", "drained": ""} {
			r, err := igp.Record{Topology: whole}.With(read(t, protocol+"-"+state), igp.Dump, 1, 2)
			var gone []string
			for _, d := range r.Gone {
				gone = append(gone, letters(d.Link))
			}
			if err != nil || strings.Join(gone, " ") != want {
				t.Errorf("%s, %s: %v have left: %v", protocol, state, gone, err)
			}
		}
	}
}

func TestPathsKeepOffADrainedRouter(t *testing.T) {
	for name, want := range map[string]string{"ospf-whole": "203.0.113.2", "ospf-drained": "203.0.113.3", "isis-whole": "core-router-amsterdam-b", "isis-drained": "core-router-amsterdam-c"} {
		topology := read(t, name)
		m := igp.NewMap(igp.Record{Topology: topology}, ports.Inventory{})
		if hops := m.Between(route.Step{From: topology.Routers[0].Addrs[0], To: topology.Routers[3].Addrs[0]}); len(hops) != 1 || hops[0].Router != want {
			t.Errorf("%s: from a to d by %v", name, hops)
		}
	}
}

func TestParallelLinksHaveTheirOwnEnds(t *testing.T) {
	for _, name := range []string{"ospf-whole", "isis-drained"} { // which has traffic engineering on
		l := read(t, name).Links
		if got := fmt.Sprint(l[0].A.Addr, l[0].B.Addr, l[1].A.Addr, l[1].B.Addr); got != "192.0.2.5 192.0.2.6 192.0.2.9 192.0.2.10" {
			t.Errorf("%s: %s", name, got)
		}
	}
}

func TestADumpThatIsCutAnywhereIsRefusedOrLacksNothing(t *testing.T) {
	for _, name := range []string{"ospf-whole", "isis-whole"} {
		data, whole := dump(t, name), read(t, name)
		for n := range data {
			if n%7 != 0 && data[n-1] != '\n' {
				continue
			}
			if got, err := Read(bytes.NewReader(data[:n])); err == nil && !reflect.DeepEqual(got, whole) {
				t.Fatalf("%s, cut after %q, gives %v", name, data[n-40:n], got.Links)
			}
		}
	}
}

func TestADumpWithAGarbledLineIsRefusedOrLacksNoLink(t *testing.T) {
	garblings := map[string]func(line string) string{
		"paged":       func(line string) string { return " --More-- \b\b\b\b        \r" + line },
		"after noise": func(line string) string { return "%OSPF-5 noise" + line },
		"split":       func(line string) string { return line[:len(line)/2] + "\nnoise\n" + line[len(line)/2:] },
		"lost":        func(string) string { return "" },
	}
	for _, name := range []string{"ospf-whole", "isis-whole"} {
		lines, whole := strings.SplitAfter(string(dump(t, name)), "\n"), read(t, name)
		for how, garble := range garblings {
			for i, line := range lines {
				if how == "lost" && name == "isis-whole" { // nothing in an LSP's text can show that
					break
				}
				got, err := Read(strings.NewReader(strings.Join(lines[:i], "") + garble(line) + strings.Join(lines[i+1:], "")))
				if err == nil && !reflect.DeepEqual(got.Links, whole.Links) {
					t.Errorf("%s, with %q %s, has %d links", name, line, how, len(got.Links))
				}
			}
		}
		if _, err := Read(strings.NewReader(strings.Join(lines, "") + "a# ")); err != nil {
			t.Errorf("%s, with a prompt at its end: %v", name, err)
		}
	}
}

func TestOtherOutputIsRefusedWithItsCause(t *testing.T) {
	isis := string(dump(t, "isis-whole"))
	for text, want := range map[string]string{
		"":                                   "show isis hostname",
		`{"routerId":"192.0.2.1"}` + "\n":    "show isis hostname",
		string(dump(t, "ospf-summary")):      "show ip ospf database router",
		isis[strings.Index(isis, "Area c"):]: "show isis hostname",
		strings.ReplaceAll(isis, " 0000.0000.0002 ", " "):                            "no single router has the hostname",
		strings.ReplaceAll(string(dump(t, "ospf-whole")), "Metric: 20", "Metric: x"): `"x" is not a number`,
	} {
		if _, err := Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	names, _ := filepath.Glob("testdata/*.txt")
	for _, name := range names {
		f.Add(dump(f, strings.TrimSuffix(filepath.Base(name), ".txt")))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		topology, err := Read(bytes.NewReader(data))
		if err != nil {
			return
		}
		m := igp.NewMap(igp.Record{Topology: topology}, ports.Inventory{})
		for _, hop := range m.Hops() {
			for _, between := range m.Between(route.Step{From: m.Hops()[0], To: hop}) {
				if between.Share <= 0 || between.Share > 1.0001 {
					t.Errorf("a hidden hop is %v", between)
				}
			}
		}
	})
}

// areaOf writes the router LSAs of an area with point-to-point links, such as "12" between routers 1 and 2.
func areaOf(name string, links ...string) string {
	text := "Router Link States (Area " + name + ")\n"
	for _, id := range "1234" {
		var own []string
		for _, l := range links {
			if far := strings.Trim(l, string(id)); far != l {
				own = append(own, "Link connected to: another Router\n(Link ID) Neighboring Router ID: 203.0.113."+far+
					"\n(Link Data) Router Interface address: 0.0.0.1\nTOS 0 Metric: 10\n")
			}
		}
		if own != nil {
			text += fmt.Sprintf("LS age: 1\nLS Type: router-LSA\nLink State ID: 203.0.113.%c\nNumber of Links: %d\n%s", id, len(own), strings.Join(own, ""))
		}
	}
	return text
}

func TestADumpThatLacksAnAreaOrItsEndIsRefused(t *testing.T) {
	const head, nets = "OSPF Router with ID (203.0.113.2)\n", "Net Link States (Area 0.0.0.0)\n"
	backbone := head + areaOf("0.0.0.0", "23", "24", "34")
	routers := backbone + areaOf("0.0.0.1", "12", "13")
	whole, err := Read(strings.NewReader(routers + head + nets))
	if err != nil {
		t.Fatal(err)
	}
	load := func(text string) (igp.Record, error) {
		next, err := Read(strings.NewReader(text))
		if err != nil {
			return igp.Record{}, err
		}
		return igp.Record{Topology: whole}.With(next, igp.Dump, 1, 2)
	}
	for n := range len(routers) + 1 {
		if r, err := load(routers[:n]); err == nil {
			t.Fatalf("cut after %d bytes, it is taken, and %d links have left", n, len(r.Gone))
		}
	}
	if _, err := load(backbone + head + nets); err == nil || !strings.Contains(err.Error(), "lacks area 0.0.0.1,") {
		t.Errorf("from a router of one area: %v", err)
	}
	if r, err := load(backbone + areaOf("0.0.0.1 [Stub]", "12") + head + nets); err != nil || len(r.Gone) != 1 {
		t.Errorf("with a link down in an area that is now a stub, %v have left: %v", r.Gone, err)
	}
}

func TestAByteOrderMarkMayComeBeforeTheHeader(t *testing.T) {
	got, err := Read(strings.NewReader("\ufeff" + strings.TrimLeft(string(dump(t, "ospf-whole")), " \n")))
	if err != nil || !reflect.DeepEqual(got, read(t, "ospf-whole")) {
		t.Errorf("got %v, %v", got, err)
	}
}

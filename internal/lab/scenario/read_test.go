package scenario

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
	"unicode/utf16"
)

const everyKey = `
name: all
seed: 0
duration: 10m
budget: 1_000
network:
  routers: 3e3
  vantage_points: 010
  destinations: 99
  placement: internet
  as_graph: graphs/as-rel.bz2
  recorded: []
  recorded_at: ""
  ipv6: .5
  split_origins: 0.4
  feeds: home
  noise: {silent_routers: 0.1, silent_destinations: 0.2, rate_limited_routers: 0.3, icmp_rate: 4, loss: 0.5,
    per_flow_balancers: 0.6, per_packet_balancers: 0.7, source_routed: 0.75, hidden_tunnels: 0.8, churn: 9}
start: {routes: none, stale: 1, warmup: 5s}
events:
  - {}
  - {id: 7, at: 30s, kind: prefix_shift, size: 5, spread: wide, near: a, converge: 1s, undo_after: 2s, repeat: 3,
     every: 4s, share: 0.1, by: prefix, to: ""}
cluster: {servers: 5}
faults:
  - {}
  - {at: 1s, kind: clock_jump, target: "probers:0.25", for: 0s, by: 2m}
queries: {rate: 7, skew: 2, mix: {route: 3, event: 1}}
`

func parse(t *testing.T, text string) Scenario {
	t.Helper()
	s, err := Parse([]byte(text), "dir/file.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEveryKey(t *testing.T) {
	const s = time.Second
	want := Scenario{
		Name: "all", Duration: 600 * s, Budget: 1000,
		Network: Network{
			Routers: 3000, VantagePoints: 10, Destinations: 99, Placement: Internet, ASGraph: "dir/graphs/as-rel.bz2", IPv6: 0.5, SplitOrigins: 0.4, Feeds: HomeFeeds,
			Noise: Noise{0.1, 0.2, 0.3, 4, 0.5, 0.6, 0.7, 0.75, 0.8, 9},
		},
		Start:   Start{RoutesNone, 1, 5 * s},
		Events:  []Event{DefaultEvent(), {"7", 30 * s, PrefixShift, 5, Wide, "a", s, 2 * s, 3, 4 * s, 0.1, ByPrefix, time.Time{}}},
		Cluster: Cluster{5},
		Faults:  []Fault{{30 * s, Kill, Target{Kind: Leader}, Never, -30 * s}, {s, ClockJump, Target{Kind: Probers, Share: 0.25}, 0, 120 * s}},
		Queries: Queries{7, 2, Mix{Route: 0.75, Event: 0.25}},
	}
	wide := []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(everyKey)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	for _, text := range []string{everyKey, "\ufeff" + strings.ReplaceAll(everyKey, "\n", "\r\n"), "---" + everyKey + "---\n", string(wide)} {
		if got := parse(t, text); !reflect.DeepEqual(got, want) {
			t.Errorf("got  %+v\nwant %+v", got, want)
		}
	}
}

func TestDefaultsAndShorthands(t *testing.T) {
	want := Default()
	want.Name = "file"
	if got := parse(t, "events: []\nnetwork:\nfaults:"); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
	if got := parse(t, "events: []\nnetwork: {noise: none}").Network.Noise; got != (Noise{}) {
		t.Errorf("noise: none gave %+v", got)
	}
	for _, seed := range []string{"18446744073709551615", "-1", "0xffffffffffffffff"} {
		if got := parse(t, "events: []\nseed: "+seed).Seed; got != math.MaxUint64 {
			t.Errorf("the seed %s gave %d", seed, got)
		}
	}
	events := parse(t, "events:\n- &base {id: x, kind: depeer, size: 5}\n- {id: y, <<: *base, size: 6}").Events
	if e := events[1]; e.ID != "y" || e.Kind != Depeer || e.Size != 6 {
		t.Errorf("a merge gave %+v", e)
	}
}

var mistakes = map[string]string{
	"":                                       "the file is empty",
	"name: x":                                "line 1: events must be given",
	"- a":                                    "line 1: want keys with values",
	"events: []\nbudgets: 3":                 `line 2: unknown key "budgets"`,
	"events: []\nevents: []":                 `line 2: key "events" is given twice`,
	"events: []\n---\nevents: []":            "line 3: a file holds one scenario",
	"events: []\nbudget: 1.5":                `line 2: budget: "1.5" is not a whole number`,
	"events: []\nbudget:":                    "line 2: budget: want a single value",
	"events: []\nduration: 300":              `line 2: duration: "300" is not a duration`,
	"events: []\nseed: 18446744073709551616": "line 2: seed:",
	"events: []\nnetwork:\n  noise:\n    los: 1":          `line 4: unknown key "los"`,
	"events: []\nnetwork:\n  noise: off":                  "line 3: noise: want keys with values, or none",
	"events: []\nnetwork:\n  ipv6: NaN":                   "line 3: ipv6:",
	"events: []\nnetwork:\n  routers: 1e9":                "line 3: routers:",
	"events: []\nqueries: {mix: {route: 0}}":              "line 2: mix: some kind of query",
	"events: {id: a}":                                     "line 1: events: want a list",
	"events:\n- kind: link-down":                          `line 2: kind: "link-down" is not one of`,
	"events:\n- id: a\n- id: a":                           "line 3: id:",
	"events:\n- id: a\n  near: b\n- id: b":                `line 3: near: no earlier event has the id "b"`,
	"events:\n- at: 20s\nduration: 10s":                   "line 2: at: 20s is not before",
	"events:\n- repeat: 2":                                "line 2: repeat: an event that repeats needs undo_after",
	"events:\n- {repeat: 2, undo_after: 5s}":              "line 2: every:",
	"events:\n- kind: recorded":                           "line 2: kind:",
	"events:\n- kind: recorded\nnetwork: {recorded: [a]}": "line 2: to:",
	"events: []\nfaults:\n- target: server:3":             "line 3: target: the servers are numbered 0 to 2",
	"events: []\nfaults:\n- target: probers:2":            "line 3: target:",
	"events: []\nfaults:\n- kind: duplicate":              "line 3: target: only a prober",
	"events:\n- &a {<<: *a}":                              "line 2",
	"events: [\n":                                         "2",
}

func TestMistakesNameTheirLine(t *testing.T) {
	for text, want := range mistakes {
		if _, err := Parse([]byte(text), "x.yaml"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func TestShippedScenariosLoad(t *testing.T) {
	own, _ := filepath.Glob("../../../scenarios/*.yaml")
	if len(own) == 0 {
		t.Fatal("found no scenarios")
	}
	shared, _ := filepath.Glob("../../../../shared/scenarios/*.yaml")
	for _, path := range append(own, shared...) {
		if _, err := Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestTheManualsReferenceShowsTheDefaults(t *testing.T) {
	manual, err := os.ReadFile("../../../scenarios/README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, rest, _ := strings.Cut(string(manual), "```yaml\n")
	reference, _, _ := strings.Cut(rest, "```")
	got, want := parse(t, reference), parse(t, "events: [{}]\nfaults: [{}]")
	if want.Name = got.Name; !reflect.DeepEqual(got, want) {
		t.Errorf("got  %+v\nwant %+v", got, want)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(everyKey)
	for text := range mistakes {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if s, err := Parse([]byte(text), "x.yaml"); err == nil && (s.Budget < 1 || s.Duration <= 0 || s.Network.VantagePoints < 1) {
			t.Errorf("accepted %+v", s)
		}
	})
}

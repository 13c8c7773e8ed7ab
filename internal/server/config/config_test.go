package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/alecthomas/kong"
)

type command struct {
	Data   string `placeholder:"DIR"`
	Peers  []string
	HopCap int    `default:"1000"`
	Format string `enum:"text,json" default:"text"`
	Raw    bool   `xor:"network"`
	Tunnel string `xor:"network"`
	Once   bool   `config:"-"`
}

func load(t *testing.T, text string) (*File, error) {
	path := filepath.Join(t.TempDir(), "c.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path, FlagsOf(&command{}), FlagsOf(&command{}))
}

func TestMistakesAreNamedWithTheirLine(t *testing.T) {
	for text, want := range map[string]string{
		"server:\n  hopcap: 3":                          "line 2: server.hopcap: there is no such setting; there are data, format, hop_cap",
		"server:\n  once: true":                         "line 2: server.once: there is no such setting",
		"prober:\n  hop_cap: 1\n  hop_cap: 2":           "line 3: prober.hop_cap: it is set twice",
		"server:\n  hop_cap: 1.5":                       `line 2: server.hop_cap: expected a valid 64 bit int but got "1.5"`,
		"server:\n  hop_cap: 010":                       "line 2: server.hop_cap: 010 would be read as octal",
		"server:\n  hop_cap:":                           "line 2: server.hop_cap: it needs a plain value",
		"server:\n  data: [a, b]":                       "line 2: server.data: it needs a plain value",
		"server:\n  format: xml":                        `line 2: server.format: "xml" is none of text, json`,
		"server:\n  raw: maybe":                         "line 2: server.raw: ",
		"server: 3":                                     "line 1: server must hold keys and values",
		"\nsever: {}":                                   "line 2: there is no setting sever here",
		"lists:\n  exclusion: a":                        "line 2: there is no setting exclusion here",
		"lists: {}\nlists: {}":                          "line 2",
		"alerts:\n  rules:\n  - {name: a, min_path: 1}": "line 3: there is no setting min_path here",
		"alerts:\n  rules:\n  - {name: a}":              "rule 1 (a): set min_paths",
		"alerts:\n  wait: 10":                           "line 2",
		"server:\n\tdata: a":                            "c.yaml: ",
		"server: {}\n---\nprober: {}":                   "more than one YAML document",
		strings.Repeat("#", maxSize+1):                  "long lists go in files of their own",
	} {
		if _, err := load(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q: got %v, want %s", text, err, want)
		}
	}
}

func TestAFileReadsTheSameHoweverItWasSaved(t *testing.T) {
	const clean = "server:\n  data: /srv/é\n  peers: [a:1, b:2]\n"
	wide := []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(clean)) {
		wide = append(wide, byte(unit), byte(unit>>8))
	}
	for _, text := range []string{clean, "\ufeff" + clean, strings.ReplaceAll(clean, "\n", "\r\n"), "---\n" + strings.TrimSpace(clean), string(wide)} {
		if f, err := load(t, text); err != nil || !reflect.DeepEqual(f.Server, Section{"data": "/srv/é", "peers": "a:1,b:2"}) {
			t.Errorf("%q: %+v, %v", text, f, err)
		}
	}
	if _, err := load(t, "# nothing yet\n"); err != nil {
		t.Error(err)
	}
}

func TestAFlagBeatsTheEnvironmentWhichBeatsTheFile(t *testing.T) {
	f, err := load(t, "server: {data: d, peers: [a, b], hop_cap: 1, format: json, raw: false, tunnel: t}")
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv("CHANGEWATCH_HOP_CAP", "2")
	t.Setenv("CHANGEWATCH_PEERS", "c,d")
	t.Setenv("CHANGEWATCH_ONCE", "true")
	var got command
	if _, err := kong.Must(&got, kong.Resolvers(f.Server.Resolver())).Parse([]string{"--hop-cap=3"}); err != nil {
		t.Fatal(err)
	}
	want := command{Data: filepath.Join(filepath.Dir(f.Path), "d"), Peers: []string{"c", "d"}, HopCap: 3, Format: "json", Tunnel: "t"}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

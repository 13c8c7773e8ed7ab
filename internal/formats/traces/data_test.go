package traces

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

const dataDir = "../../../../shared/data/traceroutes"

// sample reads the real files that match a pattern.
func sample(t testing.TB, pattern string) ([]route.Record, *Reader) {
	t.Helper()
	if _, err := os.Stat(dataDir); err != nil {
		t.Skip("the third-party sample data is not here")
	}
	if strings.HasSuffix(pattern, ".warts") {
		needConverter(t)
	}
	paths, _ := filepath.Glob(filepath.Join(dataDir, pattern))
	if len(paths) == 0 {
		t.Fatalf("no file matches %s", pattern)
	}
	var records []route.Record
	reader := &Reader{}
	for _, path := range paths {
		if err := reader.ReadFile(t.Context(), path, collect(&records)); err != nil {
			t.Fatal(err)
		}
	}
	return records, reader
}

func needConverter(t testing.TB) {
	if _, err := exec.LookPath("sc_warts2json"); err != nil {
		t.Skip("scamper is not installed")
	}
}

func collect(into *[]route.Record) func(route.Record) error {
	return func(r route.Record) error {
		*into = append(*into, r)
		return nil
	}
}

// The counts are those published with the data. Zero stands for one that is not.
func TestPublishedCounts(t *testing.T) {
	type skips = map[Reason]int
	for _, want := range []struct {
		files                            string
		traces, hops, addresses, replies int
		skipped                          skips
	}{
		{"atlas-series/france-2016-v4-*", 32720, 472391, 3624, 0, nil},
		{"atlas-series/france-2016-v6*", 7968, 91268, 396, 0, nil},
		{"atlas-series/middle-east*", 9163, 106161, 1544, 0, nil},
		{"atlas/msm5004*", 17816, 145062, 28154, 0, nil},
		{"atlas/anchor-mixed*", 1000, 8960, 0, 0, skips{NotATrace: 1000}},
		{"atlas/news-reuters*", 696 - 5, 4402, 0, 0, skips{NoDestination: 5}},
		{"atlas/news-google*", 696 - 2, 7464, 0, 0, skips{NoDestination: 2}},
		{"atlas/msm1033154*", 87 - 10, 564, 0, 0, skips{NoDestination: 10}},
		{"atlas/pretty-printed*", 20, 180, 0, 0, nil},
		{"atlas/one-probe*", 14, 100, 0, 0, nil},
		{"atlas/msm5018*", 336, 2659, 0, 0, nil},
		{"atlas/msm6017*", 336, 1008, 0, 0, nil},
		{"atlas/empty-array.json", 0, 0, 0, 0, nil},
		{"scamper/trace-v4.jsonl", 1, 7, 0, 6, nil},
		{"scamper/trace-v6.jsonl", 1, 7, 0, 6, nil},
		{"scamper/mlab-trace-v4.jsonl", 1, 14, 0, 12, nil},
		{"scamper/converted-from-iris.jsonl.gz", 1000, 0, 0, 2929, nil},
		{"scamper/*tracelb*.jsonl", 0, 0, 0, 0, skips{Multipath: 2}},
		{"scamper/tracelb-v4.warts", 0, 0, 0, 0, skips{Multipath: 1}},
		{"scamper/ping-v4.warts", 0, 0, 0, 0, skips{NotATrace: 1}},
		{"mtr/report-address-target.json", 1, 9, 0, 0, nil}, // Its tenth row has only a name.
		{"mtr/hops-dialect.json", 1, 12, 0, 0, nil},
	} {
		t.Run(want.files, func(t *testing.T) {
			records, reader := sample(t, want.files)
			if len(records) != want.traces || reader.Traces != want.traces || !maps.Equal(reader.Skipped, want.skipped) {
				t.Errorf("%d traces and skipped %v, want %d and %v", len(records), reader.Skipped, want.traces, want.skipped)
			}
			hops, addresses, replies := tally(records)
			for name, n := range map[string][2]int{"hops": {hops, want.hops}, "addresses": {addresses, want.addresses}, "replies": {replies, want.replies}} {
				if n[1] != 0 && n[0] != n[1] {
					t.Errorf("%d %s, want %d", n[0], name, n[1])
				}
			}
		})
	}
}

func tally(records []route.Record) (hops, addresses, replies int) {
	seen := map[route.Addr]bool{}
	for _, r := range records {
		hops += len(r.Trace.Route.Hops)
		for i, hop := range r.Trace.Route.Hops {
			if hop.Answers() {
				seen[hop] = true
				replies += 1 + len(r.Trace.Details[i].Others)
			}
		}
	}
	return hops, len(seen), replies
}

func TestPublishedEndings(t *testing.T) {
	for _, want := range []struct {
		files string
		stop  route.Stop
		code  uint8
		count int
	}{
		{"atlas/news-reuters*", route.Reached, 0, 1}, // 38% more answer at hop 255 alone.
		{"atlas/one-probe*", route.Reached, 0, 4},
		{"atlas/msm5018*", route.Reached, 0, 0},
		{"atlas/msm6017*", route.Unreachable, 1, 336},
		{"scamper/converted-from-iris.jsonl.gz", route.Reached, 0, 0},
		{"scamper/trace-v?.jsonl", route.Reached, 0, 2},
		{"mtr/*", route.Reached, 0, 1},
	} {
		records, _ := sample(t, want.files)
		count := 0
		for _, r := range records {
			if r.Trace.Route.Stop == want.stop && r.Trace.Route.Code == want.code {
				count++
			}
		}
		if count != want.count {
			t.Errorf("%s: %d traces are %v with code %d, want %d", want.files, count, want.stop, want.code, want.count)
		}
	}
}

func TestWartsEqualsItsJSON(t *testing.T) {
	for _, name := range []string{"trace-v4", "trace-v6", "converted-from-iris"} {
		got, _ := sample(t, "scamper/"+name+".warts")
		want, _ := sample(t, "scamper/"+name+".jsonl*")
		if !reflect.DeepEqual(got, want) {
			t.Errorf("%s: the warts file and its JSON differ", name)
		}
	}
}

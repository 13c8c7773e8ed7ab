package analyze

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// known is a change that was published with the sample data. The publisher counts paths a little differently
// where a trace is silent or missing, so the counts may be one out.
type known struct {
	vp                 route.VP
	first, undone      string
	left, joined       string
	changed, unchanged int
}

func (k known) matches(e Event) bool {
	near := func(got *time.Time, want string) bool {
		at, err := time.Parse("2006-01-02 15:04", want)
		return got == nil && err != nil || got != nil && got.Sub(at).Abs() <= 10*time.Minute
	}
	return slices.Equal(e.VPs, []route.VP{k.vp}) && near(&e.FirstSeen, k.first) && near(e.UndoneAt, k.undone) &&
		slices.Contains(e.Left, k.left) && (k.joined == "" || slices.Contains(e.Joined, k.joined)) &&
		e.Changed >= k.changed && e.Changed <= k.changed+1 && e.Unchanged == k.unchanged
}

func TestRealSeries(t *testing.T) {
	for pattern, want := range map[string]struct {
		paths, atMost int
		changes       []known
	}{
		"france-2016-v4-*": {960, 10, []known{
			{"6118", "2016-09-15 08:00", "", "149.11.0.29", "213.248.87.89", 63, 13},
			{"6118", "2016-09-15 08:00", "", "62.115.54.161", "178.248.212.47", 38, 5},
			{"22341", "2016-09-15 01:00", "2016-09-15 04:00", "46.20.254.115", "46.20.254.49", 24, 0},
		}},
		"france-2016-v6*": {188, 0, nil},
		"middle-east*": {408, 20, []known{
			{"50152", "2020-02-13 23:50", "", "84.235.125.3", "84.235.6.27", 34, 0},
			{"27166", "2020-02-13 04:39", "", "139.141.193.1", "", 28, 0},
		}},
	} {
		t.Run(pattern, func(t *testing.T) {
			files, _ := filepath.Glob("../../../../shared/data/traceroutes/atlas-series/" + pattern)
			if len(files) == 0 {
				t.Skip("the third-party sample data is not here")
			}
			slices.Reverse(files)
			got, err := Files(t.Context(), files, "")
			if err != nil || got.Paths != want.paths || len(got.Events) > want.atMost {
				t.Fatalf("%d paths, %d events, error %v", got.Paths, len(got.Events), err)
			}
			for _, k := range want.changes {
				if !slices.ContainsFunc(got.Events, k.matches) {
					t.Errorf("no event matches %+v", k)
				}
			}
			missedRound := time.Date(2020, 2, 13, 7, 0, 0, 0, time.UTC)
			for _, e := range got.Events {
				if since := e.FirstSeen.Sub(missedRound); e.VPs[0] == "27166" && since > 0 && since < 5*time.Hour {
					t.Errorf("a missing round became an event: %+v", e)
				}
			}
		})
	}
}

func TestTheFileAfterABrokenOneStillLoads(t *testing.T) {
	const heading = `{"report":{"mtr":{"src":"box","dst":"192.0.2.9"},"hubs":[`
	broken, good := filepath.Join(t.TempDir(), "broken.json"), filepath.Join(t.TempDir(), "good.json")
	for path, text := range map[string]string{broken: heading + "\n}}", good: heading + `{"count":1,"host":"192.0.2.9"}]}} {"type":"ping","dst":""}`} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	summary, err := Files(t.Context(), []string{broken, good}, "")
	if err == nil || !strings.HasPrefix(err.Error(), broken+": line 2, column 1") {
		t.Errorf("error %v", err)
	}
	var text strings.Builder
	if err := summary.Print(&text); err != nil || !strings.HasPrefix(text.String(), "Traces: 1. Paths: 1.") || !strings.Contains(text.String(), "not a traceroute: 1") {
		t.Errorf("printed %q, %v", text.String(), err)
	}
}

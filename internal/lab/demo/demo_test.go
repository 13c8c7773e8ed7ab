package demo

import (
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/lab/scenario"
)

func TestThePageThatIsPrintedStaysUp(t *testing.T) {
	servers := []string{"a", "b", "c"}
	for text, want := range map[string][]string{
		string(Scenario): {"a"},
		`{events: [], faults: [{target: "server:0"}, {target: "prober:1"}]}`: {"b"},
		`{events: [], faults: [{target: leader}]}`:                           servers,
	} {
		s, err := scenario.Parse([]byte(text), "")
		if err != nil {
			t.Fatal(err)
		}
		got := pages(servers, s.Faults)
		if strings.Count(got, "http") != len(want) || !strings.HasPrefix(got, "http://"+want[0]+"/") {
			t.Errorf("with the faults %v, the page is %s, want those of %v", s.Faults, got, want)
		}
	}
}

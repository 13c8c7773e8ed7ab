package alert

import "testing"

func TestANoticeHasTheGravestSeverityOfItsRules(t *testing.T) {
	cfg := Config{Rules: []Rule{{Name: "i", Severity: "info"}, {Name: "unset"}, {Name: "own", Severity: "P1"}, {Name: "c", Severity: "critical"}}}
	for want, rules := range map[string][]string{"info": {"i"}, "": {"i", "unset"}, "P1": {"unset", "own"}, "critical": {"i", "own", "c"}} {
		if got := cfg.severity(rules); (got == nil) != (want == "") || got != nil && *got != want {
			t.Errorf("%v are not %q", rules, want)
		}
	}
}

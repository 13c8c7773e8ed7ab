package catalog

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestAProbersMemoryOnlyRestrainsAndOnlyIfItIsLater(t *testing.T) {
	lost, restored, ams := New(), New(), []route.VP{"ams"}
	lost.Do(&Entry{Now: 900, Wants: true, Rules: &RuleChange{Paused: new(true), Budget: new(20)}})
	lost.Do(&Entry{Rules: &RuleChange{VPs: ams, Budget: new(100)}})
	tell := func(paused bool, budget int) {
		t.Helper()
		for _, c := range restored.Rules().Restraining("ams", lost.Rules().Policy("ams", 0).Restraints, 0) {
			restored.Do(&Entry{Now: 10, Wants: true, Rules: c})
		}
		if p := restored.Rules().Policy("ams", 0); p.Paused != paused || p.Budget != budget {
			t.Errorf("the policy is %+v", p)
		}
	}
	tell(true, 20)
	restored.Do(&Entry{Rules: &RuleChange{Paused: new(false), Budget: new(50)}})
	restart(t, restored)
	tell(false, 50)
}

package catalog

import (
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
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

func TestAReturnToTheDefaultBudgetAndAnUndatedPauseComeBack(t *testing.T) {
	lost, restored, ams := New(), New(), []route.VP{"ams"}
	for _, c := range []*State{lost, restored} {
		c.Do(&Entry{Now: 10, Rules: &RuleChange{VPs: ams, Budget: new(200)}})
	}
	if changes := restored.Rules().Restraining("ams", probe.Restraints{}, 20); len(changes) > 0 {
		t.Errorf("a prober that remembers nothing makes %+v", changes[0])
	}
	lost.Do(&Entry{Now: 20, Rules: &RuleChange{Paused: new(true)}})
	lost.Do(&Entry{Now: 30, Wants: true, Rules: &RuleChange{VPs: ams, Budget: new(0)}})
	for _, c := range restored.Rules().Restraining("ams", lost.Rules().Policy("ams", 20).Restraints, 20) {
		restored.Do(&Entry{Now: 40, Wants: true, Rules: c})
	}
	if p := restored.Rules().Policy("ams", 20); !p.Paused || p.Budget != 20 || restored.Rules().RestrainedAt == 0 {
		t.Errorf("the policy is %+v", p)
	}
}

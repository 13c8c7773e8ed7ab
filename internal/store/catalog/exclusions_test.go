package catalog

import (
	"net/netip"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/codec"
)

func TestAProbersListAddsOnlyWhatWasNotLiftedSince(t *testing.T) {
	both := []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24"), netip.MustParsePrefix("2001:db8::/32")}
	a, b, rules := both[:1], both[1:], New().Rules()
	for _, step := range []struct {
		what   string
		change RuleChange
		want   []netip.Prefix
	}{
		{"excluded", RuleChange{At: 10, Exclude: a}, a},
		{"lifted", RuleChange{At: 20, Allow: a}, nil},
		{"a list from before that", RuleChange{At: 30, Remembered: &probe.Remembered{At: 10, Excluded: a}}, nil},
		{"a later list, by a clock that was ahead", RuleChange{At: 40, Remembered: &probe.Remembered{At: 900, Excluded: both}}, both},
		{"lifted again", RuleChange{At: 50, Allow: b}, a},
		{"that list from a late prober", RuleChange{At: 60, Remembered: &probe.Remembered{At: 900, Excluded: both}}, a},
	} {
		stored, err := codec.Marshal(rules.with(&step.change))
		if rules = new(Rules); err == nil {
			err = codec.Unmarshal(stored, rules)
		}
		if err != nil || !slices.Equal(rules.Excluded, step.want) {
			t.Fatalf("%s: got %v, %v", step.what, rules.Excluded, err)
		}
	}
}

// One replica may have such an entry in its checkpoint, and another in its log.
func TestAChangeOfFormat2LeavesNoDates(t *testing.T) {
	list := []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
	if rules := New().Rules().with(&RuleChange{Exclude: list}).with(&RuleChange{Allow: list}); rules.ExcludedAt != 0 || rules.Lifted != nil {
		t.Errorf("the rules are %+v", rules)
	}
}

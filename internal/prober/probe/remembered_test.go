package probe

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestOnlyWhatIsDatedBeforeARestoreIsKept(t *testing.T) {
	for at, kept := range map[route.Time]bool{0: false, 5: true, 6: false} {
		set := Restraint{Paused: true, PausedAt: at, Budget: 1, BudgetAt: at}
		got := Remembered{At: at, Excluded: []netip.Prefix{{}}, Restraints: Restraints{set, set}}.Until(5)
		if all := got.Restraints.All; all != got.Restraints.Own || all.Paused != kept || (all.Budget > 0) != kept || (got.Excluded != nil) != kept {
			t.Errorf("of what was set at %d, it keeps %+v", at, got)
		}
	}
}

package probe

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestOnlyWhatIsDatedBeforeARestoreIsKept(t *testing.T) {
	lifted := Restraint{PausedAt: 3, BudgetAt: 3}
	for at, kept := range map[route.Time]bool{0: false, 3: false, 5: true, 6: false} {
		set := Restraint{Paused: true, PausedAt: at, Budget: 1, BudgetAt: at}
		got := Remembered{At: at, Excluded: []netip.Prefix{{}}, Restraints: Restraints{set, set}}.Between(Remembered{At: 3, Restraints: Restraints{lifted, lifted}}, 5)
		if all := got.Restraints.All; all != got.Restraints.Own || all.Paused != kept || (all.Budget > 0) != kept || (got.Excluded != nil) != kept {
			t.Errorf("of what was set at %d, it keeps %+v", at, got)
		}
	}
}

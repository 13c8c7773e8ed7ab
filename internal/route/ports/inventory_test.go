package ports

import "testing"

func TestAPortStandsForItsSubInterfaces(t *testing.T) {
	unit := Port{Router: "br1", Name: "et1.100", Site: "ams"}
	for name, want := range map[string]bool{"br1:et1.100": true, "BR1:et1": true, "br1:et1.10": false, "br1:et": false, "br1:et1.200": false} {
		if unit.Called(name) != want {
			t.Errorf("%v is called %q: %v", unit, name, !want)
		}
	}
}

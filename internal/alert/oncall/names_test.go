package oncall

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestOnlyTheEndsOfOneSubnetFaceEachOther(t *testing.T) {
	for pair, want := range map[[2]string]bool{
		{"192.0.2.0", "192.0.2.1"}: true, {"192.0.2.5", "192.0.2.6"}: true, {"2001:db8::1", "2001:db8::2"}: true,
		{"192.0.2.4", "192.0.2.7"}: false, {"192.0.2.3", "192.0.2.4"}: false, {"2001:db8::1", "2001:db8:0:1::2"}: false, {"192.0.2.1", "::1"}: false,
	} {
		a, _ := route.ParseAddr(pair[0])
		b, _ := route.ParseAddr(pair[1])
		if facing(a, b) != want {
			t.Errorf("%v: facing is %v", pair, !want)
		}
	}
}

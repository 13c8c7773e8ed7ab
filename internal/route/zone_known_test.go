//go:build knownissues

package route

import (
	"net/netip"
	"testing"
)

func TestARefusalBeyondAGapIsAChange(t *testing.T) {
	border := AddrOf(netip.MustParseAddr("192.0.2.1"))
	silent, refused := Route{Hops: []Addr{border}}, Route{Hops: []Addr{border, border}, Stop: Unreachable, Code: 1}
	if len(Diff(silent, refused)) == 0 {
		t.Errorf("from %v to %v is no change", silent, refused)
	}
}

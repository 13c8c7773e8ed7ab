package target

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestAStoredLengthThatIsTooLongCanBeRemoved(t *testing.T) {
	b, addr := &Book{wants: map[route.Addr]Wants{}}, route.AddrOf(netip.MustParseAddr("192.0.2.1"))
	b.set(addr, Wants{{Bits: 64}})
	if b.set(addr, nil); b.networks.Size() != 0 {
		t.Error("it is still indexed")
	}
}

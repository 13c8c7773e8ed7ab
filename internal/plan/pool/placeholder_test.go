package pool

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

func TestAnAddressThatRoutersShareIsNeitherASiteNorAMark(t *testing.T) {
	way := func(hops string) (r route.Route) {
		for hop := range strings.FieldsSeq("198.51.100.1 " + hops + " 198.51.100.9 203.0.113.1") {
			r.Hops, r.Stop = append(r.Hops, route.AddrOf(netip.MustParseAddr(hop))), route.Reached
		}
		return r
	}
	noAS := func(route.Addr) route.ASN { return 0 }
	change := func(old, next route.Route) *cause.Change {
		return &cause.Change{Sighting: event.Sighting{Dest: old.Last(), Old: old, New: next}, Zone: route.Diff(old, next)[0]}
	}
	nameless, named := way("192.0.0.8 192.0.0.8"), way("198.51.100.5 198.51.100.6")
	cells := New(Config{ASOf: noAS}, nil, 0, 0).cellsOf(change(nameless, named))
	if len(cells) == 0 || slices.ContainsFunc(cells, func(c cause.Cell) bool { return c.Hop != nameless.At(1) || !c.Past }) {
		t.Errorf("the cells are %v", cells)
	}
	if marks := fmt.Sprint(change(nameless, named).Marks(noAS), change(named, nameless).Marks(noAS)); strings.Contains(marks, "192.0.0.8") {
		t.Errorf("the marks are %s", marks)
	}
}

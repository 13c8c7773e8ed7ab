package shard

import (
	"net/netip"
	"testing"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/edit"
)

func TestAnUnfinishedEditHoldsBackThoseAfterIt(t *testing.T) {
	f := newFixture(t)
	for _, vp := range []route.VP{"vp", "other"} {
		e := routepack.NewEncoder(vp, true)
		for i := range rebuiltAtOnce/2 + 1 {
			dest := route.AddrOf(netip.AddrFrom4([4]byte{11, byte(i >> 16), byte(i >> 8), byte(i)}))
			e.Add(dest, route.Route{Hops: []route.Addr{addr("A"), dest}, Stop: route.Reached}, start)
		}
		f.apply(Entry{Now: start, Pack: e.Packs()[0]})
	}
	dest := []route.Addr{f.table.Addr(7)}
	entry := Entry{Edits: []*edit.Edit{{Number: 1, Remove: dest}, {Number: 2, VPs: []route.VP{"vp"}, Add: dest}}}
	for _, want := range []string{"[0 false true]", "[2 true false]", "[2 true false]"} {
		f.apply(entry)
		f.want([]any{f.Edited(), f.VP("vp").Routes.Tracked().Contains(7), f.VP("other").Routes.Tracked().Contains(7)}, want)
	}
}

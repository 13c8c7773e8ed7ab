package lead

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/target"
)

func bareRows(n int) []target.Row {
	rows := make([]target.Row, n)
	for i := range rows {
		rows[i] = target.BareRow(host(byte(i>>8), byte(i)))
	}
	return rows
}

func (f *follower) edit(l catalog.Listing) {
	e := byHand
	e.Listing = &l
	f.catalog.Do(&e)
	f.catchUp()
}

// wantRowsFrom checks that a vantage point tracks a range of bareRows, and no more.
func (f *follower) wantRowsFrom(vp route.VP, from, to int) {
	f.t.Helper()
	tracked, right := f.VP(vp).Routes.Tracked(), 0
	for i := from; i < to; i++ {
		if d, ok := f.Table().DestOf(host(byte(i>>8), byte(i))); ok && tracked.Contains(uint32(d)) {
			right++
		}
	}
	if others := int(tracked.GetCardinality()) - right; right != to-from || others != 0 {
		f.t.Errorf("%s tracks %d of its %d destinations, and %d others", vp, right, to-from, others)
	}
}

func TestALargePartOfTheCommonListOutlastsALoss(t *testing.T) {
	all, at := bareRows(2*rollAddrs+6000), []route.VP{"a"}
	for how, lack := range map[string]func(*follower, int){
		"removed": func(f *follower, n int) {
			f.edit(catalog.Listing{Add: all})
			f.meet("a")
			f.edit(catalog.Listing{VPs: at, Remove: all[:n]})
		},
		"from before its time": func(f *follower, n int) {
			f.edit(catalog.Listing{Add: all[:n]})
			f.edit(catalog.Listing{VPs: at, Add: all[n : n+1]})
			f.edit(catalog.Listing{Add: all[n+1:]})
		},
	} {
		for share, lacking := range map[string]int{"some": rollAddrs + 100, "most": len(all) - rollAddrs - 100} {
			t.Run(share+" "+how, func(t *testing.T) {
				f := goneBack(t, func(f *follower) { lack(f, lacking) }, func(f *follower) { f.edit(catalog.Listing{Remove: all[len(all)-1:]}) })
				f.wantRowsFrom("a", lacking, len(all)-1)
				f.goBackTo(newFollower(t)).wantRowsFrom("a", lacking, len(all)-1)
			})
		}
	}
}

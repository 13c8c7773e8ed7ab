package shard

import (
	"testing"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route"
)

func TestAFirstImportAcrossAnOpenRoundsSiteIsListedAtOnce(t *testing.T) {
	for name, entry := range map[string]func(route.Record) Entry{
		"record": func(r route.Record) Entry { return Entry{Records: []route.Record{r}} },
		"pack": func(r route.Record) Entry {
			e := routepack.NewEncoder(r.VP, true)
			e.Add(r.Dest, r.Trace.Route, r.Trace.At)
			return Entry{Pack: e.Packs()[0]}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := failB(t)
			for _, vp := range []route.VP{"vp", "newcomer"} {
				f.apply(entry(record(vp, "A B C u", longBefore)))
				f.apply(entry(record(vp, "A C t", longBefore)))
				account := f.Event(1).Account(f.VP(vp))
				f.want(account.In().Contains(uint32(f.dest("u"))), "true")
				f.want(account.In().Contains(uint32(f.dest("t"))), "false")
			}
			f.want(f.Event(1).Account(f.VP("vp")).State(f.dest("z")), "inferred_changed")
		})
	}
}

package catalog

import (
	"maps"
	"net/netip"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/storetest"
	"changewatch.dev/changewatch/internal/store/target"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

// stateForms leaves out the prefix trees. targetsOf shows whether those are right.
var stateForms = storetest.Forms{
	"catalog.State.rows": nil, "catalog.State.old": nil, "target.Book.networks": nil, "target.Table.networks": nil, "catalog.Rules.excluded": nil, "watchlist.List.byPrefix": nil,
	"*catalog.Weights": func(p any) any { return maps.Collect((*p.(**Weights)).Unusual()) },
	"asn.Table": func(p any) any {
		stored, _ := codec.Marshal(p)
		return stored
	},
}

// nestedRows are every way to write a few addresses and the prefixes around them.
func nestedRows() (rows []target.Row) {
	for host := range byte(8) {
		ip := netip.AddrFrom4([4]byte{192, 0, 2, host})
		rows = append(rows, target.BareRow(route.AddrOf(ip)))
		for bits := 28; bits <= 32; bits++ {
			rows = append(rows, target.Row{Prefix: netip.PrefixFrom(ip, bits)})
		}
	}
	return rows
}

func targetsOf(s *State) (answers []any) {
	for _, r := range nestedRows() {
		of, own := s.Targets().Of(r)
		around, its := s.Targets().Around(r.First())
		answers = append(answers, of, own, around.String(), its, s.Rules().Excludes(r.First()))
	}
	return answers
}

func drawListing(t *rapid.T, s *State, e *Entry) {
	row := rapid.Custom(func(t *rapid.T) target.Row {
		r := rapid.SampledFrom(nestedRows()).Draw(t, "row")
		if rapid.Bool().Draw(t, "only a prefix") && !r.Bare {
			r.Prefix = r.Prefix.Masked()
		}
		r.Labels = rapid.MapOfN(rapid.SampledFrom([]string{"tier", WeightLabel}), rapid.SampledFrom([]string{"1", "2"}), 0, 2).Draw(t, "labels")
		return r
	})
	e.Listing = &Listing{VPs: rapid.SliceOfN(rapid.SampledFrom([]route.VP{"a", "b"}), 0, 1).Draw(t, "vps"), Add: rapid.SliceOfN(row, 0, 4).Draw(t, "add"), Remove: rapid.SliceOfN(row, 0, 2).Draw(t, "remove")}
	if key := rapid.SampledFrom([]string{"", ListKey, TurnKey, AlertKey}).Draw(t, "source"); key != "" {
		e.Guard = GuardOf(key, s.Setting(key))
	}
}

func drawEntry(t *rapid.T, s *State, now route.Time) Entry {
	e := Entry{Now: now, Wants: rapid.Bool().Draw(t, "wants")}
	switch rapid.IntRange(0, 11).Draw(t, "kind") {
	case 7:
		e.Edit, e.ForgetEdits, e.KeepRemovals = &edit.Edit{RemoveVPs: []route.VP{"a"}}, s.LastEdit(), true
	case 8:
		rows, _ := codec.Marshal([]watchlist.Row{{Name: "tier", Value: rapid.SampledFrom([]string{"1", "2"}).Draw(t, "tier")}})
		e.Swap = &Swap{Key: watchlist.Setting, Old: s.Setting(watchlist.Setting), New: rows}
	case 9:
		e.Place = &event.Placing{Event: event.ID(rapid.IntRange(1, 5).Draw(t, "id")), Round: 1, Cause: event.Cause{Hidden: true}}
		e.Placing, e.Restore = &Placing{Shards: 4, FirstShards: 2, New: []route.VP{"a", "c"}}, rapid.Uint64Range(0, 2).Draw(t, "restore")
	case 10, 11:
		return entries(now, s.Events()).Draw(t, "entry")
	default:
		drawListing(t, s, &e)
	}
	return e
}

// Unlike a comparison of checkpoints, this sees what they leave out.
func TestAReloadedCatalogHasEveryFieldAsOneThatNeverStopped(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		steady, stopping, now := newReplica(t), newReplica(t), route.Time(1_800_000_000_000)
		for range 40 {
			now = now.Add(rapid.SampledFrom([]time.Duration{0, time.Millisecond, 9 * time.Second, 2 * time.Hour}).Draw(t, "gap"))
			e := drawEntry(t, steady.State, now)
			steady.log(e)
			if stopping.log(e); rapid.IntRange(0, 3).Draw(t, "reload") != 0 {
				continue
			}
			stopping.stored()
			stopping.check(stopping.Load(stopping.rows))
			if diff := storetest.Diff([]any{steady.State, targetsOf(steady.State)}, []any{stopping.State, targetsOf(stopping.State)}, stateForms); diff != "" {
				t.Fatalf("replicas differ in %s", diff)
			}
		}
	})
}

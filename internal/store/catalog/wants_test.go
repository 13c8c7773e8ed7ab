package catalog

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/target"
)

// wanting is listing in the second cluster version. The text may begin with "list" or "sync", and is otherwise a person's.
func wanting(s *State, text string) *Entry {
	by, rest, _ := strings.Cut(strings.TrimSpace(text), " ")
	key, guarded := map[string]string{"list": ListKey, "sync": TurnKey}[by]
	e := listing(text)
	if guarded {
		e = listing(rest)
		e.Guard = GuardOf(key, s.Setting(key))
	}
	e.Wants = true
	return e
}

func restart(t rapid.TB, s *State) {
	rows := shard.NewMemRows()
	if err := errors.Join(s.Checkpoint()(rows), s.Load(rows)); err != nil {
		t.Fatal(err)
	}
}

// play makes calls, and returns what the vantage point ams then tracks, and the warnings.
func play(t *testing.T, s *State, calls string) (tracked, said string) {
	var got, warnings []string
	for call := range strings.SplitSeq(calls, ";") {
		warnings = append(warnings, s.Do(wanting(s, call)).Warnings...)
		restart(t, s)
	}
	for _, dest := range trackedAt(s, "ams") {
		got = append(got, fmt.Sprintf("%v=%s", dest, s.Labels(dest)["for"]))
	}
	return strings.Join(got, " "), strings.Join(warnings, " ")
}

func TestADestinationStaysWhileAnyoneWantsIt(t *testing.T) {
	for _, c := range []struct{ calls, want, warning string }{
		{"@ams 10.0.0.1; sync 10.0.0.1/24; sync -10.0.0.1/24", "10.0.0.1=10.0.0.1", ""},
		{"@fra 10.0.0.1; sync 10.0.0.1/24; sync -10.0.0.1/24", "", ""},
		{"sync 10.0.0.1/24; 10.0.0.1/32; sync -10.0.0.1/24", "10.0.0.1=10.0.0.1/32", ""},
		{"10.0.0.0/24; list 10.0.0.0/24; list -10.0.0.0/24", "10.0.0.1=10.0.0.0/24", ""},
		{"sync 10.0.0.254/24; sync 10.0.0.2/24; 10.0.0.0/24; sync -10.0.0.254/24 -10.0.0.2/24", "10.0.0.254=10.0.0.0/24", ""},
		{"sync 10.0.0.254/24 10.0.0.2/24; -10.0.0.0/24", "", "the next sync brings it back"},
		{"sync 10.0.0.1/24; @ams -10.0.0.0/24; sync 10.0.0.1/24", "", ""},
		{"10.0.0.1; 10.0.0.0/24; -10.0.0.0/24; -10.0.0.0/24", "10.0.0.1=10.0.0.1", "10.0.0.1 stays"},
		{"@ams 10.0.0.0/24; 10.0.0.1/32", "10.0.0.1=10.0.0.1/32 10.0.0.2=10.0.0.0/24", "is now probed"},
		{"@fra 10.0.0.0/24; 10.0.0.1/32", "10.0.0.1=10.0.0.1/32", "is now probed"},
		{"@ams 10.0.0.0/24; @ams -10.0.0.0/24; 10.0.0.0/16", "10.0.0.1=10.0.0.0/16", ""},
		{"list 10.0.0.0/24; list 10.0.0.0/22 -10.0.0.0/24", "10.0.0.1=10.0.0.0/22", ""},
		{"-10.0.0.9", "", "10.0.0.9 is not listed"},
		{"@ams 10.0.0.0/24; list 10.0.0.1; -10.0.0.0/24; list -10.0.0.1", "", "10.0.0.1 stays"},
	} {
		if got, said := play(t, New(), c.calls); got != c.want || !strings.Contains(said, c.warning) || c.warning == "" && said != "" {
			t.Errorf("%s: got %v, and the warnings %q", c.calls, got, said)
		}
	}
}

func TestAnUpgradeWorksOutWhoWantsEachDestination(t *testing.T) {
	s := New()
	list, _ := codec.Marshal(map[int][]string{4: {"10.1.0.0/24", "10.2.0.1"}})
	sync, _ := codec.Marshal(map[int][]netip.Prefix{2: {netip.MustParsePrefix("10.3.0.1/24"), netip.MustParsePrefix("10.4.0.1/24")}})
	synced := listing("10.3.0.1/24 10.4.0.1/24")
	synced.Listing.Add[0].Labels = map[string]string{CustomerLabel: "acme"}
	for _, e := range []*Entry{
		{Swap: &Swap{Key: ListKey, New: list}}, {Swap: &Swap{Key: SyncKey, New: sync}},
		synced, listing("10.1.0.0/24 10.2.0.1 10.4.0.1/32 10.6.0.1"), listing("@ams 10.5.0.1"),
	} {
		s.Do(e)
	}
	got, _ := play(t, s, "list -10.1.0.0/24 -10.2.0.1; sync 10.5.0.1/24; sync -10.3.0.1/24 -10.4.0.1/24 -10.5.0.1/24; -10.6.0.0/24")
	if got != "10.4.0.1=10.4.0.1/32 10.5.0.1=10.5.0.1" {
		t.Error("got", got)
	}
}

// The model knows nothing of targets: only which rows each source has, where, and with which label.
func TestRandomEditsOfPeopleListsAndSyncsMatchAModel(t *testing.T) {
	type key struct{ by, row string }
	type wish struct {
		at    map[route.VP]bool
		label string
	}
	vps := []route.VP{"ams", "fra", "lon"}
	typed := []string{"10.0.0.0/16", "10.0.0.0/22", "10.0.0.0/24", "10.0.1.0/24", "10.0.0.0/25", "10.0.0.1", "10.0.1.1", "10.0.0.2/32", "10.0.1.1/24"}
	rows := map[string][]string{"": typed, "list": typed, "sync": {"10.0.0.1/24", "10.0.0.254/24", "10.0.1.1/22", "10.0.4.1/16"}}
	parse := func(row string) target.Row { return listing(row).Listing.Add[0] }
	seeded.Check(t, func(t *rapid.T) {
		s, model := New(), map[key]wish{}
		targetOf := func(row string) route.Addr { addr, _ := s.Targets().Of(parse(row)); return addr }
		for step := range rapid.IntRange(1, 30).Draw(t, "calls") {
			by := rapid.SampledFrom([]string{"", "", "list", "sync"}).Draw(t, "by")
			row, at, text := rapid.SampledFrom(rows[by]).Draw(t, "row"), vps, by
			if i := rapid.IntRange(0, 3).Draw(t, "at"); by == "" && i < 2 {
				at, text = vps[i:i+1], "@"+string(vps[i])
			}
			e := wanting(s, text+" -"+row)
			switch adds := rapid.IntRange(0, 2).Draw(t, "adds") > 0; {
			case adds:
				w, had := model[key{by, row}]
				if w.label = fmt.Sprintf("%02d", step); !had {
					w.at = map[route.VP]bool{}
				}
				for _, vp := range at {
					if by == "" || !had {
						w.at[vp] = true
					}
				}
				model[key{by, row}], e = w, wanting(s, text+" "+row)
				e.Listing.Add[0].Labels = map[string]string{"by" + by: w.label}
			case by != "":
				delete(model, key{by, row})
			default:
				for k, w := range model {
					if r := parse(row); r.Fixed() && targetOf(k.row) == r.First() || !r.Fixed() && parse(k.row).Prefix.Masked() == r.Prefix {
						if maps.DeleteFunc(w.at, func(vp route.VP, _ bool) bool { return slices.Contains(at, vp) }); len(w.at) == 0 {
							delete(model, k)
						}
					}
				}
			}
			if s.Do(e); rapid.Bool().Draw(t, "restart") {
				restart(t, s)
			}
			want, labels := map[route.VP][]route.Addr{}, map[route.Addr][]string{}
			for k, w := range model {
				addr := targetOf(k.row)
				if !parse(k.row).Prefix.Contains(addr.IP()) || s.Labels(addr)["by"+k.by] == "" {
					t.Fatalf("%v is probed at %v, with the labels %v", k, addr, s.Labels(addr))
				}
				labels[addr] = append(labels[addr], "by"+k.by+w.label)
				for vp := range w.at {
					want[vp] = merge(want[vp], []route.Addr{addr})
				}
			}
			for addr, given := range labels {
				for name, value := range s.Labels(addr) {
					if !slices.Contains(given, name+value) {
						t.Fatalf("%v has the label %s=%s, which nobody wants", addr, name, value)
					}
				}
			}
			for _, vp := range vps {
				if got := trackedAt(s, vp); !slices.Equal(got, want[vp]) || !slices.Equal(s.Common(), want["lon"]) {
					t.Fatalf("%s tracks %v, want %v; the common list is %v", vp, got, want[vp], s.Common())
				}
			}
		}
	})
}

func TestARemovedVantagePointWantsNothing(t *testing.T) {
	s := New()
	play(t, s, "@fra 10.0.0.0/24")
	s.Do(&Entry{Edit: &edit.Edit{RemoveVPs: []route.VP{"fra"}}})
	if got, _ := play(t, s, "10.0.0.0/16"); got != "10.0.0.1=10.0.0.0/16" {
		t.Error("got", got)
	}
}

func BenchmarkListing250000Prefixes(b *testing.B) {
	var rows []target.Row
	for i := range 250_000 {
		rows = append(rows, target.Row{Prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{byte(10 + i>>16), byte(i >> 8), byte(i)}), 24), Labels: map[string]string{CustomerLabel: "acme"}})
	}
	for _, wants := range []bool{false, true} {
		b.Run(fmt.Sprint("wants=", wants), func(b *testing.B) {
			for b.Loop() {
				s := New()
				for part := range slices.Chunk(rows, 20_000) {
					s.Do(&Entry{Listing: &Listing{Add: part}, Wants: wants})
				}
			}
		})
	}
}

func TestAfterAnUpgradeAnAdditionByHandLeavesTheListsLabels(t *testing.T) {
	s := New()
	record, _ := codec.Marshal(map[int][]string{4: {"10.0.0.1"}})
	s.Do(&Entry{Swap: &Swap{Key: ListKey, New: record}})
	s.Do(listing("10.0.0.1"))
	e := wanting(s, "10.0.0.1")
	e.Listing.Add[0].Labels = map[string]string{WeightLabel: "5"}
	if s.Do(e); len(s.Labels(e.Listing.Add[0].First())) != 2 {
		t.Error("its labels are", s.Labels(e.Listing.Add[0].First()))
	}
	if _, said := play(t, s, "-10.0.0.1"); !strings.Contains(said, "configured list") {
		t.Errorf("its removal warns %q", said)
	}
}

func TestASyncGoesOnBesideEditsOfDestinations(t *testing.T) {
	s := New()
	s.Do(&Entry{Wants: true, Swap: &Swap{Key: TurnKey, New: []byte("turn")}})
	part := wanting(s, "sync 10.0.0.1/24 10.0.1.1/24")
	play(t, s, "10.0.0.1; list 10.0.2.1")
	s.Do(part)
	if got, _ := play(t, s, "list -10.0.2.1"); got != "10.0.0.1=10.0.0.1 10.0.1.1=10.0.1.1/24" {
		t.Error("got", got)
	}
}

func TestARowFromBeforeTheRecordOfWantsIsNamedWhenItLeavesTheList(t *testing.T) {
	for _, row := range []string{"10.0.0.1", "10.0.0.0/24"} {
		s := New()
		record, _ := codec.Marshal(map[int][]string{4: {row}})
		s.Do(&Entry{Swap: &Swap{Key: ListKey, New: record}})
		s.Do(listing(row))
		if _, said := play(t, s, "list "+row+" 10.1.0.1; list -"+row+" -10.1.0.1"); !strings.HasPrefix(said, row+" has left the list") || strings.Contains(said, "10.1.0.1") {
			t.Errorf("it says %q", said)
		}
	}
}

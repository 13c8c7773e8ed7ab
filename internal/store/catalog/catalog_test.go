package catalog

import (
	"bytes"
	"net/netip"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/shard"
)

// replica is a catalog with rows.
type replica struct {
	*State
	t    rapid.TB
	rows *shard.MemRows
}

func newReplica(t rapid.TB) replica {
	r := replica{New(), t, shard.NewMemRows()}
	r.check(r.Load(r.rows))
	return r
}

func (r replica) check(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r replica) apply(data []byte) {
	_, err := r.Apply(data, r.rows)
	r.check(err)
}

func (r replica) log(e Entry) {
	data, err := codec.Marshal(e)
	r.check(err)
	r.apply(data)
}

// stored writes a checkpoint, and returns every row.
func (r replica) stored() (all []byte) {
	r.check(r.Checkpoint()(r.rows))
	r.check(r.rows.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		all = append(append(all, key...), value...)
		return true
	}))
	return all
}

func addr(s string) route.Addr { return route.AddrOf(netip.MustParseAddr(s)) }

func entries(now route.Time, book *event.Book) *rapid.Generator[Entry] {
	hop := rapid.Custom(func(t *rapid.T) route.Addr {
		return route.AddrOf(netip.AddrFrom4([4]byte{192, 0, 2, rapid.ByteRange(1, 8).Draw(t, "host")}))
	})
	prefix := rapid.Map(hop, func(a route.Addr) netip.Prefix { return netip.PrefixFrom(a.IP(), 31) })
	vp := rapid.SampledFrom([]route.VP{"a", "b"})
	word := rapid.SampledFrom([]string{"", "x", "y"})
	return rapid.Custom(func(t *rapid.T) Entry {
		e := Entry{Now: now}
		switch rapid.IntRange(0, 8).Draw(t, "kind") {
		case 0:
			e.Rules = &RuleChange{
				VPs: rapid.SliceOfN(vp, 0, 2).Draw(t, "vps"), Budget: rapid.Ptr(rapid.IntRange(0, 2), true).Draw(t, "budget"),
				Paused: rapid.Ptr(rapid.Bool(), true).Draw(t, "paused"), Labels: rapid.MapOf(word, word).Draw(t, "labels"),
				Exclude: rapid.SliceOfN(prefix, 0, 2).Draw(t, "exclude"), Allow: rapid.SliceOfN(prefix, 0, 2).Draw(t, "allow"),
			}
		case 1:
			e.Origins = &asn.Table{}
			e.Origins.Add(prefix.Draw(t, "prefix"), 64500)
		case 2:
			e.Labels = []Labelled{{hop.Draw(t, "dest"), rapid.MapOf(word, word).Draw(t, "labels")}}
		case 3:
			e.Hints = []event.Hint{{AS: 64500}}
		case 4:
			e.Swap = &Swap{Key: "k", Old: []byte(word.Draw(t, "old")), New: []byte(word.Draw(t, "new"))}
		case 5:
			e.Events = []*event.Event{{ID: event.ID(rapid.IntRange(1, 5).Draw(t, "id")), Round: 1, Began: now, Status: event.Undone, Closed: now}}
		case 6:
			e.Totals = finalTotals(book)
		case 7:
			e.Edit, e.Prune = &edit.Edit{Remove: []route.Addr{hop.Draw(t, "dest")}}, now.Add(-3*time.Hour)
		}
		return e
	})
}

func TestARestartedReplicaAgreesWithOneThatRanOn(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		steady, restarted, now := newReplica(t), newReplica(t), route.Time(1_800_000_000_000)
		for range rapid.IntRange(1, 30).Draw(t, "entries") {
			now = now.Add(rapid.SampledFrom([]time.Duration{0, time.Millisecond, 9 * time.Second, 2 * time.Hour}).Draw(t, "gap"))
			e := entries(now, steady.Events()).Draw(t, "entry")
			// The checkpoint is written only after a further entry, as may happen on a server.
			write := restarted.Checkpoint()
			steady.log(e)
			restarted.log(e)
			restarted.check(write(restarted.rows))
			restarted.check(restarted.Load(restarted.rows))
			if restarted.log(e); !bytes.Equal(steady.stored(), restarted.stored()) {
				t.Fatal("the replicas differ")
			}
		}
	})
}

func TestPolicy(t *testing.T) {
	s := New()
	change := func(c RuleChange) {
		data, _ := codec.Marshal(Entry{Rules: &c})
		if _, err := s.Apply(data, nil); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(vp route.VP, budget int, paused bool) {
		t.Helper()
		if p := s.Rules().Policy(vp, 7); p.Budget != budget || p.Paused != paused {
			t.Errorf("%s has %+v, want budget %d and paused %v", vp, p, budget, paused)
		}
	}
	expect("a", 7, false)
	change(RuleChange{Budget: new(20)})
	change(RuleChange{VPs: []route.VP{"a"}, Budget: new(30), Paused: new(true)})
	expect("a", 30, true)
	expect("b", 20, false)
	change(RuleChange{VPs: []route.VP{"a"}, Budget: new(0), Paused: new(false)})
	change(RuleChange{VPs: []route.VP{"b"}, Removed: new(true)})
	expect("a", 20, false)
	expect("b", 20, true)
	change(RuleChange{Paused: new(true)})
	expect("a", 20, true)
}

func TestAnExclusionHasOneSpelling(t *testing.T) {
	s := New()
	s.Do(&Entry{Rules: &RuleChange{Exclude: []netip.Prefix{netip.MustParsePrefix("::ffff:192.0.2.77/120")}}})
	before := s.Rules()
	s.Do(&Entry{Rules: &RuleChange{Allow: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}})
	if !before.Excludes(addr("192.0.2.1")) || before.Excludes(addr("192.0.3.1")) || s.Rules().Excludes(addr("192.0.2.1")) {
		t.Errorf("excluded %v and then %v", before.Excluded, s.Rules().Excluded)
	}
}

func TestSwapNeedsTheOldValue(t *testing.T) {
	s := New()
	first := s.Do(&Entry{Swap: &Swap{Key: "k", New: []byte("a")}})
	second := s.Do(&Entry{Swap: &Swap{Key: "k", New: []byte("b")}})
	if !first.Swapped || second.Swapped || string(s.Setting("k")) != "a" {
		t.Errorf("swapped %v, then %v, leaving %q", first.Swapped, second.Swapped, s.Setting("k"))
	}
}

func TestALaterFormatIsRefused(t *testing.T) {
	data, _ := codec.Marshal(checkpoint{Format: format + 1})
	rows := shard.NewMemRows()
	rows.Set(checkpointKey, data)
	if err := New().Load(rows); err == nil || !strings.Contains(err.Error(), "format 3") {
		t.Errorf("got %v", err)
	}
}

func TestARemovedDestinationKeepsItsLabelsAsLongAsItsEventsAreKept(t *testing.T) {
	s, gone, back := New(), addr("192.0.2.1"), addr("192.0.2.2")
	labels := map[string]string{"customer": "acme"}
	s.Do(&Entry{Now: 100, Labels: []Labelled{{gone, labels}, {back, labels}}, Edit: &edit.Edit{Remove: []route.Addr{gone, back}}})
	if s.Do(&Entry{Now: 200, Edit: &edit.Edit{Add: []route.Addr{back}}, Labels: []Labelled{{back, labels}}, Prune: 100}); s.Labels(gone) == nil {
		t.Error("the labels went while events of that destination were still kept")
	}
	if s.Do(&Entry{Now: 300, Prune: 101}); s.Labels(gone) != nil || s.Labels(back) == nil || len(s.retired) > 0 {
		t.Errorf("left with %v, of which %v are removed", s.labels, s.retired)
	}
}

func TestOnlyTheLogChangesAnEvent(t *testing.T) {
	r := newReplica(t)
	r.log(Entry{Now: dawn, Events: []*event.Event{{ID: 1, Round: 1, Began: dawn}, {ID: 2, Round: 1, Began: dawn, Status: event.Open, Opened: dawn}}})
	version := r.Events().Version()
	if r.log(Entry{Now: dawn.Add(24 * time.Hour)}); r.Events().Version() != version {
		t.Errorf("time alone changed %+v", r.Events().Since(version))
	}
}

package catalog

import (
	"bytes"
	"net/netip"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/asn"
	"changewatch.dev/changewatch/internal/codec"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/kv"
	"changewatch.dev/changewatch/internal/route"
)

// row stores the catalog's one row.
type row struct {
	kv.Reader
	kv.Writer
	data []byte
}

func (r *row) Get([]byte) ([]byte, error) { return r.data, nil }
func (r *row) Set(_, value []byte)        { r.data = bytes.Clone(value) }

func save(t rapid.TB, write func(kv.Writer) error) *row {
	r := &row{}
	if err := write(r); err != nil {
		t.Fatal(err)
	}
	return r
}

func addr(s string) route.Addr { return route.AddrOf(netip.MustParseAddr(s)) }

func entries(now route.Time) *rapid.Generator[Entry] {
	hop := rapid.Custom(func(t *rapid.T) route.Addr {
		return route.AddrOf(netip.AddrFrom4([4]byte{192, 0, 2, rapid.ByteRange(1, 8).Draw(t, "host")}))
	})
	prefix := rapid.Map(hop, func(a route.Addr) netip.Prefix { return netip.PrefixFrom(a.IP(), 31) })
	vp := rapid.SampledFrom([]route.VP{"a", "b"})
	word := rapid.SampledFrom([]string{"", "x", "y"})
	return rapid.Custom(func(t *rapid.T) Entry {
		e := Entry{Now: now}
		switch rapid.IntRange(0, 6).Draw(t, "kind") {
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
			hops := rapid.SliceOfN(hop, 1, 4)
			e.Reports = []event.Report{{Sightings: []event.Sighting{{
				VP: vp.Draw(t, "vp"), Dest: hop.Draw(t, "dest"), At: now,
				Old: route.Route{Hops: hops.Draw(t, "old")}, New: route.Route{Hops: hops.Draw(t, "new")},
			}}}}
		}
		return e
	})
}

func TestARestartedReplicaAgreesWithOneThatRanOn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		steady, restarted, now := New(), New(), route.Time(1_800_000_000_000)
		for range rapid.IntRange(1, 30).Draw(t, "entries") {
			now = now.Add(time.Duration(rapid.IntRange(0, 9000).Draw(t, "ms")) * time.Millisecond)
			data, err := codec.Marshal(entries(now).Draw(t, "entry"))
			if err != nil {
				t.Fatal(err)
			}
			// The checkpoint is written only after a further entry, as may happen on a server.
			write := restarted.Checkpoint()
			for _, s := range []*State{steady, restarted} {
				if _, err := s.Apply(data, nil); err != nil {
					t.Fatal(err)
				}
			}
			if err := restarted.Load(save(t, write)); err != nil {
				t.Fatal(err)
			}
			if _, err := restarted.Apply(data, nil); err != nil {
				t.Fatal(err)
			}
			if !bytes.Equal(save(t, steady.Checkpoint()).data, save(t, restarted.Checkpoint()).data) {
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
	if err := New().Load(&row{data: data}); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("got %v", err)
	}
}

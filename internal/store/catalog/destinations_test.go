package catalog

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
	"changewatch.dev/changewatch/internal/store/target"
)

// listing reads words such as "10.0.0.0/24", which is added with itself as its label, "-10.0.0.1" and "@ams".
func listing(text string) *Entry {
	l := &Listing{}
	for word := range strings.FieldsSeq(text) {
		dest := strings.TrimPrefix(word, "-")
		prefix, _ := netip.ParsePrefix(dest)
		r := target.Row{Prefix: prefix}
		if addr, err := route.ParseAddr(dest); err == nil {
			r = target.BareRow(addr)
		}
		switch r.Labels = map[string]string{"for": dest}; word[0] {
		case '@':
			l.VPs = append(l.VPs, route.VP(word[1:]))
		case '-':
			l.Remove = append(l.Remove, r)
		default:
			l.Add = append(l.Add, r)
		}
	}
	return &Entry{Listing: l}
}

// trackedAt does a vantage point's edits as its shard would.
func trackedAt(s *State, vp route.VP) (dests []route.Addr) {
	state, rows := shard.NewInMemory()
	state.Do(&shard.Entry{AddVPs: []route.VP{vp}, FirstCommon: &shard.Tracking{}, Edits: s.Edits()}, rows)
	for d := range routeset.Dests(state.VP(vp).Routes.Tracked()) {
		dests = append(dests, state.Table().Addr(d))
	}
	slices.SortFunc(dests, route.Addr.Compare)
	return dests
}

func TestEachPrefixHasATargetOfItsOwnOrAWarning(t *testing.T) {
	const both = "10.0.0.1=10.0.0.0/24 10.0.1.1=10.0.0.0/16"
	for _, c := range []struct{ calls, want, warning string }{
		{"10.0.0.0/16 10.0.0.0/24", both, ""},
		{"10.0.0.0/24; 10.0.0.0/16; 10.0.0.0/16 10.0.0.0/24", both, ""},
		{"10.0.0.0/16; 10.0.0.0/24", both, "10.0.0.0/16 is now probed at 10.0.1.1"},
		{"10.0.0.0/16; @ams 10.0.0.0/24", both, "is now probed"},
		{"10.0.0.0/16; @fra 10.0.0.0/24", "10.0.1.1=10.0.0.0/16", "is now probed"},
		{"@ams 10.0.0.0/16; 10.0.0.0/24", "10.0.0.1=10.0.0.0/16 10.0.0.2=10.0.0.0/24", "add it again"},
		{"10.0.0.0/16; @ams -10.0.0.0/16; 10.0.0.0/24", "10.0.0.2=10.0.0.0/24", "add it again"},
		{"10.0.0.0/16 10.0.0.0/24; 10.0.1.0/25; -10.0.1.0/25", "10.0.0.1=10.0.0.0/24 10.0.1.129=10.0.0.0/16", "is now probed"},
		{"10.0.0.0/16 10.0.0.0/24; -10.0.0.0/24; 10.0.0.0/16", "10.0.1.1=10.0.0.0/16", ""},
		{"10.0.0.0/16 10.0.0.0/24; -10.0.0.0/16; -10.0.0.0/16", "10.0.0.1=10.0.0.0/24", "10.0.0.0/16 is not listed"},
		{"10.0.0.0/24; -10.0.0.1; 10.0.0.0/16", "10.0.0.1=10.0.0.0/16", ""},
		{"10.0.0.1; -10.0.0.0/24", "", "10.0.0.1 was listed as an address"},
		{"10.0.0.1; 10.0.0.0/24; -10.0.0.0/24", "", "10.0.0.1 was listed as an address"},
		{"10.0.0.0/24; -10.0.0.0/24; -10.0.0.0/24", "", ""},
		{"10.0.0.0/16; 10.0.0.1; 10.0.0.0/24; -10.0.0.0/24 -10.0.0.0/16; -10.0.0.0/24", "10.0.0.1=10.0.0.1", "10.0.0.1 stays"},
		{"10.0.0.1; 10.0.0.0/16; @fra 10.0.0.0/24", "10.0.0.1=10.0.0.0/16 10.0.1.1=10.0.0.0/16", "is now probed"},
		{"10.0.0.0/16; 10.0.0.0/24; 10.0.0.0/25; -10.0.0.0/25", "10.0.0.129=10.0.0.0/24 10.0.1.1=10.0.0.0/16", "is now probed"},
		{"10.0.1.1; 10.0.0.0/16 10.0.0.7/24", "10.0.0.7=10.0.0.7/24 10.0.1.1=10.0.1.1 10.0.1.2=10.0.0.0/16", ""},
		{"10.0.0.1; 10.0.0.0/24", "10.0.0.1=10.0.0.0/24", "are one destination"},
		{"10.0.0.0/24; 10.0.0.1", "10.0.0.1=10.0.0.1", "are one destination"},
		{"10.0.0.0/24 10.0.0.1/32", "10.0.0.1=10.0.0.1/32 10.0.0.2=10.0.0.0/24", ""},
		{"10.0.0.0/23 10.0.0.0/24 10.0.1.0/24", "10.0.0.1=10.0.0.0/24 10.0.0.2=10.0.0.0/23 10.0.1.1=10.0.1.0/24", "no free host outside"},
		{"10.0.0.0/31; 10.0.0.1/32", "10.0.0.1=10.0.0.1/32", "10.0.0.0/31 is not tracked"},
		{"2001:db8::/32 2001:db8::/48", "2001:db8::1=2001:db8::/48 2001:db8:1::1=2001:db8::/32", ""},
	} {
		s, warnings, got := New(), []string{}, []string{}
		for call := range strings.SplitSeq(c.calls, ";") {
			warnings = append(warnings, s.Do(listing(call)).Warnings...)
			rows := shard.NewMemRows()
			if err := errors.Join(s.Checkpoint()(rows), s.Load(rows)); err != nil {
				t.Fatal(err)
			}
		}
		for _, dest := range trackedAt(s, "ams") {
			got = append(got, fmt.Sprintf("%v=%s", dest, s.Labels(dest)["for"]))
		}
		if said := strings.Join(warnings, " "); strings.Join(got, " ") != c.want || !strings.Contains(said, c.warning) || c.warning == "" && said != "" {
			t.Errorf("%s: got %v, and the warnings %q", c.calls, got, said)
		}
	}
}

func TestNoOrderOfCallsLosesAPrefixOrLeavesItInAnother(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		s, listed, warned := New(), map[netip.Prefix]bool{}, ""
		for range rapid.IntRange(1, 8).Draw(t, "calls") {
			call, sign := "", rapid.SampledFrom([]string{"", "", "-"}).Draw(t, "sign")
			for range rapid.IntRange(1, 4).Draw(t, "rows") {
				p := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, rapid.ByteMax(7).Draw(t, "network"), 0}), rapid.IntRange(20, 25).Draw(t, "bits")).Masked()
				if call, listed[p] = call+" "+sign+p.String(), true; sign == "-" {
					delete(listed, p)
				}
			}
			warned += fmt.Sprint(s.Do(listing(call)).Warnings)
			served := map[netip.Prefix]bool{}
			for _, dest := range trackedAt(s, "ams") {
				own := netip.MustParsePrefix(s.Labels(dest)["for"])
				if served[own] || !listed[own] || !own.Contains(dest.IP()) {
					t.Fatalf("%v is probed for %v", dest, own)
				}
				served[own] = true
				for p := range listed {
					if p.Bits() > own.Bits() && p.Contains(dest.IP()) && !strings.Contains(warned, own.String()+" has no free host") {
						t.Fatalf("%v is probed at %v, which is in %v", own, dest, p)
					}
				}
			}
			if len(served) != len(listed) {
				t.Fatalf("%v are probed, of %v", served, listed)
			}
		}
	})
}

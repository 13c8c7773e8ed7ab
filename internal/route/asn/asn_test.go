package asn

import (
	"bytes"
	"net/netip"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
)

func TestLongestPrefixSurvivesStorage(t *testing.T) {
	addrs := rapid.Custom(func(t *rapid.T) netip.Addr {
		size := rapid.SampledFrom([]int{4, 16}).Draw(t, "size")
		ip, _ := netip.AddrFromSlice(rapid.SliceOfN(rapid.ByteRange(1, 2), size, size).Draw(t, "bytes"))
		return ip
	})
	seeded.Check(t, func(t *rapid.T) {
		var table, loaded Table
		origins := map[netip.Prefix]route.ASN{}
		for _, ip := range rapid.SliceOf(addrs).Draw(t, "prefixes") {
			p := netip.PrefixFrom(ip, rapid.IntRange(0, ip.BitLen()).Draw(t, "bits"))
			origin := route.ASN(rapid.Uint32().Draw(t, "origin"))
			table.Add(p, origin)
			origins[p.Masked()] = origin
		}
		stored, _ := table.MarshalBinary()
		if err := loaded.UnmarshalBinary(stored); err != nil {
			t.Fatal(err)
		}
		if again, _ := loaded.MarshalBinary(); !bytes.Equal(again, stored) || loaded.Len() != len(origins) {
			t.Fatal("the table changed in storage")
		}
		ip, want, longest := addrs.Draw(t, "address"), route.ASN(0), -1
		for p, origin := range origins {
			if p.Contains(ip) && p.Bits() > longest {
				want, longest = origin, p.Bits()
			}
		}
		if got := loaded.Of(route.AddrOf(ip)); got != want {
			t.Fatalf("%v is in AS %d, want %d", ip, got, want)
		}
	})
}

func TestUnknowns(t *testing.T) {
	var table *Table
	hop := route.AddrOf(netip.MustParseAddr("192.0.2.1"))
	if table.Of(hop) != 0 || table.Len() != 0 {
		t.Error("a nil table is not empty")
	}
	table = &Table{}
	table.Add(netip.MustParsePrefix("::/0"), 1)
	table.Add(netip.MustParsePrefix("::ffff:192.0.2.0/120"), 2)
	if table.Of(route.Silent) != 0 || table.Of(hop) != 2 {
		t.Errorf("silence is in AS %d and a mapped prefix in AS %d", table.Of(route.Silent), table.Of(hop))
	}
}

func FuzzUnmarshal(f *testing.F) {
	f.Add([]byte{1, 4, 24, 192, 0, 2, 0, 0, 0, 7})
	f.Fuzz(func(t *testing.T, data []byte) {
		var table, again Table
		if table.UnmarshalBinary(data) != nil {
			return
		}
		stored, _ := table.MarshalBinary()
		if err := again.UnmarshalBinary(stored); err != nil || again.Len() != table.Len() {
			t.Fatalf("%d prefixes became %d: %v", table.Len(), again.Len(), err)
		}
	})
}

// Package asn names the autonomous system that originates an address.
package asn

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"net/netip"

	"github.com/gaissmai/bart"

	"changewatch.dev/changewatch/internal/route"
)

const formatVersion = 1

// Table maps prefixes to their origin. The zero value is empty, and a nil Table reads as empty.
// Any number of goroutines may read it once it is filled. It must not be copied.
type Table struct {
	origins bart.Table[route.ASN]
}

// Add sets the origin of a prefix. Origin zero makes the prefix unknown, whatever covers it.
func (t *Table) Add(prefix netip.Prefix, origin route.ASN) {
	t.origins.Insert(Canonical(prefix), origin)
}

// Of returns the origin of the longest prefix that holds a, or zero.
func (t *Table) Of(a route.Addr) route.ASN {
	if t == nil || !a.Answers() {
		return 0
	}
	origin, _ := t.origins.Lookup(a.IP())
	return origin
}

// PrefixOf returns the longest prefix that holds a.
func (t *Table) PrefixOf(a route.Addr) (_ netip.Prefix, listed bool) {
	prefix, _, listed := t.origins.LookupPrefixLPM(netip.PrefixFrom(a.IP(), a.IP().BitLen()))
	return prefix, listed
}

// Separates reports whether two addresses differ in the longest prefix that holds them, and so are routed separately.
func (t *Table) Separates(a, b route.Addr) bool {
	if t == nil {
		return false
	}
	one, _ := t.PrefixOf(a)
	other, _ := t.PrefixOf(b)
	return one != other
}

// Len returns the number of prefixes.
func (t *Table) Len() int {
	if t == nil {
		return 0
	}
	return t.origins.Size()
}

// All yields the prefixes in order, IPv4 first.
func (t *Table) All() iter.Seq2[netip.Prefix, route.ASN] {
	if t == nil {
		t = &Table{}
	}
	return t.origins.AllSorted()
}

// Canonical clears the host bits of p, and writes an IPv4-mapped prefix as IPv4.
func Canonical(p netip.Prefix) netip.Prefix {
	if p.Addr().Is4In6() && p.Bits() >= 96 {
		p = netip.PrefixFrom(p.Addr().Unmap(), p.Bits()-96)
	}
	return p.Masked()
}

// MarshalBinary gives equal bytes for equal tables: a version, then for each prefix
// its address size, its length, the bytes that the length covers, and its origin.
func (t *Table) MarshalBinary() ([]byte, error) {
	out := []byte{formatVersion}
	for p, origin := range t.All() {
		addr := p.Addr().AsSlice()
		out = append(out, byte(len(addr)), byte(p.Bits()))
		out = append(out, addr[:(p.Bits()+7)/8]...)
		out = binary.BigEndian.AppendUint32(out, uint32(origin))
	}
	return out, nil
}

// UnmarshalBinary replaces the table with the one that MarshalBinary wrote.
func (t *Table) UnmarshalBinary(data []byte) error {
	if len(data) == 0 || data[0] != formatVersion {
		return fmt.Errorf("the prefix-to-AS table is not in format %d", formatVersion)
	}
	*t = Table{}
	for data = data[1:]; len(data) > 0; {
		if len(data) < 2 {
			return errDamaged
		}
		size, bits := int(data[0]), int(data[1])
		end := 2 + (bits+7)/8
		if size != 4 && size != 16 || bits > size*8 || len(data) < end+4 {
			return errDamaged
		}
		var raw [16]byte
		copy(raw[:], data[2:end])
		addr, _ := netip.AddrFromSlice(raw[:size])
		t.Add(netip.PrefixFrom(addr, bits), route.ASN(binary.BigEndian.Uint32(data[end:])))
		data = data[end+4:]
	}
	return nil
}

var errDamaged = errors.New("the prefix-to-AS table is damaged")

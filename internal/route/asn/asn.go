// Package asn names the autonomous system that originates an address.
package asn

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"changewatch.dev/changewatch/internal/route"
)

const formatVersion = 1

// mostFurther bounds the further origins of one prefix.
const mostFurther = 64

// Table maps prefixes to their origin. The zero value is empty, and a nil Table reads as empty.
// Any number of goroutines may read it once it is filled. It must not be copied.
type Table struct {
	origins bart.Table[route.ASN]
	// further has the other origins of the prefixes that have several, in order.
	further map[netip.Prefix][]route.ASN
}

// Add sets the origin of a prefix. Origin zero makes the prefix unknown, whatever covers it.
func (t *Table) Add(prefix netip.Prefix, origin route.ASN) {
	t.origins.Insert(Canonical(prefix), origin)
}

// AddFurther notes that a prefix which has an origin has another too.
func (t *Table) AddFurther(prefix netip.Prefix, origin route.ASN) {
	prefix = Canonical(prefix)
	first, _ := t.origins.Get(prefix)
	if i, known := slices.BinarySearch(t.further[prefix], origin); !known && first != 0 && origin != 0 && origin != first && len(t.further[prefix]) < mostFurther {
		if t.further == nil {
			t.further = map[netip.Prefix][]route.ASN{}
		}
		t.further[prefix] = slices.Insert(t.further[prefix], i, origin)
	}
}

// AddRow takes in one of Rows.
func (t *Table) AddRow(prefix netip.Prefix, origin route.ASN) {
	prefix = Canonical(prefix)
	earlier, _ := t.origins.Get(prefix)
	if t.Add(prefix, origin); earlier != 0 {
		if t.further[prefix] != nil {
			t.further[prefix] = slices.DeleteFunc(t.further[prefix], func(as route.ASN) bool { return as == origin })
		}
		t.AddFurther(prefix, earlier)
	}
}

// KeepFurther takes over the origins of an earlier table's prefixes that had several, where one of those is still the origin.
func (t *Table) KeepFurther(earlier *Table) {
	if earlier == nil {
		return
	}
	for prefix, others := range earlier.further {
		was, _ := earlier.origins.Get(prefix)
		if is, _ := t.origins.Get(prefix); is == was || slices.Contains(others, is) {
			for _, as := range append(slices.Clip(others), was) {
				t.AddFurther(prefix, as)
			}
		}
	}
}

// Further returns the other origins of that very prefix, for reading only.
func (t *Table) Further(prefix netip.Prefix) []route.ASN {
	if t == nil {
		return nil
	}
	return t.further[prefix]
}

// Rows is All with each prefix's further origins before its own, so that a reader who keeps only the last has that.
func (t *Table) Rows() iter.Seq2[netip.Prefix, route.ASN] {
	return func(yield func(netip.Prefix, route.ASN) bool) {
		for prefix, origin := range t.All() {
			for _, other := range t.Further(prefix) {
				if !yield(prefix, other) {
					return
				}
			}
			if !yield(prefix, origin) {
				return
			}
		}
	}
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

// MarshalBinary gives equal bytes for equal tables: a version, then for each of its Rows
// its address size, its length, the bytes that the length covers, and its origin.
func (t *Table) MarshalBinary() ([]byte, error) {
	out := []byte{formatVersion}
	for p, origin := range t.Rows() {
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
		t.AddRow(netip.PrefixFrom(addr, bits), route.ASN(binary.BigEndian.Uint32(data[end:])))
		data = data[end+4:]
	}
	return nil
}

var errDamaged = errors.New("the prefix-to-AS table is damaged")

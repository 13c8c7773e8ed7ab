// Package target knows which address is probed for each listed prefix.
//
// Traffic follows the most specific prefix, so a target stands for its prefix only if it lies in no more specific one.
package target

import (
	"fmt"
	"maps"
	"net/netip"
	"strings"
	"unicode"

	"github.com/gaissmai/bart"

	"changewatch.dev/changewatch/internal/route"
)

// WeightLabel is the label that holds a destination's weight.
const WeightLabel = "weight"

// LabelName gives the one spelling of a label's name: in lower case, with "_" between words.
func LabelName(name string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(name), func(r rune) bool { return r == '-' || r == '_' || unicode.IsSpace(r) }), "_")
}

// Row is a destination as an operator gave it.
type Row struct {
	// Prefix keeps any host bits.
	Prefix netip.Prefix `cbor:"1,keyasint"`
	// Bare says that it was written as an address, which tells nothing of a network.
	Bare   bool              `cbor:"2,keyasint,omitempty"`
	Labels map[string]string `cbor:"3,keyasint,omitempty"`
}

// NewRow refuses a prefix that cannot be probed.
func NewRow(prefix netip.Prefix) (Row, error) {
	if prefix.Addr().Is4In6() && prefix.Bits() >= 96 {
		prefix = netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-96)
	}
	r := Row{Prefix: prefix}
	if ip := r.First().IP(); prefix.Bits() == 0 || !r.First().Answers() || ip.IsUnspecified() || ip.IsMulticast() {
		return Row{}, fmt.Errorf("%s has no address that can be traced to", prefix)
	} else if ip.Is4() != prefix.Addr().Is4() {
		return Row{}, fmt.Errorf("%s is an IPv4 address with the length of an IPv6 prefix", prefix)
	}
	return r, nil
}

// BareRow returns the row of a mere address.
func BareRow(addr route.Addr) Row {
	return Row{Prefix: netip.PrefixFrom(addr.IP(), addr.IP().BitLen()), Bare: true}
}

func (r Row) String() string {
	if r.Bare {
		return r.Prefix.Addr().String()
	}
	return r.Prefix.String()
}

// Fixed reports whether the row names its own target.
func (r Row) Fixed() bool { return r.Prefix.IsSingleIP() || r.Prefix != r.Prefix.Masked() }

// First is the row's target if no other row is in the way: the address written, or the prefix's first host.
func (r Row) First() route.Addr {
	if r.Fixed() {
		return route.AddrOf(r.Prefix.Addr())
	}
	return route.AddrOf(r.Prefix.Addr().Next())
}

// SetApart makes a prefix of each bare address that lies within one of others, so that the two get a target each.
func SetApart(rows, others []Row) {
	var networks bart.Lite
	for _, r := range others {
		if !r.Bare {
			networks.Insert(r.Prefix.Masked())
		}
	}
	for i, r := range rows {
		rows[i].Bare = r.Bare && !networks.Contains(r.Prefix.Addr())
	}
}

// Distinct merges the rows that name one destination. The last counts, in the place of the first.
func Distinct(rows []Row, w *Warnings) (distinct []Row) {
	index := make(map[netip.Prefix]int, len(rows))
	for _, r := range rows {
		key := r.Prefix
		if r.Fixed() {
			key = BareRow(r.First()).Prefix
		}
		i, repeated := index[key]
		if !repeated {
			index[key], distinct = len(distinct), append(distinct, r)
			continue
		}
		if !maps.Equal(distinct[i].Labels, r.Labels) {
			w.Addf("%v is listed again with other labels, and its last row counts.", r)
		}
		distinct[i] = r
	}
	return distinct
}

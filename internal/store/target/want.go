package target

import (
	"maps"
	"net/netip"
	"slices"
	"strings"

	"changewatch.dev/changewatch/internal/route"
)

// Source is who asks for a destination. Where their labels differ, the lowest counts.
type Source uint8

// A person, the configured list, the syncs from BGP, and the alerts about foreign routes.
const (
	Hand Source = iota
	List
	Sync
	Alert
)

// Want is one reason to probe an address.
type Want struct {
	By Source `cbor:"1,keyasint,omitempty"`
	// Bits is the length of the prefix that the address stands for, or zero.
	Bits uint8 `cbor:"2,keyasint,omitempty"`
	// Chosen says that only the prefix was given, so that another address may take over.
	Chosen bool              `cbor:"3,keyasint,omitempty"`
	Labels map[string]string `cbor:"4,keyasint,omitempty"`
	Where  Scope             `cbor:"5,keyasint,omitzero"`
	// Since orders the addresses of one prefix.
	Since uint64 `cbor:"6,keyasint,omitempty"`

	// Earlier releases recorded less. A Vague address may have been given as a prefix that begins with it.
	// An Unplaced one is wanted at some vantage points besides Where, and nothing tells which.
	Vague    bool `cbor:"7,keyasint,omitempty"`
	Unplaced bool `cbor:"8,keyasint,omitempty"`
	// Recorded says that the list's record names a Vague address, so that only the form of its row is in doubt.
	Recorded bool `cbor:"9,keyasint,omitempty"`
}

// WantOf returns what a row asks for, as yet nowhere.
func WantOf(by Source, r Row) Want {
	w := Want{By: by, Chosen: !r.Fixed(), Labels: r.Labels}
	if !r.Bare {
		w.Bits = uint8(r.Prefix.Bits())
	}
	return w
}

// Prefix returns the one that the want's address stands for. It is not valid if there is none.
func (w Want) Prefix(addr route.Addr) netip.Prefix {
	if w.Bits == 0 {
		return netip.Prefix{}
	}
	// Release 0.3.0 stored an IPv4 address with an IPv6 length, if it was written as ::ffff:192.0.2.1/64.
	return netip.PrefixFrom(addr.IP(), min(int(w.Bits), addr.IP().BitLen())).Masked()
}

// replaces reports whether two wants of an address are versions of one row.
func (w Want) replaces(old Want, addr route.Addr) bool {
	host := func(w Want) bool { return w.Bits == 0 || int(w.Bits) == addr.IP().BitLen() }
	return w.By == old.By && w.Chosen == old.Chosen && host(w) == host(old)
}

// presumed reports whether the want stands for a row of the list that is not known. It gives way to the list's next,
// and unless it is Recorded to a person's.
func (w Want) presumed() bool { return w.Vague && w.By == List }

// Wants are those of one address, the latest last. They are replaced and never modified.
type Wants []Want

// Where returns the vantage points that must track the address.
func (ws Wants) Where() (all Scope) {
	for _, w := range ws {
		all = all.with(w.Where)
	}
	return all
}

// Passing reports whether only an alert wants the address.
func (ws Wants) Passing() bool {
	return len(ws) > 0 && !slices.ContainsFunc(ws, func(w Want) bool { return w.By != Alert })
}

// Latest returns the last want of a source.
func (ws Wants) Latest(by Source) (Want, bool) {
	for _, w := range slices.Backward(ws) {
		if w.By == by {
			return w, true
		}
	}
	return Want{}, false
}

// Labels joins the latest labels of each source. The result is for reading only.
func (ws Wants) Labels() (all map[string]string) {
	for _, by := range [...]Source{Alert, Sync, List, Hand} {
		w, _ := ws.Latest(by)
		if len(all) == 0 {
			all = w.Labels
		} else if len(w.Labels) > 0 {
			all = maps.Clone(all)
			for name := range w.Labels {
				maps.DeleteFunc(all, func(other, _ string) bool { return strings.EqualFold(name, other) })
			}
			maps.Copy(all, w.Labels)
		}
	}
	return all
}

func (ws Wants) hasBits(bits uint8) bool {
	return slices.ContainsFunc(ws, func(w Want) bool { return w.Bits == bits })
}

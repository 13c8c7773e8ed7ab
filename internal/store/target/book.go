package target

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"changewatch.dev/changewatch/internal/route"
)

// Index finds prefixes by their targets, and targets by their prefixes.
type Index interface {
	// Owner returns the prefix whose target an address is.
	Owner(route.Addr) (netip.Prefix, bool)
	// Of returns the address that a row names. For a prefix that is not listed that is its first host, as earlier releases
	// chose it. It reports false if that is another prefix's.
	Of(Row) (route.Addr, bool)
	// Around returns the most specific prefix that holds an address, if any, and its target.
	Around(route.Addr) (netip.Prefix, route.Addr)
}

// Book records who wants each destination, where, and with which labels. What is tracked follows from that.
//
// The catalog's log is replayed through it, so what it does for a given history must never change.
type Book struct {
	wants map[route.Addr]Wants
	vps   []route.VP
	calls uint64
	// networks is an index of wants.
	networks bart.Table[targets]
}

// targets are the addresses that stand for a prefix, in no set order. At most one was chosen for it.
type targets struct {
	chosen route.Addr
	all    []route.Addr
}

// Saved is a Book as it is stored.
type Saved struct {
	Wants map[route.Addr]Wants `cbor:"1,keyasint"`
	VPs   []route.VP           `cbor:"2,keyasint,omitempty"`
	Calls uint64               `cbor:"3,keyasint,omitempty"`
}

// Open returns the book, which keeps the map.
func (s Saved) Open() *Book {
	b := &Book{wants: s.Wants, vps: s.VPs, calls: s.Calls}
	for addr, wants := range s.Wants {
		b.index(addr, nil, wants)
	}
	return b
}

// Save returns a copy that later changes leave alone.
func (b *Book) Save() *Saved { return &Saved{maps.Clone(b.wants), slices.Clip(b.vps), b.calls} }

// Len counts the addresses that are wanted.
func (b *Book) Len() int { return len(b.wants) }

// Wants returns those of an address. They may be kept.
func (b *Book) Wants(addr route.Addr) Wants { return b.wants[addr] }

// All yields the addresses that are wanted, in no set order.
func (b *Book) All() iter.Seq2[route.Addr, Wants] { return maps.All(b.wants) }

// Exceptions yields, in no set order, the addresses in which a vantage point differs from the common list, and whether it has each.
func (s *Saved) Exceptions(vp route.VP) iter.Seq2[route.Addr, bool] {
	return func(yield func(route.Addr, bool) bool) {
		bit := slices.Index(s.VPs, vp)
		if bit < 0 {
			return
		}
		for addr, wants := range s.Wants {
			if at := wants.Where(); at.Listed != "" && (Scope{Listed: at.Listed}).number().Bit(bit) == 1 && !yield(addr, !at.All) {
				return
			}
		}
	}
}

// NamedAtEach returns the addresses that a person or the list wants at every one of some vantage points, by name.
func (b *Book) NamedAtEach(vps []route.VP) (addrs []route.Addr) {
	if len(vps) == 0 || slices.ContainsFunc(vps, func(vp route.VP) bool { return !slices.Contains(b.vps, vp) }) {
		return nil
	}
	each, covers := b.scope(vps), map[Scope]bool{}
	for addr, wants := range b.wants {
		var at Scope
		for _, w := range wants {
			if w.By != Sync && !w.Where.All {
				at = at.with(w.Where)
			}
		}
		if _, known := covers[at]; !known {
			covers[at] = each.without(at) == Scope{}
		}
		if covers[at] {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

func (b *Book) set(addr route.Addr, wants Wants) {
	b.index(addr, b.wants[addr], wants)
	if b.wants[addr] = wants; len(wants) == 0 {
		delete(b.wants, addr)
	}
}

func (b *Book) index(addr route.Addr, was, is Wants) {
	both := slices.Concat(was, is)
	for i, w := range both {
		if w.Bits == 0 || both[:i].hasBits(w.Bits) {
			continue
		}
		n, _ := b.networks.Get(w.Prefix(addr))
		if !was.hasBits(w.Bits) {
			n.all = append(n.all, addr)
		} else if last := len(n.all) - 1; !is.hasBits(w.Bits) {
			n.all[slices.Index(n.all, addr)] = n.all[last]
			n.all = n.all[:last]
		}
		if slices.ContainsFunc(is, func(o Want) bool { return o.Chosen && o.Bits == w.Bits }) {
			n.chosen = addr
		} else if n.chosen == addr {
			n.chosen = route.Silent
		}
		if b.networks.Insert(w.Prefix(addr), n); len(n.all) == 0 {
			b.networks.Delete(w.Prefix(addr))
		}
	}
}

// targetOf returns the address that was chosen for a prefix, or else the oldest that one of some sources gave, or else silence.
// A sync's trial is younger than its target.
func (b *Book) targetOf(prefix netip.Prefix, sources ...Source) route.Addr {
	n, _ := b.networks.Get(prefix)
	if n.chosen.Answers() {
		return n.chosen
	}
	oldest, since := route.Silent, uint64(math.MaxUint64)
	for _, addr := range n.all {
		for _, w := range b.wants[addr] {
			if int(w.Bits) == prefix.Bits() && slices.Contains(sources, w.By) && cmp.Or(cmp.Compare(w.Since, since), addr.Compare(oldest)) < 0 {
				oldest, since = addr, w.Since
			}
		}
	}
	return oldest
}

// Owner implements Index. Of several prefixes it gives the most specific.
func (b *Book) Owner(addr route.Addr) (netip.Prefix, bool) {
	var longest Want
	for _, w := range b.wants[addr] {
		longest.Bits = max(longest.Bits, w.Bits)
	}
	return longest.Prefix(addr), longest.Bits != 0
}

// Of implements Index.
func (b *Book) Of(r Row) (route.Addr, bool) {
	if r.Fixed() {
		return r.First(), true
	}
	if addr := b.targetOf(r.Prefix, Hand, List, Sync); addr.Answers() {
		return addr, true
	}
	_, claimed := b.Owner(r.First())
	return r.First(), !claimed
}

// Around implements Index.
func (b *Book) Around(addr route.Addr) (netip.Prefix, route.Addr) {
	prefix := b.around(addr)
	return prefix, b.targetOf(prefix, Hand, List, Sync)
}

func (b *Book) around(addr route.Addr) netip.Prefix {
	prefix, _, _ := b.networks.LookupPrefixLPM(BareRow(addr).Prefix)
	return prefix
}

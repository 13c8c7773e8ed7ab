package target

import (
	"maps"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"changewatch.dev/changewatch/internal/route"
)

// Claim says which prefix an address is the target of.
type Claim struct {
	Bits  uint8 `cbor:"1,keyasint"`
	Fixed bool  `cbor:"2,keyasint,omitempty"`
	// Partial says that only some vantage points track it. Which is not known here, so it cannot be moved.
	Partial bool `cbor:"3,keyasint,omitempty"`
	// Shared says that the address was listed by itself too, so it stays if the prefix moves.
	Shared bool `cbor:"4,keyasint,omitempty"`
}

func (c Claim) prefix(addr route.Addr) netip.Prefix {
	return netip.PrefixFrom(addr.IP(), int(c.Bits)).Masked()
}

// network is a listed prefix, with the target that was chosen for it and the number that were written out.
type network struct {
	chosen route.Addr
	fixed  int
}

// Table is what came before the Book, and serves the entries that were logged before it.
// It holds the targets of prefixes, and knows of a bare address only if it is one of those. The zero value is empty.
//
// The catalog's log is replayed through it, so what it chooses for a given history must never change.
type Table struct {
	claims   map[route.Addr]Claim
	networks bart.Table[network]
}

// NewTable rebuilds a table from its Claims.
func NewTable(claims map[route.Addr]Claim) *Table {
	t := &Table{}
	for addr, c := range claims {
		t.claim(addr, c)
	}
	return t
}

// Claims returns a copy of all that the table knows.
func (t *Table) Claims() map[route.Addr]Claim { return maps.Clone(t.claims) }

func (t *Table) claim(addr route.Addr, c Claim) {
	if t.Release(addr); t.claims == nil {
		t.claims = map[route.Addr]Claim{}
	}
	n, _ := t.networks.Get(c.prefix(addr))
	if t.claims[addr] = c; c.Fixed {
		n.fixed++
	} else {
		n.chosen = addr
	}
	t.networks.Insert(c.prefix(addr), n)
}

// Release forgets the prefix, if any, whose target an address is.
func (t *Table) Release(addr route.Addr) {
	c, claimed := t.claims[addr]
	if !claimed {
		return
	}
	n, _ := t.networks.Get(c.prefix(addr))
	if delete(t.claims, addr); c.Fixed {
		n.fixed--
	} else {
		n.chosen = route.Silent
	}
	if t.networks.Insert(c.prefix(addr), n); n == (network{}) {
		t.networks.Delete(c.prefix(addr))
	}
}

// MarkPartial notes that some vantage points no longer track an address.
func (t *Table) MarkPartial(addr route.Addr) {
	if c, claimed := t.claims[addr]; claimed {
		c.Partial = true
		t.claims[addr] = c
	}
}

// Owner returns the prefix whose target an address is.
func (t *Table) Owner(addr route.Addr) (netip.Prefix, bool) {
	c, claimed := t.claims[addr]
	return c.prefix(addr), claimed
}

// OnlyFor reports whether an address is tracked for a prefix, and was not listed by itself.
func (t *Table) OnlyFor(prefix netip.Prefix, addr route.Addr) bool {
	c, claimed := t.claims[addr]
	return claimed && !c.Shared && c.prefix(addr) == prefix
}

// Of returns the address that a row names. For a prefix that is not listed that is its first host, as earlier releases
// chose it. It reports false if that is another prefix's.
func (t *Table) Of(r Row) (route.Addr, bool) {
	if r.Fixed() {
		return r.First(), true
	}
	if n, _ := t.networks.Get(r.Prefix); n.chosen.Answers() {
		return n.chosen, true
	}
	owner, claimed := t.Owner(r.First())
	return r.First(), !claimed || owner == r.Prefix
}

// Around returns the most specific prefix that holds an address, if any, and the target that was chosen for it, if any.
func (t *Table) Around(addr route.Addr) (netip.Prefix, route.Addr) {
	prefix, n, _ := t.networks.LookupPrefixLPM(BareRow(addr).Prefix)
	return prefix, n.chosen
}

// Move is a target's giving way to a more specific prefix. To is silent if no address is left.
type Move struct {
	From, To route.Addr
	// Shared says that From stays, as an address.
	Shared bool
}

// Add lists rows, at every vantage point unless partial. It returns the target of each, which is silent if no address
// is left. used reports the destinations that there are; a prefix takes over such a one only if it is its first host.
func (t *Table) Add(rows []Row, partial bool, used func(route.Addr) bool, w *Warnings) (targets []route.Addr, moves []Move) {
	// A seeker is a prefix that needs a target, and had one if it was listed before.
	type seeker struct {
		prefix netip.Prefix
		had    route.Addr
		shared bool
	}
	var seekers []seeker
	vacated := map[route.Addr]bool{}
	prefixes := slices.DeleteFunc(slices.Clone(rows), func(r Row) bool { return r.Bare })
	for _, r := range prefixes {
		for _, addr := range t.inTheWayOf(r) {
			owner, _ := t.Owner(addr)
			if t.claims[addr].Partial {
				w.Addf("%v is probed at %v, which is in %v: remove the first and add it again to move it.", owner, addr, r)
				continue
			}
			shared := t.claims[addr].Shared
			if shared {
				t.claim(addr, Claim{Bits: uint8(addr.IP().BitLen()), Fixed: true})
			} else {
				t.Release(addr)
			}
			vacated[addr] = true
			seekers = append(seekers, seeker{owner, addr, shared})
		}
	}
	for _, r := range prefixes {
		if r.Fixed() {
			t.claim(r.First(), Claim{Bits: uint8(r.Prefix.Bits()), Fixed: true})
		} else {
			seekers = append(seekers, seeker{prefix: r.Prefix})
		}
	}
	slices.SortStableFunc(seekers, func(a, b seeker) int { return b.prefix.Bits() - a.prefix.Bits() })
	for _, s := range seekers {
		c := Claim{Bits: uint8(s.prefix.Bits()), Partial: partial && !s.had.Answers()}
		if n, _ := t.networks.Get(s.prefix); n.chosen.Answers() {
			c.Partial = c.Partial && t.claims[n.chosen].Partial
			t.claims[n.chosen] = c
			continue
		}
		addr := choose(t, s.prefix, func(a route.Addr) bool { return a != s.had && used(a) }, w)
		if addr.Answers() {
			c.Shared = used(addr) && !vacated[addr]
			t.claim(addr, c)
		}
		if s.had.Answers() && addr != s.had {
			if moves = append(moves, Move{s.had, addr, s.shared}); addr.Answers() {
				w.Addf("%v is now probed at %v, since %v is in a more specific prefix.", s.prefix, addr, s.had)
			}
		}
	}
	targets = make([]route.Addr, len(rows))
	for i, r := range rows {
		if targets[i] = r.First(); !r.Fixed() {
			n, _ := t.networks.Get(r.Prefix)
			targets[i] = n.chosen
		}
		if c, claimed := t.claims[targets[i]]; claimed && r.Bare {
			c.Shared = true
			t.claims[targets[i]] = c
		}
	}
	return targets, moves
}

// inTheWayOf returns the chosen targets that a row takes, or that lie within it though their own prefixes are wider.
func (t *Table) inTheWayOf(r Row) (addrs []route.Addr) {
	for wider, n := range t.networks.Supernets(r.Prefix.Masked()) {
		if n.chosen.Answers() && (wider.Bits() < r.Prefix.Bits() && r.Prefix.Contains(n.chosen.IP()) || r.Fixed() && n.chosen == r.First()) {
			addrs = append(addrs, n.chosen)
		}
	}
	return addrs
}

func (t *Table) around(addr route.Addr) netip.Prefix {
	prefix, _ := t.Around(addr)
	return prefix
}

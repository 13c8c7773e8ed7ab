package mrt

import (
	"net/netip"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
)

const (
	mostTables = 1000
	// mostVotes is how many of a prefix's routes choose its origin.
	mostVotes = 4096
)

// tableDump is the records from one peer index to the next.
type tableDump struct {
	collector uint32
	view      string
	// families says whether it has IPv4, and IPv6.
	families [2]bool
	table    asn.Table

	// prefix is the last record's, with the origins of its routes so far. BIRD and FRR may go on with it in the next.
	prefix    netip.Prefix
	origins   []route.ASN
	otherwise route.ASN
}

func (d *tableDump) readName(index cryptobyte.String) bool {
	var view cryptobyte.String
	ok := index.ReadUint32(&d.collector) && index.ReadUint16LengthPrefixed(&view)
	d.view = string(view)
	return ok
}

// replaces reports whether d is a later dump of the same table. Tables of different families may share a name.
func (d *tableDump) replaces(old *tableDump) bool {
	return d.collector == old.collector && d.view == old.view &&
		(d.families == [2]bool{} || d.families[0] && old.families[0] || d.families[1] && old.families[1])
}

// dumps has the last dump of each table, in the file's order.
type dumps []*tableDump

func (all dumps) with(d *tableDump) dumps { return append(slices.DeleteFunc(all, d.replaces), d) }

// merged returns the prefixes of all. Where tables differ on one, the last counts.
func (all dumps) merged() *asn.Table {
	last := &all[len(all)-1].table
	for _, d := range slices.Backward(all[:len(all)-1]) {
		for prefix, origin := range d.table.All() {
			if _, listed := last.Get(prefix); !listed {
				last.Add(prefix, origin)
			}
		}
	}
	return last
}

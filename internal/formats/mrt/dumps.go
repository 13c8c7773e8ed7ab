package mrt

import (
	"slices"

	"github.com/gaissmai/bart"
	"golang.org/x/crypto/cryptobyte"

	"changewatch.dev/changewatch/internal/route/asn"
)

const mostTables = 1000

// tableDump is the records from one peer index to the next.
type tableDump struct {
	collector uint32
	view      string
	// families says whether it has IPv4, and IPv6.
	families [2]bool
	votes    bart.Table[asn.Votes]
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

// merged gives each prefix the commonest origin of its routes in all the tables. It uses them up.
func (all dumps) merged() *asn.Table {
	sums, table := &all[len(all)-1].votes, &asn.Table{}
	for _, d := range all[:len(all)-1] {
		for prefix, votes := range d.votes.All() {
			sum, _ := sums.Get(prefix)
			for _, v := range votes {
				sum = sum.With(v)
			}
			sums.Insert(prefix, sum)
		}
	}
	for prefix, votes := range sums.All() {
		table.Add(prefix, votes.Commonest())
	}
	return table
}

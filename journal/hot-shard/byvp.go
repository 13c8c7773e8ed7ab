package main

import (
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// byVP is the product's design: each vantage point's routes and index belong to one shard.
type byVP struct {
	net    *network.Network
	tables [shards]*routeset.Table
	parts  [shards]map[int]*routeset.Set
}

func buildByVP(net *network.Network) *byVP {
	x := &byVP{net: net}
	parallel(func(part int) {
		table := routeset.NewTable()
		x.tables[part], x.parts[part] = table, map[int]*routeset.Set{}
		buf := make([]route.Addr, 0, route.MaxHops)
		for vp := range net.VPs {
			if shard.Of(net.VPs[vp].Name, shards) != part {
				continue
			}
			set := routeset.New(table)
			for dest, addr := range net.Dests {
				r, _ := net.Import(vp, dest, buf)
				set.Put(table.AddDest(addr), r, 1, routeset.ImportedOwnFlow)
			}
			set.Refreeze()
			x.parts[part][vp] = set
		}
	})
	return x
}

func (x *byVP) find(part int, hops []route.Addr) (entries int) {
	for _, set := range x.parts[part] {
		for _, hop := range hops {
			entries += int(set.Through(hop).GetCardinality())
		}
	}
	return entries
}

func (x *byVP) updates(part int, changes []change) (apply func() int) {
	var own []change
	for _, c := range changes {
		if x.parts[part][c.vp] != nil {
			own = append(own, c)
		}
	}
	return func() int {
		for _, c := range own {
			x.parts[part][c.vp].Put(routeset.Dest(c.dest), c.next, 2, routeset.Probed)
		}
		return len(own)
	}
}

func (x *byVP) count(hop route.Addr) (n int) {
	for _, part := range x.parts {
		for _, set := range part {
			n += set.Count(hop)
		}
	}
	return n
}

func (x *byVP) touched(change) int { return 1 }

package alert

import (
	"cmp"
	"hash/crc32"
	"slices"

	"changewatch.dev/changewatch/internal/route"
)

// mostWitnesses take some 3 KB, in a state that is written whole at each change.
const mostWitnesses = 128

// Witness is a path that an outage has cut off.
type Witness struct {
	_     struct{} `cbor:",toarray"`
	VP    route.VP
	Dest  route.Addr
	Usual route.Route
}

// Witnesses show whether an outage is over if a shard's record of it is lost. They are an even draw from Of paths.
type Witnesses struct {
	Of    uint32    `cbor:"1,keyasint"`
	Paths []Witness `cbor:"2,keyasint"`
}

// With draws from both. Those with the lowest hashes stay, so that the draw seldom changes.
func (w Witnesses) With(more Witnesses) Witnesses {
	type ranked struct {
		Witness
		rank uint32
	}
	var all []ranked
	for _, x := range slices.Concat(w.Paths, more.Paths) {
		all = append(all, ranked{x, crc32.ChecksumIEEE([]byte(x.Dest.String() + string(x.VP)))})
	}
	order := func(a, b ranked) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), a.Dest.Compare(b.Dest), cmp.Compare(a.VP, b.VP))
	}
	slices.SortStableFunc(all, order)
	all = slices.CompactFunc(all, func(a, b ranked) bool { return order(a, b) == 0 })
	both := Witnesses{Of: max(w.Of, more.Of, uint32(len(all)))}
	for _, x := range all[:min(len(all), mostWitnesses)] {
		both.Paths = append(both.Paths, x.Witness)
	}
	return both
}

// keep never drops a witness for being out of sight, since a shard that has lost its data takes a while to say so.
func (a *Alert) keep(o *Outage) {
	if a.addShards(o.Shards); len(o.Witnesses.Paths) == 0 {
		return
	} else if a.Witnesses == nil {
		a.Witnesses = map[string]Witnesses{}
	}
	a.Witnesses[o.Rule] = a.Witnesses[o.Rule].With(o.Witnesses)
}

// WitnessesFor returns those that it has kept for a rule, and for the rules that are gone, since this may be one of them renamed.
func (a *Alert) WitnessesFor(cfg Config, rule string) Witnesses {
	all := a.Witnesses[rule]
	for _, name := range a.Rules {
		if a.firesUnder(name) && !cfg.onOutages(name) && cfg.onOutages(rule) {
			all = all.With(a.Witnesses[name])
		}
	}
	return all
}

// WitnessesOf is WitnessesFor for an event's alert.
func (s *State) WitnessesOf(cfg Config, id uint64, rule string) Witnesses {
	if a := s.following(id); a != nil {
		return a.WitnessesFor(cfg, rule)
	}
	return Witnesses{}
}

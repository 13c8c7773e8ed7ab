package frr

import (
	"fmt"
	"maps"
	"slices"
)

// longestLabel is where FRR cuts a hostname in an LSP's ID.
const longestLabel = 14

// owner is the LSPs of one router, with the system IDs that it may have, in order.
type owner struct {
	lsps    []*lsp
	systems []string
}

// findOwners gives the LSPs of one list their system IDs. Several routers may have one label, but the list is in order of system ID.
// LSPs that can have no bearing on any link may be left with none.
func findOwners(list []*lsp, names map[string]string) error {
	labelled, named := map[string][]string{}, map[string]bool{}
	for _, system := range slices.Sorted(maps.Keys(names)) {
		label := names[system][:min(len(names[system]), longestLabel)]
		labelled[label] = append(labelled[label], system)
	}
	var owners []owner
	for i, l := range list {
		if i == 0 || l.label != list[i-1].label || l.circuit+l.fragment <= list[i-1].circuit+list[i-1].fragment {
			owners = append(owners, owner{systems: labelled[l.label[:min(len(l.label), longestLabel)]]})
		}
		o := &owners[len(owners)-1]
		if o.lsps = append(o.lsps, l); isSystemID(l.label) {
			o.systems = []string{l.label}
		} else if l.Name != "" && !l.purged && len(o.systems) > 1 {
			o.keep(func(system string) bool { return names[system] == l.Name })
		}
		for _, a := range l.Adjacencies {
			named[a.To[:len("0000.0000.0000")]] = true
		}
	}
	narrow(owners)
	for i := range owners { // a stale row of the table is one that no neighbour names
		if o := &owners[i]; slices.ContainsFunc(o.systems, func(system string) bool { return named[system] }) {
			o.keep(func(system string) bool { return named[system] })
		} else if len(o.systems) > 1 {
			o.lsps, o.systems = nil, nil
		}
	}
	narrow(owners)
	for _, o := range owners {
		for _, l := range o.lsps {
			switch {
			case len(o.systems) == 1:
				l.system = o.systems[0]
			case l.purged:
			case len(names) == 0:
				return errUnknown
			default:
				return fmt.Errorf("no single router has the hostname %.80q: give each its own, or turn `hostname dynamic` off", l.label)
			}
		}
	}
	return nil
}

func (o *owner) keep(may func(system string) bool) {
	o.systems = slices.DeleteFunc(slices.Clone(o.systems), func(system string) bool { return !may(system) })
}

// narrow drops the system IDs that would put an owner out of order.
func narrow(owners []owner) {
	least, most := "", "~"
	for i := range owners {
		if o := &owners[i]; len(o.systems) > 1 {
			o.keep(func(system string) bool { return system > least })
		}
		if o := &owners[i]; len(o.systems) > 0 {
			least = o.systems[0]
		}
	}
	for i := range slices.Backward(owners) {
		if o := &owners[i]; len(o.systems) > 1 {
			o.keep(func(system string) bool { return system < most })
		}
		if o := &owners[i]; len(o.systems) > 0 {
			most = o.systems[len(o.systems)-1]
		}
	}
}

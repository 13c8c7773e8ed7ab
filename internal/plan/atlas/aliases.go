package atlas

import (
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

const mostAliases = 4

// Aliases returns a few other addresses of a hop's router: those that also come just before its busiest next hop.
func (a *Atlas) Aliases(id routeset.HopID) (aliases []route.Addr) {
	next := a.hop(id).after.to
	if next == 0 {
		return nil
	}
	trees := a.trees()
	routeset.WarmHop(trees, next)
	for _, t := range trees {
		for _, n := range t.FindID(next) {
			if other := t.HopID(t.Parent(n)); other != 0 && other != id && !slices.Contains(aliases, a.table.Hop(other)) {
				if aliases = append(aliases, a.table.Hop(other)); len(aliases) == mostAliases {
					return aliases
				}
			}
		}
	}
	return aliases
}

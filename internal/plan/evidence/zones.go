package evidence

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/route"
)

// LegSpan bounds a leg on either side of the hop, where there is no table of origins to show the AS's borders.
const LegSpan = 6

// Zones returns those in which two routes differ by more than a balancer's whim.
func (v *View) Zones(now route.Time, old, next route.Route) []route.Zone {
	return slices.DeleteFunc(route.Moves(old, next), func(z route.Zone) bool {
		opens := v.Forks().Opens(z) && v.p.Diamond(z)
		if fork := atlas.ForkAt(z); opens && !v.p.afoot(z) {
			v.LearnFork(now, atlas.Fork{Later: fork.Later})
		}
		return opens
	})
}

// Diamond reports whether a zone's sides can be the ways of a balancer, which are short, and stay inside its AS.
func (p *Reader) Diamond(z route.Zone) bool {
	if !z.Join.Answers() || max(len(z.Old), len(z.New)) > LegSpan {
		return false
	}
	join, branch := p.Atlas.AS(z.Join), p.Atlas.AS(z.Branch)
	return !eitherSide(z, func(h route.Addr) bool {
		as := p.Atlas.AS(h)
		return h.Answers() && as != join && as != branch
	})
}

func eitherSide(z route.Zone, picked func(route.Addr) bool) bool {
	return slices.ContainsFunc(z.Old, picked) || slices.ContainsFunc(z.New, picked)
}

// Busy reports whether a zone left a hop that more paths cross than stale imports would send over a spare link.
func (p *Reader) Busy(z route.Zone) bool {
	return !slices.ContainsFunc(z.Left(), func(h route.Addr) bool { return p.Atlas.Paths(p.Atlas.ID(h)) < term.ManyPaths/10 })
}

// Novel returns the hops that a zone has joined, and that no stored route had.
func (p *Reader) Novel(z route.Zone) []route.Addr {
	return slices.DeleteFunc(z.Joined(), func(h route.Addr) bool { return p.Atlas.Paths(p.Atlas.ID(h)) > 0 })
}

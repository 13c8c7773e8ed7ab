package triage

import (
	"slices"

	"changewatch.dev/changewatch/internal/plan/cause"
	"changewatch.dev/changewatch/internal/plan/scene"
	"changewatch.dev/changewatch/internal/plan/term"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Population numbers some paths among which are all of a cell's.
func (p *Triage) Population(cell cause.Cell, own routeset.Dest) (int, func(int) scene.Path) {
	if cell.Only == "" {
		p.evidence.WarmHop(p.Atlas.ID(cell.Hop))
	}
	if !cell.Wide() {
		dests := p.Atlas.Dests(cell.Origin)
		if cell.Dest.Answers() {
			dests = []routeset.Dest{own}
		}
		// A narrow change shows at few vantage points, so those that never cross the hop are not drawn from.
		vantages := slices.DeleteFunc(slices.Clone(p.scene.Vantages()), func(v *scene.Vantage) bool { return v.Routes.Count(cell.Hop) == 0 })
		return len(dests) * len(vantages), func(n int) scene.Path { return scene.Path{V: vantages[n%len(vantages)], Dest: dests[n/len(vantages)]} }
	}
	type stretch struct {
		v       *scene.Vantage
		first   routeset.Pos
		overlay []routeset.Dest
		end     int
	}
	var stretches []stretch
	total := 0
	for _, v := range p.scene.Vantages() {
		if cell.Only != "" && cell.Only != v.Name {
			continue
		}
		for _, n := range v.Routes.Tree().Find(cell.Hop) {
			lo, hi := v.Routes.Tree().Span(n)
			total += int(hi - lo)
			stretches = append(stretches, stretch{v: v, first: lo, end: total})
		}
		gained := slices.DeleteFunc(slices.Concat(v.Routes.ThroughOverlay(cell.Hop), p.leftoversThrough(v, cell.Hop)), func(d routeset.Dest) bool {
			pos, planted := v.Routes.Tree().Pos(d)
			return planted && term.Below(v.Routes.Tree(), v.Routes.Tree().Find(cell.Hop), pos)
		})
		if total += len(gained); len(gained) > 0 {
			stretches = append(stretches, stretch{v: v, overlay: gained, end: total})
		}
	}
	return total, func(n int) scene.Path {
		i, _ := slices.BinarySearchFunc(stretches, n+1, func(s stretch, n int) int { return s.end - n })
		s := stretches[i]
		if i > 0 {
			n -= stretches[i-1].end
		}
		if s.overlay != nil {
			return scene.Path{V: s.v, Dest: s.overlay[n]}
		}
		return scene.Path{V: s.v, Dest: s.v.Routes.Tree().Dest(s.first + routeset.Pos(n))}
	}
}

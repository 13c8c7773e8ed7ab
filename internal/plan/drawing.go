package plan

import (
	"cmp"
	"time"

	"changewatch.dev/changewatch/internal/plan/atlas"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/asn"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Drawing is a shard's atlas, and what that was drawn from. A planner can do nothing without one, and at full size it takes
// seconds. So the replica that is next in line to lead keeps one ready.
type Drawing struct {
	atlas        *atlas.Atlas
	table        *routeset.Table
	origins      *asn.Table
	at           route.Time
	paths, dests int
}

// Draw makes one. The shard must be held still, except in pause, which must not return if it has been loaded anew.
func Draw(now route.Time, state *shard.State, origins *asn.Table, pause func()) *Drawing {
	d := &Drawing{table: state.Table(), origins: origins, at: now, paths: treePaths(state), dests: state.Table().Dests()}
	sets := make([]*routeset.Set, len(state.VPs()))
	for i, vp := range state.VPs() {
		sets[i] = vp.Routes
	}
	d.atlas = atlas.Draw(d.table, sets, origins.Of, pause)
	return d
}

// Due reports whether it is time for another. It is if there is none.
func (d *Drawing) Due(now route.Time, state *shard.State, origins *asn.Table) bool {
	if d == nil || d.table != state.Table() {
		return true
	}
	paths, age := treePaths(state), now.Sub(d.at)
	grown := 20*max(paths-d.paths, d.paths-paths) > d.paths
	drifted := (paths != d.paths || d.table.Dests() != d.dests) && age > time.Minute || age > 30*time.Minute
	// During an import the trees are replaced all the time, so drawing waits for ten times as long as it takes.
	return (origins != d.origins || grown || drifted) && age > time.Duration(d.paths)*time.Microsecond
}

func treePaths(state *shard.State) (n int) {
	for _, vp := range state.VPs() {
		n += vp.Routes.Tree().Paths()
	}
	return n
}

// quickToDraw is how many paths and destinations take no longer than a decision may.
const quickToDraw = 100_000

// redraw waits for a large atlas only if there is none. Changes must be ruled on in time, however long that takes.
func (p *Planner) redraw(now route.Time) {
	if p.drawn == nil {
		p.drawn, p.cfg.Drawing = p.cfg.Drawing, nil
	}
	switch {
	case !p.drawn.Due(now, p.term.State, p.term.Origins):
	case p.drawn != nil && p.drawn.table == p.term.Table && p.cfg.Redraw != nil && treePaths(p.term.State)+p.term.Table.Dests() > quickToDraw:
		p.drawn = cmp.Or(p.cfg.Redraw(), p.drawn)
	default:
		p.drawn = Draw(now, p.term.State, p.term.Origins, p.term.Pause)
		p.term.Worked(uint64(p.drawn.paths))
	}
	p.term.Atlas, p.term.DrawnPaths = p.drawn.atlas, p.drawn.paths
	if p.term.Atlas.Refine(p.mail.sortings.Pooled, p.term.Pause) {
		p.term.Worked(uint64(p.term.Table.Dests() / 4))
	}
}

package plan

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
	"changewatch.dev/changewatch/internal/shard"
)

// NoteOthers shows the planner a trace that the test network cannot give.
func (p *Planner) NoteOthers(vp *shard.VantagePoint, d routeset.Dest, trace *route.Trace) {
	p.noteOthers(p.vantage(vp), d, trace)
}

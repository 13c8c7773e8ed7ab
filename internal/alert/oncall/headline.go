package oncall

import (
	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
)

// countMeasured has an open event's headline count at least the paths that a rule finds cut off in it.
// Its sample lets each path's further outage wait some seconds for a later event, and a rule can match meanwhile.
func (l *looking) countMeasured(d *api.Description) {
	e, x, measured := d.GetEvent(), d.GetEvent().GetEffect(), map[string]uint32{}
	var most uint32
	for _, o := range l.look.Outages {
		for _, c := range o.Cuts {
			if c.Event == e.GetId() && c.From >= wire.Time(e.GetBeganAt()) && c.Paths == 1 { // a sampled one is only an estimate
				measured[o.Rule]++
				most = max(most, measured[o.Rule])
			}
		}
	}
	all := d.GetAll()
	if most = min(most, all.GetPaths()); e.GetClosedAt() != nil || x == nil || most <= all.GetUnreachable() {
		return
	}
	if more := most - all.GetUnreachable(); x.GetHealed() > more {
		x.Healed = new(x.GetHealed() - more)
	} else {
		x.Healed = nil
	}
	all.Unreachable, all.Unknown = most, min(all.GetUnknown(), all.GetPaths()-most)
	x.Unreachable, x.Unknown, x.Harm = all.GetUnreachable(), all.GetUnknown(), api.Harm_HARM_UNREACHABLE
}

package oncall

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert/digest"
	"changewatch.dev/changewatch/internal/alert/fault"
	"changewatch.dev/changewatch/internal/alert/outage"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// describeCuts gives an outage all that the description of an event has, since receivers' templates count on that.
func (l *looking) describeCuts(cuts outage.Cuts) *api.Description {
	vps, origins, labels, dests := ranking{}, ranking{}, ranking{}, ranking{}
	began, n := l.now, cuts.Measured()
	l.Peek(func(cat *catalog.State) {
		for _, c := range slices.DeleteFunc(slices.Clone(cuts), func(c outage.Cut) bool { return c.Paths == 0 }) {
			began = min(began, c.From)
			vps[string(c.VP)] += c.Paths
			if dests[c.Dest.String()] += c.Paths; c.Origin != 0 {
				origins[fmt.Sprint("AS", uint32(c.Origin))] += c.Paths
			}
			for key, value := range cat.Labels(c.Dest) {
				if key != catalog.WeightLabel {
					labels[key+"="+value] += c.Paths
				}
			}
		}
	})
	d := &api.Description{
		AsOf: wire.Stamp(l.now), All: &api.Impact{Paths: n, Unreachable: n, Measured: n}, Sampled: n,
		VantagePoints: vps.impacts(), Origins: origins.impacts(), Labels: labels.impacts(),
	}
	notes, typical := l.Annotator(), cuts.Typical()
	b := fault.OfSpell(notes.Territory, typical.Path)
	cause := b.Cause()
	if cuts.Converge(typical) && b.Toward() != "" {
		cause = b.NextRouter()
	}
	d.Event = &api.Event{
		Status: api.EventStatus_EVENT_STATUS_OPEN, FirstSeen: wire.Stamp(began), BeganAt: wire.Stamp(began), OpenedAt: wire.Stamp(l.now),
		Effect: digest.Effect(0, d.GetAll(), n, labels.shares(), dests.shares()), Cause: cause,
		Tally: &api.Tally{Reported: n, VantagePoints: uint32(len(vps))},
	}
	notes.Events(d.Event)
	return d
}

// ranking counts paths by some name.
type ranking map[string]uint32

func (r ranking) names() []string {
	return slices.SortedFunc(maps.Keys(r), func(a, b string) int { return cmp.Or(cmp.Compare(r[b], r[a]), cmp.Compare(a, b)) })
}

func (r ranking) impacts() (all []*api.Impact) {
	for _, name := range r.names() {
		all = append(all, &api.Impact{Name: name, Paths: r[name], Unreachable: r[name]})
	}
	return all
}

func (r ranking) shares() (all []*api.Share) {
	for _, name := range r.names() {
		all = append(all, &api.Share{Name: name, Paths: r[name]})
	}
	return all
}

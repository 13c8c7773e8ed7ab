package shard

import (
	"reflect"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Comparison is a path's routes at two times. Either is nil if the path had none by then.
type Comparison struct {
	Old, New *route.Trace
	Zones    []route.Zone
}

// Compare compares a path's routes at two times. If from is zero, the old one is that before the last change.
// Where a silent hop would hide a difference that the history shows, it is carried over from an earlier trace.
func (s *State) Compare(vp *VantagePoint, d routeset.Dest, from, to route.Time) (c Comparison, err error) {
	err = s.timelines(vp, []routeset.Dest{d}, reading{details: true}, func(_ routeset.Dest, t timeline) { c = t.compare(from, to) })
	return c, err
}

// sight is a trace as it is stored, and with all that was known of the route then.
type sight struct {
	stored *route.Trace
	known  route.Trace
}

func (t timeline) compare(from, to route.Time) Comparison {
	var old, next, last sight
	for i := range t {
		p := &t[i]
		if p.kind == asideRow {
			continue
		}
		p.Trace = p.attested()
		var zones []route.Zone
		if last.stored != nil {
			zones = route.Diff(last.known.Route, p.Route)
		}
		if from == 0 && len(zones) > 0 && p.At <= to {
			old = last
		}
		if last = (sight{&p.Trace, p.after(last.known.Route, zones)}); p.At <= from {
			old = last
		}
		if p.At <= to {
			next = last
		}
	}
	if from == 0 && old.stored == nil {
		old = next
	}
	if old.stored == nil || next.stored == nil {
		return Comparison{Old: old.stored, New: next.stored}
	}
	zones := route.Diff(old.known.Route, next.known.Route)
	if reflect.DeepEqual(zones, route.Diff(old.stored.Route, next.stored.Route)) {
		return Comparison{old.stored, next.stored, zones}
	}
	return Comparison{&old.known, &next.known, zones}
}

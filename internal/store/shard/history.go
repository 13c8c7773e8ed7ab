package shard

import (
	"encoding/binary"
	"fmt"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Step is one entry of a path's history: a trace that showed something that the one before did not.
type Step struct {
	Trace  route.Trace
	Source routeset.Source
	// Previous is the route before, or nil for the path's first.
	Previous *route.Trace
	// Zones is empty if the step only adds or loses detail, as when a silent hop answers.
	Zones []route.Zone
	Fate  FateKind
	Event event.ID
	// Aside marks a Mixed trace that was never taken for the path's route. It has no zones.
	Aside bool
}

// History returns a path's history by measurement time, oldest first.
func (s *State) History(vp *VantagePoint, d routeset.Dest) (steps []Step, err error) {
	err = s.Histories(vp, []routeset.Dest{d}, func(_ routeset.Dest, history []Step) { steps = history })
	return steps, err
}

// Histories visits the histories of many paths, which must be in order, in far fewer reads than one by one.
// To list the changes since a time, pass it TracedSince.
func (s *State) Histories(vp *VantagePoint, dests []routeset.Dest, visit func(routeset.Dest, []Step)) error {
	return s.timelines(vp, dests, reading{details: true}, func(d routeset.Dest, t timeline) { visit(d, t.steps()) })
}

// Current returns a path's current route with the details of its latest trace. Routes.Route is quicker, without them.
func (s *State) Current(vp *VantagePoint, d routeset.Dest) (route.Trace, bool, error) {
	held := currentOf(vp, d)
	if held == nil {
		return route.Trace{}, false, nil
	}
	trace := (&point{sample: *held, kind: witnessed}).attested()
	err := s.timelines(vp, []routeset.Dest{d}, reading{since: held.At, onlyThen: true, details: true}, func(_ routeset.Dest, t timeline) {
		if p := t.at(held.At); p.Route.Equal(held.Route) {
			trace = p.attested()
		}
	})
	return trace, err == nil, err
}

// RouteAt returns the latest route of a path that was measured at or before t.
func (s *State) RouteAt(vp *VantagePoint, d routeset.Dest, t route.Time) (trace route.Trace, ok bool, err error) {
	err = s.Traces(vp, []routeset.Dest{d}, t, true, func(_ routeset.Dest, found route.Trace, _ routeset.Source) { trace, ok = found, true })
	return trace, ok, err
}

// RoutesAt is RouteAt for many paths, which must be in order. It gives no details, and skips paths with no route then.
func (s *State) RoutesAt(vp *VantagePoint, dests []routeset.Dest, t route.Time, visit func(routeset.Dest, route.Trace)) error {
	return s.Traces(vp, dests, t, false, func(d routeset.Dest, trace route.Trace, _ routeset.Source) { visit(d, trace) })
}

// Traces is RoutesAt with each route's source and, if asked for, its details. At routeset.MaxTime it gives the latest.
func (s *State) Traces(vp *VantagePoint, dests []routeset.Dest, t route.Time, details bool, visit func(routeset.Dest, route.Trace, routeset.Source)) error {
	return s.traces(vp, dests, t, readFrom(t, details), visit)
}

func (s *State) traces(vp *VantagePoint, dests []routeset.Dest, t route.Time, how reading, visit func(routeset.Dest, route.Trace, routeset.Source)) error {
	how.pastRemovals = !how.details // with those, every day is read
	return s.timelines(vp, dests, how, func(d routeset.Dest, line timeline) {
		if p := line.at(t); p != nil && how.details {
			visit(d, p.attested(), p.source)
		} else if p != nil {
			visit(d, p.Trace, p.source)
		}
	})
}

// point is a sample with how it is known.
type point struct {
	sample
	kind rowKind
	// short and weighed are its row's, and borne says that our probes had seen where an import ends.
	short, weighed, borne bool
	afterthought
	// tier is set by sorted.
	tier tier
}

// attested returns the trace of a point that was read with details. If it is no longer known which hops that measured, none is claimed.
func (p *point) attested() route.Trace {
	if p.kind == witnessed && (p.source == routeset.Probed || p.source == routeset.ImportedInPart) && len(p.Details) == 0 {
		return reprise(p.Route, route.Trace{At: p.At})
	}
	return p.Trace
}

// timeline is all that is known of a path's routes, by time. The same trace may be in it more than once.
type timeline []point

// reading limits what timelines reads.
type reading struct {
	// since is the earliest time whose route is wanted. The first row of its day tells what came before.
	since route.Time
	// onlyTraced reads no rows for a path whose route in memory is as old as since.
	onlyTraced bool
	// onlyThen reads no day whose rows are all later than since. Most routes are weeks old, and each day costs a seek.
	onlyThen bool
	// pastRemovals reads the days before since too where a removal may have come between two rows. The later one then does not tell what came before.
	pastRemovals bool
	details      bool
	// closed is the version at which a round closed, if the history is wanted as it was then.
	closed uint64
}

// readFrom reads as little as tells the routes from t on. Their details may be in a row of any age.
func readFrom(t route.Time, details bool) reading {
	if details {
		return reading{details: true}
	}
	return reading{since: t, onlyTraced: true}
}

const (
	// maxGap is the most unwanted destinations that are read past, rather than start another scan.
	maxGap = 48
	maxRun = 1024
)

// timelines visits each of dests, which must be in order.
func (s *State) timelines(vp *VantagePoint, dests []routeset.Dest, how reading, visit func(routeset.Dest, timeline)) error {
	vp.warmPaths(dests[:min(len(dests), maxRun)])
	for len(dests) > 0 {
		n := 1
		for n < min(len(dests), maxRun) && dests[n]-dests[n-1] <= maxGap {
			n++
		}
		lines, err := s.readRun(vp, dests[:n], how)
		if err == nil && how.pastRemovals {
			err = s.readPastRemovals(vp, dests[:n], how.since, lines)
		}
		if err != nil {
			return fmt.Errorf("reading the history of %s: %w", vp.Name, err)
		}
		for i, d := range dests[:n] {
			if held := currentOf(vp, d); held != nil {
				lines[i] = append(lines[i], point{sample: *held, kind: witnessed})
			}
			visit(d, lines[i].asOf(how.closed).sorted())
		}
		dests = dests[n:]
	}
	return nil
}

func (s *State) readRun(vp *VantagePoint, dests []routeset.Dest, how reading) ([]timeline, error) {
	lines := make([]timeline, len(dests))
	wanted := func(d routeset.Dest) bool {
		measured, _ := vp.Routes.Times(d)
		return !how.onlyTraced || measured > how.since || measured == 0
	}
	first, last := slices.IndexFunc(dests, wanted), len(dests)-1
	if first < 0 {
		return lines, nil
	}
	for !wanted(dests[last]) {
		last--
	}
	from, _ := slices.BinarySearch(s.days, dayOf(how.since))
	for _, day := range s.days[from:] {
		if how.onlyThen && s.oldest[day] > how.since {
			continue
		}
		i := first
		var adopted route.Route // the path's latest, which a repeat on that day comes after
		err := s.scan(pathKey(day, vp, dests[first]), pathKey(day, vp, dests[last]+1), func(key, value []byte) error {
			for dests[i] < destOfKey(key) {
				i++
			}
			if dests[i] != destOfKey(key) || !wanted(dests[i]) {
				return nil
			}
			if kind, at := kindAndTime(key); kind == witnessed {
				packed, _ := binary.Uvarint(value) // most are empty
				lines[i] = append(lines[i], point{sample: sample{Trace: route.Trace{Route: adopted, At: at}}, kind: witnessed, afterthought: unpackAfterthought(packed)})
				return nil
			}
			r, err := s.decodeRow(key, value, how.details)
			if r.kind == adoptedRow {
				adopted = r.Route
			}
			p := point{sample: r.sample, kind: r.kind, short: r.short, weighed: r.weighed, borne: r.weighed && r.beside != nil, afterthought: r.afterthought}
			if lines[i] = append(slices.Grow(lines[i], 3), p); r.beside != nil {
				lines[i] = append(lines[i], point{sample: *r.beside, kind: witnessed, borne: p.borne})
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return lines, nil
}

// readPastRemovals reads every day for those paths whose route at a time the lines may lack.
func (s *State) readPastRemovals(vp *VantagePoint, dests []routeset.Dest, t route.Time, lines []timeline) error {
	skipped := len(s.days) > 0 && s.days[0] < dayOf(t)
	lagging := s.lagging(vp)
	var again []routeset.Dest
	for i, d := range dests {
		// A removal of format 1 was not noted, so a skipped day may have a later route than any from that time.
		measured, _ := vp.Routes.Times(d)
		p := lines[i].at(t)
		doubtful := p == nil || s.HasRows1() && (s.format1 || p.At <= s.lastTime1)
		if vp.past.removed.Contains(uint32(d)) || lagging.Contains(uint32(d)) || skipped && (measured > t || measured == 0) && doubtful {
			again = append(again, d)
		}
	}
	whole, err := s.readRun(vp, again, reading{})
	for i, line := range whole {
		at, _ := slices.BinarySearch(dests, again[i])
		lines[at] = line
	}
	return err
}

// at returns the route in force at a time, or nil.
func (t timeline) at(when route.Time) *point {
	for i := len(t) - 1; i >= 0; i-- {
		if t[i].At <= when && t[i].kind != asideRow {
			return &t[i]
		}
	}
	return nil
}

// steps leaves out the traces that showed nothing new.
func (t timeline) steps() []Step {
	var steps []Step
	var last *route.Trace
	var known route.Trace
	for i := range t {
		p := &t[i]
		step := Step{Trace: p.attested(), Source: p.source, Fate: p.fate, Event: p.event, Aside: p.kind == asideRow}
		if step.Aside {
			steps = append(steps, step)
			continue
		}
		if step.Previous = last; last != nil && p.fate != NoFate {
			step.Zones = route.Moves(known.Route, p.Route)
		} else if last != nil && !route.LacksRefusal(known.Route, p.Route) {
			step.Zones = route.Diff(known.Route, p.Route)
		}
		if last == nil || p.fate != NoFate || !last.Route.Equal(p.Route) {
			steps = append(steps, step)
		}
		last, known = &p.Trace, p.after(known.Route, step.Zones)
	}
	return steps
}

// after returns a point's trace with the hops that it missed carried over from the route before, given the zones in which they differ.
func (p *point) after(known route.Route, zones []route.Zone) route.Trace {
	if p.kind != lateRow && p.source == routeset.Probed {
		return p.Trace // that was done when it was stored
	}
	return route.Fill(known, p.Trace, zones)
}

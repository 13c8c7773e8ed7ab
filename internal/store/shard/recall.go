package shard

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/cutoff"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// Before cluster version 4 a spell was only in its path's history, which applying an entry may not read. So the leader goes through
// the paths once, and logs the spells that it finds. Until it has come to a path, readers replay that one's history.

// recall is how far it has come: to a path of a vantage point, or to the end at some time.
type recall struct {
	VP    int           `cbor:"1,keyasint,omitempty"`
	Dest  routeset.Dest `cbor:"2,keyasint,omitempty"`
	Done  bool          `cbor:"3,keyasint,omitempty"`
	Until route.Time    `cbor:"4,keyasint,omitempty"`
}

func (r recall) covers(vp *VantagePoint, d routeset.Dest) bool {
	return r.Done || vp.Index < r.VP || vp.Index == r.VP && d < r.Dest
}

// rest returns those of some paths that it has yet to come to.
func (r recall) rest(vp *VantagePoint, some func() *roaring.Bitmap) *roaring.Bitmap {
	if r.Done || vp.Index < r.VP {
		return roaring.New()
	}
	paths := some()
	if vp.Index == r.VP {
		paths.RemoveRange(0, uint64(r.Dest))
	}
	return paths
}

// needsHistory reports whether a spell that was never stored may have lasted beyond a time.
func (r recall) needsHistory(since route.Time) bool { return !r.Done || since < r.Until }

// Recalled has the spells of a vantage point's paths from one up to another, or to its last if To is zero.
type Recalled struct {
	VP   int           `cbor:"1,keyasint,omitempty"`
	From routeset.Dest `cbor:"2,keyasint,omitempty"`
	To   routeset.Dest `cbor:"3,keyasint,omitempty"`
	Cuts []recalledCut `cbor:"4,keyasint,omitempty"`
}

type recalledCut struct {
	_            struct{} `cbor:",toarray"`
	Dest         routeset.Dest
	Usual, Last  route.Route
	Heard        int
	Through      route.Time
	From, Traced route.Time
	Event        uint64
	Paused       bool
	// To is when it ended, if only an import and its checks show that.
	To route.Time
}

// One entry looks at so many paths, and reads so many histories. The shard is held meanwhile.
const recalledAtOnce, replayedAtOnce = 8192, 64

// Recall returns what the next entry should have as its Recalled, or nil. No result may be stored before that entry.
func (s *State) Recall() (*Recalled, error) {
	if s.recall.Done || s.recall.VP >= len(s.vps) || !s.Follows(roster.FourthVersion) {
		return nil, nil
	}
	vp, found := s.vps[s.recall.VP], &Recalled{VP: s.recall.VP, From: s.recall.Dest}
	var dests []routeset.Dest
	paths := roaring.Or(vp.Routes.Tracked(), vp.EverCut())
	paths.RemoveRange(0, uint64(found.From))
	looked := 0
	for d := range routeset.Dests(paths) {
		if looked++; looked > recalledAtOnce || len(dests) == replayedAtOnce {
			found.To = d
			break
		} else if vp.mayBeCut(d) {
			dests = append(dests, d)
		}
	}
	err := s.replay(vp, dests, s.now, func(d routeset.Dest, _ []cutoff.Spell, c *cut) {
		if c != nil {
			found.Cuts = append(found.Cuts, recalledCut{
				Dest: d, Usual: c.Usual.Route, Heard: c.Usual.Heard, Through: c.Usual.At, Last: c.Last, From: c.From, Traced: c.Traced, Event: c.Event, Paused: c.paused,
				To: vp.endOfReplayed(d, c),
			})
		}
	})
	if err != nil {
		return nil, err
	}
	return found, nil
}

// endOfReplayed returns the time of an import that had ended a spell and that checks have since agreed with, or zero.
// A history has no checks, and a path that agrees with its route is not traced.
func (v *VantagePoint) endOfReplayed(d routeset.Dest, c *cut) route.Time {
	held := currentOf(v, d)
	if _, checked := v.Routes.Times(d); held == nil || held.source == routeset.Probed || held.At <= c.Traced || checked <= held.At || v.questioned(d) {
		return 0
	}
	if route.ReachOf(c.Usual.Route, held.Route) != route.AsFar {
		return 0
	}
	return held.At
}

// mayBeCut goes by what is in memory. Before the second cluster version nothing noted that a path had been cut off.
func (v *VantagePoint) mayBeCut(d routeset.Dest) bool {
	var buf [route.MaxHops + 1]routeset.HopID
	if measured, _ := v.Routes.Times(d); measured == 0 {
		return v.everCut.has(d)
	}
	_, ending := v.Routes.HopIDs(d, buf[:0])
	if v.Routes.Source(d) != routeset.Probed {
		return v.everCut.has(d) || v.overImported.has(d) && ending.Stop().Broken()
	}
	return ending.Stop().Broken() || v.everCut.has(d) && ending.Stop() == route.Gap
}

func (a *applier) noteRecalled(r *Recalled) {
	if r == nil || a.recall.Done || r.VP != a.recall.VP || r.From != a.recall.Dest || r.VP >= len(a.vps) {
		return
	}
	vp := a.vps[r.VP]
	for _, c := range r.Cuts {
		usual := cutoff.Known{Route: c.Usual, Heard: c.Heard, At: c.Through}
		paused := c.Paused || !vp.Routes.Tracked().Contains(uint32(c.Dest))
		if vp.setCut(c.Dest, &cut{cutoff.Cut{Usual: usual, Last: c.Last, From: c.From, Traced: c.Traced, Event: c.Event}, paused}); len(c.Usual.Hops) > 0 {
			vp.everCut.add(c.Dest)
			vp.indexStored(c.Dest)
		}
		if c.To != 0 {
			a.endCut(vp, c.Dest, c.To)
			if held := currentOf(vp, c.Dest); held != nil && held.At == c.To { // our probes had got as far, so a further break is no guess
				vp.Routes.SetDepth(c.Dest, max(vp.Routes.Depth(c.Dest), vp.depthOfImport(c.Dest, held, usual, held.Route)))
			}
		}
	}
	if a.recall.Dest = r.To; r.To == 0 {
		a.recall.VP++
	}
	if a.recall.VP == len(a.vps) {
		a.recall = recall{Done: true, Until: a.now}
	}
}

// replay visits paths, which must be in order, with the spells in their histories. It has at least those that reach a time.
func (s *State) replay(vp *VantagePoint, dests []routeset.Dest, since route.Time, visit func(d routeset.Dest, past []cutoff.Spell, open *cut)) error {
	var older []routeset.Dest
	read := func(d routeset.Dest, line timeline) {
		var traces []cutoff.Trace
		for _, p := range line {
			if p.kind == asideRow || p.Mixed {
				continue
			}
			t := cutoff.Trace{Route: p.Route, At: p.At, Imported: p.source != routeset.Probed, Correcting: p.fate == Correction || p.fate == AwaitsFate}
			t.FilledIn = p.fate == NoFate && len(traces) > 0 && !traces[len(traces)-1].Stop.Broken() && alike(traces[len(traces)-1].Route, p.Route)
			if p.fate == InEvent {
				t.Event = uint64(p.event)
			}
			traces = append(traces, t)
		}
		if since != 0 && (len(traces) == 0 || traces[0].Stop != route.Reached || traces[0].Imported) {
			older = append(older, d)
		} else if past, open := cutoff.Replay(traces); open == nil {
			visit(d, past, nil)
		} else {
			visit(d, past, &cut{*open, len(vp.past.removalsOf(d, open.Traced, 0)) > 0 || !vp.Routes.Tracked().Contains(uint32(d))})
		}
	}
	if err := s.timelines(vp, dests, reading{since: since}, read); err != nil || len(older) == 0 {
		return err
	}
	slices.Sort(older)
	return s.replay(vp, older, 0, visit)
}

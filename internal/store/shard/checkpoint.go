package shard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// head is the part of a checkpoint that is written every time.
type head struct {
	Format     int                      `cbor:"1,keyasint"`
	Version    uint64                   `cbor:"2,keyasint"`
	Now        route.Time               `cbor:"3,keyasint"`
	RetainDays int                      `cbor:"4,keyasint"`
	Days       []day                    `cbor:"5,keyasint,omitempty"`
	VPs        []VantagePoint           `cbor:"6,keyasint,omitempty"`
	Varying    []varyingHop             `cbor:"7,keyasint,omitempty"`
	Lost       []varyingHop             `cbor:"52,keyasint,omitempty"`
	Undecided  []*waitingChange         `cbor:"8,keyasint,omitempty"`
	Ended      []byte                   `cbor:"9,keyasint,omitempty"`
	LastUndone route.Time               `cbor:"10,keyasint,omitempty"`
	Strays     map[event.ID][]ChangeKey `cbor:"11,keyasint,omitempty"`
	Sweep      sweepCursor              `cbor:"12,keyasint"`
	// ClusterVersion is absent for the first.
	ClusterVersion int `cbor:"21,keyasint,omitempty"`
	// Format1 says that no entry of a later format has been applied yet.
	Format1   bool               `cbor:"13,keyasint,omitempty"`
	LastTime1 route.Time         `cbor:"40,keyasint,omitempty"`
	LastDay1  day                `cbor:"14,keyasint,omitempty"`
	Watermark *Watermark         `cbor:"20,keyasint,omitempty"`
	Oldest    map[day]route.Time `cbor:"30,keyasint,omitempty"`
	Origin    origin             `cbor:"71,keyasint,omitzero"`
	Edited    uint64             `cbor:"31,keyasint,omitempty"`
	Excluded  *roaring.Bitmap    `cbor:"60,keyasint,omitzero"`
	Stirs     []stir             `cbor:"83,keyasint,omitempty"`
	Recall    recall             `cbor:"90,keyasint,omitzero"`
	Seal      seal               `cbor:"95,keyasint,omitzero"`
}

type varyingHop struct {
	Hop   route.Addr `cbor:"1,keyasint"`
	Until route.Time `cbor:"2,keyasint"`
	VP    route.VP   `cbor:"3,keyasint,omitempty"`
}

func listHops(hops map[SeenHop]route.Time) (list []varyingHop) {
	for _, h := range slices.SortedFunc(maps.Keys(hops), SeenHop.compare) {
		list = append(list, varyingHop{h.Hop, hops[h], h.VP})
	}
	return list
}

func mapHops(list []varyingHop) map[SeenHop]route.Time {
	hops := map[SeenHop]route.Time{}
	for _, v := range list {
		hops[SeenHop{v.VP, v.Hop}] = v.Until
	}
	return hops
}

// savedState is what the previous checkpoint held.
type savedState struct {
	version     uint64
	hops, dests int
	dropped     map[roundID]bool // ledgers that have left memory since
	ledgers1    []event.ID       // those that it held in format 1
}

const addrsPerChunk = 1 << 14

// The parts of a vantage point that follow its routes.
const (
	notesPart = len(routeset.Stored{}) + iota
	suspicionsPart
	coursesPart
	repliesPart
	droppedPart
	mixedPart
	turnsPart
	pathGapsPart
	overImportedPart
	everCutPart
	homecomingsPart
	cutsPart
	vpParts
)

// Checkpoint captures what changed since the previous checkpoint, or since Load. So every checkpoint
// must be written, all at once and in turn; after one that was not, only Load makes the state fit to use.
func (s *State) Checkpoint() func(kv.Writer) error {
	h := head{
		Format: formatVersion, Version: s.version, Now: s.now, RetainDays: s.retainDays, Days: slices.Clone(s.days), ClusterVersion: s.clusterVersion,
		Undecided: s.undecided.live(), LastUndone: s.lastUndone, Strays: maps.Clone(s.strays), Sweep: s.sweep, Format1: s.format1,
		LastDay1: s.lastDay1, LastTime1: s.lastTime1, Oldest: maps.Clone(s.oldest), Watermark: s.watermark, Edited: s.edited,
	}
	h.Ended, _ = s.ended.ToBytes() // writing to memory cannot fail
	if !s.excluded.IsEmpty() {
		h.Excluded = s.excluded
	}
	h.Origin, h.Stirs, h.Recall = s.origin, s.cloneStirs(), s.recall
	h.Seal = s.seal
	h.Varying, h.Lost = listHops(s.varying), listHops(s.lost)
	hops, dests := s.table.Numbered()
	writes := []func(kv.Writer){captureAddrs(hopsPrefix, hops, s.saved.hops), captureAddrs(destsPrefix, dests, s.saved.dests), s.captureLedgers()}
	for _, vp := range s.vps {
		h.VPs = append(h.VPs, VantagePoint{
			Name: vp.Name, Heard: vp.Heard, LastResult: vp.LastResult, Lease: vp.Lease.Clone(), Removed: vp.Removed, Discovered: vp.Discovered, Stops: vp.Stops, Own: vp.Own,
			Arrivals: vp.Arrivals, Closings: vp.Closings,
		})
		writes = append(writes, vp.capture())
	}
	s.saved = savedState{version: s.version, hops: len(hops), dests: len(dests), dropped: map[roundID]bool{}}
	return func(rows kv.Writer) error {
		value, err := codec.Marshal(h)
		if err != nil {
			return err
		}
		rows.Set([]byte(headKey), value)
		for _, write := range writes {
			write(rows)
		}
		return nil
	}
}

func captureAddrs(prefix string, addrs []route.Addr, saved int) func(kv.Writer) {
	return func(rows kv.Writer) {
		for chunk := saved / addrsPerChunk; saved < len(addrs) && chunk*addrsPerChunk < len(addrs); chunk++ {
			var w blob.Writer
			part := addrs[chunk*addrsPerChunk : min((chunk+1)*addrsPerChunk, len(addrs))]
			w.Len(len(part))
			for _, a := range part {
				w.Addr(a)
			}
			rows.Set(numberedKey(prefix, uint64(chunk)), w)
		}
	}
}

func (v *VantagePoint) capture() func(kv.Writer) {
	index, routes := v.Index, v.Routes.Checkpoint()
	parts := [vpParts]func() []byte{
		suspicionsPart: v.suspicions.capture(), pathGapsPart: v.pathGaps.capture(),
		droppedPart: v.past.dropped.capture(), mixedPart: v.past.mixed.capture(), turnsPart: v.past.captureTurns(),
		overImportedPart: v.overImported.capture(), everCutPart: v.everCut.capture(), homecomingsPart: v.homecomings.capture(),
		cutsPart: v.cuts.capture(),
	}
	if v.notes.unsaved {
		parts[notesPart] = (&notes{v.notes.doubts.clone(), v.notes.detoured.Clone(), v.notes.outdated.Clone(), true}).encode
	}
	if log := v.courses.log; v.courses.unsaved {
		parts[coursesPart] = func() []byte { return log }
	}
	if v.replies.unsaved {
		parts[repliesPart] = new(v.replies.clone()).encode
	}
	v.notes.unsaved, v.courses.unsaved, v.replies.unsaved = false, false, false
	return func(rows kv.Writer) {
		for part, value := range routes() {
			if value != nil {
				rows.Set(vpKey(index, part), value)
			}
		}
		for part, encode := range parts {
			if encode != nil {
				rows.Set(vpKey(index, part), encode())
			}
		}
	}
}

func (n *notes) encode() []byte {
	var w blob.Writer
	w.Bitmap(n.detoured)
	w.Bitmap(n.outdated)
	count := n.doubts.latest.Len()
	for _, earlier := range n.doubts.earlier.All() {
		count += len(earlier)
	}
	w.Len(count)
	var lastDest routeset.Dest
	var lastAt route.Time
	for d := range routeset.Dests(n.doubts.paths) {
		for _, x := range n.doubts.held(d, make([]doubt, 0, 4)) {
			w.Uint(uint64(d - lastDest))
			w.Int(int64(x.at - lastAt))
			w.Uint(uint64(x.hop))
			w.Uint(packManner(int(x.ttl), x.manner))
			lastDest, lastAt = d, x.at
		}
	}
	return w
}

func (n *notes) decode(value []byte, table *routeset.Table) error {
	in := blob.NewReader(value)
	n.detoured, n.outdated = in.Bitmap(), in.Bitmap()
	var d routeset.Dest
	var at route.Time
	for range in.Len() {
		d, at = d+routeset.Dest(in.Uint()), at+route.Time(in.Int())
		x := doubt{at: at, hop: routeset.HopID(in.Below(table.Hops()))}
		x.ttl, x.manner = unpackManner(in.Uint())
		n.doubts.add(d, x)
	}
	return in.End()
}

// Load replaces the state with the latest checkpoint in rows. Whatever was read from it before is then void.
func (s *State) Load(rows kv.Reader) error {
	frozenAtOnce, smallTree, unwatched := s.frozenAtOnce, s.smallTree, s.Unwatched
	*s = *New()
	s.rows, s.frozenAtOnce, s.smallTree, s.Unwatched = rows, frozenAtOnce, smallTree, unwatched
	value, err := rows.Get([]byte(headKey))
	if err == nil && value != nil {
		err = s.load(value)
	}
	if err != nil {
		return fmt.Errorf("loading a shard's checkpoint: %w", err)
	}
	return nil
}

func (s *State) load(value []byte) error {
	var h head
	err := codec.Unmarshal(value, &h)
	if h.Format > formatVersion || err == nil && h.Format < 1 {
		return fmt.Errorf("it has format version %d, and this program reads up to %d", h.Format, formatVersion)
	}
	if err == nil && h.Ended != nil {
		err = s.ended.UnmarshalBinary(h.Ended)
	}
	if err != nil {
		return err
	}
	s.clusterVersion, s.stirs, s.recall = h.ClusterVersion, h.Stirs, h.Recall
	s.watermark, s.lastDay1, s.lastTime1, s.edited = h.Watermark, h.LastDay1, h.LastTime1, h.Edited
	s.version, s.now, s.retainDays, s.days = h.Version, h.Now, h.RetainDays, h.Days
	s.lastUndone, s.sweep, s.format1 = h.LastUndone, h.Sweep, h.Format1 || h.Format == 1
	s.excluded, s.origin, s.seal = cmp.Or(h.Excluded, s.excluded), h.Origin, h.Seal
	maps.Copy(s.strays, h.Strays)
	maps.Copy(s.oldest, h.Oldest)
	s.varying, s.lost = mapHops(h.Varying), mapHops(h.Lost)
	s.remarkVarying()
	for _, w := range h.Undecided {
		s.undecided.add(w)
	}
	if err := cmp.Or(loadAddrs(s, hopsPrefix, s.table.AddHop), loadAddrs(s, destsPrefix, s.table.AddDest)); err != nil {
		return fmt.Errorf("its addresses: %w", err)
	}
	for i := range h.VPs {
		if err := s.loadVP(&h.VPs[i]); err != nil {
			return fmt.Errorf("vantage point %s: %w", h.VPs[i].Name, err)
		}
	}
	s.saved.version, s.saved.hops, s.saved.dests = s.version, s.table.Hops(), s.table.Dests()
	return s.loadLedgers()
}

func loadAddrs[ID any](s *State, prefix string, add func(route.Addr) ID) error {
	return s.scanPrefix(prefix, func(value []byte) error {
		in := blob.NewReader(value)
		for range in.Len() {
			add(in.Addr())
		}
		return in.End()
	})
}

func (s *State) loadVP(saved *VantagePoint) (err error) {
	vp := s.addVP(saved.Name)
	vp.Heard, vp.LastResult, vp.Lease, vp.Removed, vp.Discovered = saved.Heard, saved.LastResult, saved.Lease, saved.Removed, saved.Discovered
	vp.Own, vp.Arrivals, vp.Stops, vp.departures.floor = saved.Own, saved.Arrivals, saved.Stops, max(s.now, vp.LastResult)
	vp.Closings = saved.Closings
	var parts [vpParts][]byte
	for part := range parts {
		if parts[part], err = s.rows.Get(vpKey(vp.Index, part)); err != nil {
			return err
		}
	}
	if vp.Routes, err = routeset.Load(s.table, routeset.Stored(parts[:notesPart])); err != nil {
		return err
	}
	decoders := [vpParts]func([]byte) error{
		notesPart:      func(value []byte) error { return vp.notes.decode(value, s.table) },
		suspicionsPart: vp.suspicions.decode, coursesPart: vp.courses.load, repliesPart: vp.replies.decode,
		droppedPart: vp.past.dropped.decode, mixedPart: vp.past.mixed.decode, turnsPart: vp.past.decodeTurns, pathGapsPart: vp.pathGaps.decode,
		overImportedPart: vp.overImported.decode, everCutPart: vp.everCut.decode, homecomingsPart: vp.homecomings.decode,
		cutsPart: vp.loadCuts,
	}
	for part := notesPart; part < vpParts && err == nil; part++ {
		if parts[part] != nil {
			err = decoders[part](parts[part])
		}
	}
	vp.indexChanges(s.now)
	vp.indexStops()
	return err
}

package shard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/blob"
	"changewatch.dev/changewatch/internal/codec"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/kv"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/routeset"
)

// head is the part of a checkpoint that is written every time.
type head struct {
	Format     int              `cbor:"1,keyasint"`
	Version    uint64           `cbor:"2,keyasint"`
	Now        route.Time       `cbor:"3,keyasint"`
	RetainDays int              `cbor:"4,keyasint"`
	Days       []day            `cbor:"5,keyasint,omitempty"`
	VPs        []VantagePoint   `cbor:"6,keyasint,omitempty"`
	Varying    []varyingHop     `cbor:"7,keyasint,omitempty"`
	Undecided  []*waitingChange `cbor:"8,keyasint,omitempty"`
}

type varyingHop struct {
	Hop   route.Addr `cbor:"1,keyasint"`
	Until route.Time `cbor:"2,keyasint"`
}

// savedState is what the previous checkpoint held.
type savedState struct {
	version     uint64
	hops, dests int
	dropped     map[event.ID]bool // ledgers that have left memory since
}

const (
	addrsPerChunk = 1 << 14
	notesPart     = len(routeset.Stored{})
)

// Checkpoint captures what changed since the previous checkpoint, or since Load. So every checkpoint
// must be written, all at once and in turn; after one that was not, only Load makes the state fit to use.
func (s *State) Checkpoint() func(kv.Writer) error {
	h := head{
		Format: formatVersion, Version: s.version, Now: s.now, RetainDays: s.retainDays, Days: slices.Clone(s.days),
		Undecided: s.undecided.live(),
	}
	for _, hop := range slices.SortedFunc(maps.Keys(s.varying), route.Addr.Compare) {
		h.Varying = append(h.Varying, varyingHop{hop, s.varying[hop]})
	}
	hops, dests := s.table.Numbered()
	writes := []func(kv.Writer){captureAddrs(hopsPrefix, hops, s.saved.hops), captureAddrs(destsPrefix, dests, s.saved.dests), s.captureLedgers()}
	for _, vp := range s.vps {
		h.VPs = append(h.VPs, VantagePoint{Name: vp.Name, Heard: vp.Heard, LastResult: vp.LastResult, Lease: vp.Lease.Clone(), Removed: vp.Removed})
		writes = append(writes, vp.capture())
	}
	s.saved = savedState{s.version, len(hops), len(dests), map[event.ID]bool{}}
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

func (s *State) captureLedgers() func(kv.Writer) {
	values := map[event.ID][]byte{}
	for id := range s.saved.dropped {
		values[id] = nil
	}
	for _, l := range s.ledgers {
		if l.Version > s.saved.version {
			values[l.ID] = l.encode()
		}
	}
	return func(rows kv.Writer) {
		for _, id := range slices.Sorted(maps.Keys(values)) {
			if key := numberedKey(eventPrefix, uint64(id)); values[id] == nil {
				rows.Delete(key)
			} else {
				rows.Set(key, values[id])
			}
		}
	}
}

func (v *VantagePoint) capture() func(kv.Writer) {
	index, routes := v.Index, v.Routes.Checkpoint()
	var n notes
	if v.notes.unsaved {
		n = notes{v.notes.doubts.clone(), v.notes.detoured.Clone(), v.notes.outdated.Clone(), true}
		v.notes.unsaved = false
	}
	return func(rows kv.Writer) {
		for part, value := range routes() {
			if value != nil {
				rows.Set(vpKey(index, part), value)
			}
		}
		if n.unsaved {
			rows.Set(vpKey(index, notesPart), n.encode())
		}
	}
}

func (n *notes) encode() []byte {
	var w blob.Writer
	w.Bitmap(n.detoured)
	w.Bitmap(n.outdated)
	count := len(n.doubts.latest)
	for _, earlier := range n.doubts.earlier {
		count += len(earlier)
	}
	w.Len(count)
	var lastDest routeset.Dest
	var lastAt route.Time
	for _, d := range slices.Sorted(maps.Keys(n.doubts.latest)) {
		for _, x := range n.doubts.of(d, make([]doubt, 0, 4)) {
			w.Uint(uint64(d - lastDest))
			w.Int(int64(x.at - lastAt))
			w.Uint(uint64(x.hop))
			w.Uint(uint64(x.ttl))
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
		n.doubts.add(d, doubt{at, routeset.HopID(in.Below(table.Hops())), uint8(in.Uint())})
	}
	return in.End()
}

// Load replaces the state with the latest checkpoint in rows. Whatever was read from it before is then void.
func (s *State) Load(rows kv.Reader) error {
	*s = *New()
	s.rows = rows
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
	if h.Format != formatVersion && (err == nil || h.Format != 0) {
		return fmt.Errorf("it has format version %d, and this program reads %d", h.Format, formatVersion)
	}
	if err != nil {
		return err
	}
	s.version, s.now, s.retainDays, s.days = h.Version, h.Now, h.RetainDays, h.Days
	for _, v := range h.Varying {
		s.varying[v.Hop] = v.Until
	}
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
	vp.Heard, vp.LastResult, vp.Lease, vp.Removed = saved.Heard, saved.LastResult, saved.Lease, saved.Removed
	vp.departures.floor = max(s.now, vp.LastResult)
	var parts [notesPart + 1][]byte
	for part := range parts {
		if parts[part], err = s.rows.Get(vpKey(vp.Index, part)); err != nil {
			return err
		}
	}
	if vp.Routes, err = routeset.Load(s.table, routeset.Stored(parts[:notesPart])); err != nil || parts[notesPart] == nil {
		return err
	}
	return vp.notes.decode(parts[notesPart], s.table)
}

func (s *State) loadLedgers() error {
	err := s.scanPrefix(eventPrefix, func(value []byte) error {
		l, err := s.decodeLedger(value)
		if err != nil {
			return fmt.Errorf("the ledger of event %d: %w", l.ID, err)
		}
		if s.ledgers = append(s.ledgers, l); l.Closed {
			s.closed = append(s.closed, l)
			return nil
		}
		for vp, account := range l.Accounts() {
			vp.enter(l, account.In())
		}
		return nil
	})
	slices.SortStableFunc(s.closed, func(a, b *EventLedger) int { return cmp.Compare(a.ClosedAt, b.ClosedAt) })
	return err
}

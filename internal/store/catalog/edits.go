package catalog

import (
	"maps"
	"slices"
	"sort"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/edit"
)

// oldCommonKey names the setting in which format 1 kept the common list.
const oldCommonKey = "destinations"

// edits is the common list, and the changes that some shard may still lack. Readers may hold the slices, so no element is overwritten.
type edits struct {
	Common []route.Addr `cbor:"1,keyasint,omitempty"`
	Kept   []*edit.Edit `cbor:"2,keyasint,omitempty"`
	Last   uint64       `cbor:"3,keyasint,omitempty"`
	// Forgotten is the number of the last edit that is no longer kept.
	Forgotten uint64 `cbor:"4,keyasint,omitempty"`
	// Removals begin with the third cluster version.
	Removals *removals `cbor:"5,keyasint,omitempty"`
}

// removals are the forgotten edits after a number, less their additions. A shard that goes on from an old copy can learn what it lacks
// from what is wanted now. But nothing else tells a path that was removed from one that was imported, and is known only to the copy.
type removals struct {
	After uint64       `cbor:"1,keyasint,omitempty"`
	Kept  []*edit.Edit `cbor:"2,keyasint,omitempty"`
}

// removalsKept bounds their Size, and so holds them to some 16 MB.
const removalsKept = 1 << 20

// with leaves r as it is.
func (r removals) with(forgotten []*edit.Edit) *removals {
	r.Kept = slices.Clone(r.Kept)
	for _, e := range forgotten {
		rest := *e
		rest.Add, rest.Fresh = nil, 0
		// Bringing a vantage point back stays with its removal.
		rest.AddVPs = slices.DeleteFunc(slices.Clone(e.AddVPs), func(vp route.VP) bool { return !slices.Contains(e.Removed, vp) })
		if len(rest.Remove)+len(rest.RemoveVPs)+len(rest.AddVPs) > 0 {
			r.Kept = append(r.Kept, &rest)
		}
	}
	size := 0
	for i, e := range slices.Backward(r.Kept) {
		if size += e.Size(); size > removalsKept {
			return &removals{e.Number, slices.Clone(r.Kept[i+1:])}
		}
	}
	return &r
}

// Common returns the destinations that a new vantage point starts with, sorted. The slice may be kept.
func (s *State) Common() []route.Addr { return s.edits.Common }

// CommonIsOfFormat1 reports whether the common list is still as release 0.1.0 left it.
func (s *State) CommonIsOfFormat1() bool { return s.settings[oldCommonKey] != nil }

// LastEdit returns the number of the latest edit that is not forgotten, or zero.
func (s *State) LastEdit() uint64 {
	if len(s.edits.Kept) == 0 {
		return 0
	}
	return s.edits.Last
}

// ForgottenEdits returns the number of the latest edit that is forgotten, or zero. Only a shard that is new, emptied or salvaged can lack it.
func (s *State) ForgottenEdits() uint64 { return s.edits.Forgotten }

// Removals returns what the forgotten edits after some number removed, in order. The slice may be kept.
func (s *State) Removals() (after uint64, kept []*edit.Edit) {
	if r := s.edits.Removals; r != nil {
		return r.After, slices.Clip(r.Kept)
	}
	return s.edits.Forgotten, nil
}

// Edits returns those that are not forgotten, in order. The slice may be kept.
func (s *State) Edits() []*edit.Edit { return slices.Clip(s.edits.Kept) }

// EditsAfter returns the end of a list that is in order.
func EditsAfter(list []*edit.Edit, number uint64) []*edit.Edit {
	return list[sort.Search(len(list), func(i int) bool { return list[i].Number > number }):]
}

// CommonBefore returns the common list as it was before the latest edits, but for what a person has removed by those.
func CommonBefore(common []route.Addr, latest []*edit.Edit) []route.Addr {
	had := map[route.Addr]bool{}
	for _, e := range slices.Backward(latest) { // the first to name a destination tells
		if len(e.VPs) > 0 {
			continue
		}
		for i, dest := range e.Add {
			had[dest] = i >= e.Fresh
		}
		for _, dest := range e.Remove {
			had[dest] = e.Withdrawn
		}
	}
	var in, out []route.Addr
	for dest, was := range had {
		if was {
			in = append(in, dest)
		} else {
			out = append(out, dest)
		}
	}
	return without(merge(common, in), out)
}

// takeEdit returns the edit's number. That is no less than the time, so that numbers rise even past a shard that was salvaged
// from a later moment than the catalog.
func (s *State) takeEdit(e edit.Edit) uint64 {
	s.edits.Last = max(s.edits.Last+1, uint64(s.now))
	e.Number, e.Add, e.Removed = s.edits.Last, without(e.Add, e.Remove), nil
	everywhere := len(e.VPs) == 0 && len(e.Add)+len(e.Remove) > 0
	for _, name := range slices.Sorted(maps.Keys(s.rules.VPs)) {
		if s.rules.VPs[name].Removed && (everywhere || slices.Contains(e.AddVPs, name)) {
			e.Removed = append(e.Removed, name)
		}
	}
	if everywhere {
		s.edits.Common = merge(without(s.edits.Common, e.Remove), e.Add)
		delete(s.settings, oldCommonKey)
	}
	s.edits.Kept = append(s.edits.Kept, &e)
	return e.Number
}

func (s *State) forgetEdits(upTo uint64, keepRemovals bool) {
	if upTo == 0 {
		return
	}
	e, kept := &s.edits, EditsAfter(s.edits.Kept, upTo)
	after, earlier := s.Removals()
	if e.Removals = nil; keepRemovals {
		e.Removals = removals{after, earlier}.with(e.Kept[:len(e.Kept)-len(kept)])
	}
	e.Kept, e.Forgotten = slices.Clone(kept), max(e.Forgotten, upTo)
}

// adoptOldCommon takes the common list from format 1's setting, which lasts until the first edit of the list.
func (s *State) adoptOldCommon() error {
	data := s.settings[oldCommonKey]
	if data == nil {
		return nil
	}
	s.edits.Common = nil
	return codec.Unmarshal(data, &s.edits.Common)
}

// without leaves its arguments as they are.
func without(list, remove []route.Addr) []route.Addr {
	if len(remove) == 0 {
		return list
	}
	gone := make(map[route.Addr]bool, len(remove))
	for _, dest := range remove {
		gone[dest] = true
	}
	return slices.DeleteFunc(slices.Clone(list), func(dest route.Addr) bool { return gone[dest] })
}

// merge returns a sorted list with more addresses, and leaves its arguments as they are.
func merge(sorted, add []route.Addr) []route.Addr {
	all := make([]route.Addr, 0, len(sorted)+len(add))
	for _, dest := range slices.Compact(slices.SortedFunc(slices.Values(add), route.Addr.Compare)) {
		i, found := slices.BinarySearchFunc(sorted, dest, route.Addr.Compare)
		if all, sorted = append(all, sorted[:i]...), sorted[i:]; !found {
			all = append(all, dest)
		}
	}
	return append(all, sorted...)
}

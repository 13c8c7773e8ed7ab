package catalog

import (
	"maps"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/target"
)

// ListKey and SyncKey name the settings in which the configured list of destinations and the syncs keep their records.
const ListKey, SyncKey = "list/destinations", "bgp/destinations"

// AlertKey names the setting that has the targets of alerts. It begins at cluster version 3.
const AlertKey = "bgp/targets"

// Wanted returns who wants each destination, for reading only. It is nil until an entry has had Wants.
func (s *State) Wanted() *target.Book { return s.wanted }

// Passing returns the addresses that only an alert tracks.
func (s *State) Passing() (addrs []route.Addr) {
	var targets []string
	if stored := s.Setting(AlertKey); stored == nil || s.wanted == nil || codec.Unmarshal(stored, &targets) != nil {
		return nil
	}
	for _, text := range targets {
		if addr, err := route.ParseAddr(text); err == nil && s.wanted.Wants(addr).Passing() {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// source tells who made an entry by what it counts on.
func (e *Entry) source() target.Source {
	switch {
	case e.Guard != nil && e.Guard.Key == ListKey:
		return target.List
	case e.Guard != nil && e.Guard.Key == TurnKey:
		return target.Sync
	case e.Guard != nil && e.Guard.Key == AlertKey:
		return target.Alert
	}
	return target.Hand
}

// changeWants makes an edit for each set of vantage points that a listing affects, and returns the number of the last.
func (s *State) changeWants(by target.Source, l *Listing) (number uint64, warnings []string) {
	var w target.Warnings
	var edits []*edit.Edit
	byScope := map[target.Scope]*edit.Edit{{}: {}} // what is for no vantage point is dropped
	at := func(where target.Scope) *edit.Edit {
		if byScope[where] == nil {
			e := &edit.Edit{VPs: s.wanted.Listed(where), Wanted: true, Withdrawn: target.Withdraws(by, l.Remove)}
			if where.All {
				e.VPs, e.Except = nil, e.VPs
			}
			byScope[where], edits = e, append(edits, e)
		}
		return byScope[where]
	}
	var changed []route.Addr
	for _, effect := range s.wanted.Change(by, l.VPs, l.Add, l.Remove, &w) {
		adding, removing := at(effect.Add), at(effect.Remove)
		adding.Add, removing.Remove, changed = append(adding.Add, effect.Addr), append(removing.Remove, effect.Addr), append(changed, effect.Addr)
	}
	if s.relabel(changed); len(edits) == 0 {
		edits = append(edits, &edit.Edit{}) // for the caller to wait for
	}
	for _, e := range edits {
		if len(e.VPs) == 0 {
			s.putFreshFirst(e)
		}
		number = s.takeEdit(*e)
	}
	return number, w.Sentences()
}

func (s *State) putFreshFirst(e *edit.Edit) {
	var fresh, known []route.Addr
	for _, dest := range e.Add {
		if s.isCommon(dest) {
			known = append(known, dest)
		} else {
			fresh = append(fresh, dest)
		}
	}
	e.Add, e.Fresh = append(fresh, known...), len(fresh)
}

// relabel brings the labels of some destinations in line with their wants.
func (s *State) relabel(dests []route.Addr) {
	var labels []Labelled
	var gone []route.Addr
	for _, dest := range dests {
		wants := s.wanted.Wants(dest)
		if _, retired := s.retired[dest]; wants == nil && !retired {
			gone = append(gone, dest)
		} else if its := wants.Labels(); wants != nil && (retired || !maps.Equal(its, s.labels[dest])) {
			labels = append(labels, Labelled{dest, its})
		} else if len(its) > 0 {
			s.labels[dest] = its // so that only one copy is kept
		}
	}
	s.label(labels)
	s.retire(gone)
}

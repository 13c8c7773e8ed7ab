package catalog

import (
	"maps"
	"slices"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/edit"
	"changewatch.dev/changewatch/internal/store/target"
)

// Listing changes destinations by their prefixes. Their addresses are found as it is applied, so that two calls which
// cross cannot give one address to two prefixes.
type Listing struct {
	// VPs are as in an edit, and so is that Remove wins over Add.
	VPs    []route.VP   `cbor:"1,keyasint,omitempty"`
	Add    []target.Row `cbor:"2,keyasint,omitempty"`
	Remove []target.Row `cbor:"3,keyasint,omitempty"`
}

// Targets returns the listed prefixes, for reading only.
func (s *State) Targets() target.Index {
	if s.wanted != nil {
		return s.wanted
	}
	return s.targets
}

// edit returns the number that it gives an edit.
func (s *State) edit(e *edit.Edit, labels []Labelled) uint64 {
	number := s.takeEdit(*e)
	if s.wanted != nil {
		s.relabel(s.wanted.Forget(e.RemoveVPs))
	}
	s.unlabel(e)
	if s.label(labels); len(e.VPs) == 0 {
		s.retire(e.Remove)
	}
	for _, dest := range e.Remove {
		if s.targets.MarkPartial(dest); len(e.VPs) == 0 {
			s.targets.Release(dest)
		}
	}
	return number
}

// takeListing is changeWants as the first cluster version has it.
func (s *State) takeListing(l *Listing) (number uint64, warnings []string) {
	var w target.Warnings
	var labels []Labelled
	e, listed := &edit.Edit{VPs: l.VPs}, make([]bool, len(l.Add))
	for i, r := range l.Add {
		if owner, _ := s.targets.Owner(r.First()); r.Bare && owner == r.Prefix {
			s.targets.Release(r.First()) // it need no longer be kept apart
		}
		_, listed[i] = s.targets.Owner(r.First())
	}
	targets, moves := s.targets.Add(l.Add, len(l.VPs) > 0, s.tracks, &w)
	for i, r := range l.Add {
		dest := targets[i]
		if !dest.Answers() {
			continue
		}
		// A bare address and a prefix that came in separate calls may be meant as one destination, or as two.
		shared := r.Bare && listed[i] || !r.Fixed() && !listed[i] && dest == r.First()
		if shared && s.labelled(dest) && !maps.Equal(s.labels[dest], r.Labels) && (len(l.VPs) == 0 || len(r.Labels) > 0) {
			owner, _ := s.targets.Owner(dest)
			w.Addf("%v and %v are one destination, whose labels are now replaced. To track both, add them in one list.", owner, dest)
		}
		if e.Add = append(e.Add, dest); len(r.Labels) > 0 {
			labels = append(labels, Labelled{dest, r.Labels})
		}
	}
	s.move(moves, e)
	for _, r := range l.Remove {
		if dest, own := s.targets.Of(r); own {
			if e.Remove = append(e.Remove, dest); !r.Fixed() && s.tracks(dest) && !s.targets.OnlyFor(r.Prefix, dest) {
				w.Addf("%v was listed as an address, and is removed as the target of %v. Add it again to keep it.", dest, r)
			}
		} else {
			owner, _ := s.targets.Owner(dest)
			w.Addf("%v is not listed. %v stays, since it is probed for %v.", r, dest, owner)
		}
	}
	return s.edit(e, labels), w.Sentences()
}

// move gives prefixes their new targets at every vantage point, ahead of the edit that displaces them.
func (s *State) move(moves []target.Move, next *edit.Edit) {
	if len(moves) == 0 {
		return
	}
	var e edit.Edit
	var labels []Labelled
	for _, m := range moves {
		if !m.Shared {
			e.Remove = append(e.Remove, m.From)
		}
		if m.To.Answers() {
			e.Add, labels = append(e.Add, m.To), append(labels, Labelled{m.To, s.labels[m.From]})
		}
	}
	// An address that only changes hands keeps its routes.
	if e.Remove = without(e.Remove, e.Add); len(next.VPs) == 0 {
		e.Remove = without(e.Remove, next.Add)
	}
	s.edit(&e, labels)
}

// tracks misses a destination that has no labels and is at some vantage points only.
func (s *State) tracks(dest route.Addr) bool { return s.isCommon(dest) || s.labelled(dest) }

func (s *State) isCommon(dest route.Addr) bool {
	_, common := slices.BinarySearchFunc(s.edits.Common, dest, route.Addr.Compare)
	return common
}

func (s *State) labelled(dest route.Addr) bool {
	_, retired := s.retired[dest]
	return s.labels[dest] != nil && !retired
}

package catalog

import (
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/edit"
)

// Labelled is a destination and its labels.
type Labelled struct {
	Dest   route.Addr        `cbor:"1,keyasint"`
	Labels map[string]string `cbor:"2,keyasint,omitempty"`
}

// Labels returns a destination's labels, for reading only.
func (s *State) Labels(dest route.Addr) map[string]string { return s.labels[dest] }

// LabelsEdition stands for all labels as they are at one time.
type LabelsEdition struct{ _ byte }

// LabelsEdition returns a pointer that changes whenever a label may have. It may be kept.
func (s *State) LabelsEdition() *LabelsEdition { return s.edition }

func (s *State) label(changes []Labelled) {
	if len(changes) > 0 {
		s.edition = &LabelsEdition{}
	}
	for _, l := range changes {
		delete(s.retired, l.Dest)
		if s.labels[l.Dest] = l.Labels; len(l.Labels) == 0 {
			delete(s.labels, l.Dest)
		}
	}
	s.weights = s.weights.with(changes)
	s.relabelWatchlist(changes)
}

// unlabel takes the old labels off the destinations that an edit adds. An edit for some vantage points only says nothing
// of the labels that others go by.
func (s *State) unlabel(e *edit.Edit) {
	var bare []Labelled
	for _, dest := range e.Add {
		if _, retired := s.retired[dest]; s.labels[dest] != nil && (retired || len(e.VPs) == 0) {
			bare = append(bare, Labelled{Dest: dest})
		}
	}
	s.label(bare)
}

// retire notes that destinations have their labels only for the sake of past events.
func (s *State) retire(removed []route.Addr) {
	for _, dest := range removed {
		if s.labels[dest] != nil {
			s.retired[dest] = s.now
		}
	}
}

// pruneLabels frees those of the destinations that were removed before a time.
func (s *State) pruneLabels(before route.Time) {
	var gone []Labelled
	for dest, at := range s.retired {
		if at < before {
			gone = append(gone, Labelled{Dest: dest})
		}
	}
	s.label(gone)
}

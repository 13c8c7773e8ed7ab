package catalog

import (
	"changewatch.dev/changewatch/internal/route"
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

// Retired reports whether a destination has been removed, and has its labels only for the sake of past events.
func (s *State) Retired(dest route.Addr) bool { return s.retired[dest] != 0 }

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
}

func (s *State) retire(removed, returned []route.Addr) {
	for _, dest := range returned {
		delete(s.retired, dest)
	}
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

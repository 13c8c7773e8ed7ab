package digest

import (
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/route"
)

func TestAPathIsNotDarkWhileItIsRemoved(t *testing.T) {
	s := story{Round: Round{Began: second(0), Now: second(600)}}
	s.add(2, dark, turn{5, dark})
	s.add(3, dark, turn{5, dark}, turn{300, dark})
	s.add(10, dark, turn{5, dark})
	s.add(10, dark)
	for i := 2; i < len(s.Trails); i++ {
		s.Trails[i].Removals = []route.Time{second(60)}
	}
	sample, err := Read(s.paths)
	if err != nil {
		t.Fatal(err)
	}
	sample.Follow(s.Round)
	want := []Phase{{From: second(0), Dark: 25}, {From: second(60), Dark: 2}, {From: second(300), Dark: 5}}
	if got := sample.Phases(25, nil); !slices.Equal(got, want) || sample.Impact(25).GetUnreachable() != 5 {
		t.Errorf("the phases are %v, and the impact is %v", got, sample.Impact(25))
	}
	if most := sample.AtMost(); most.Impact(25).GetUnreachable() != 5 {
		t.Errorf("at most the impact is %v", most.Impact(25))
	}
	if sample.AtWorst(); sample.Impact(25).GetUnreachable() != 25 {
		t.Errorf("at its worst the impact is %v", sample.Impact(25))
	}
}

package pool

import (
	"testing"

	"changewatch.dev/changewatch/internal/plan/belief"
	"changewatch.dev/changewatch/internal/plan/cause"
)

func TestAnOriginsCellThatHasPlainlyStaleImportsOpensNoEvent(t *testing.T) {
	p, call := New(Config{}, nil, 0, 0), &rollCall{Call: &Call{}, sighting: Sighting{Imported: true}}
	for excused, want := range []bool{true, false} {
		e := estimate{Cell: cause.Cell{Origin: 1}, count: belief.Count{Moved: 5}, excused: excused}
		if p.sound(call, e, Votes{Came: 30, Old: 25}) != want {
			t.Errorf("with %d excused, it is sound: %t", excused, !want)
		}
	}
}

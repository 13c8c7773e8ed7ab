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

func TestStaleImportsOpenNoEventThoughTheFirstRouteWasMeasured(t *testing.T) {
	p, call := New(Config{}, nil, 0, 0), &rollCall{Call: &Call{}}
	if p.sound(call, estimate{Cell: cause.Cell{Origin: 1}, count: belief.Count{Moved: 14, Stayed: 2}, lone: 13}, Votes{}) {
		t.Error("it is sound, though nearly all that have moved were alone in their origin")
	}
}

func TestASmallShareOfAnOriginsImportsOpensNoEvent(t *testing.T) {
	p, call := New(Config{}, nil, 0, 0), &rollCall{Call: &Call{}, sighting: Sighting{Imported: true}}
	for moved, want := range map[float64]bool{30: false, 200: true} {
		e := estimate{Cell: cause.Cell{Origin: 1}, count: belief.Count{Moved: 11, Stayed: 34}, paths: 440, moved: moved}
		if p.sound(call, e, Votes{Came: 30, Old: 25}) != want {
			t.Errorf("with %.0f of 440 moved, it is sound: %t", moved, !want)
		}
	}
}

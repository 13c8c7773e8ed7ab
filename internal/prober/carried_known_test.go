//go:build knownissues

package prober

import "testing"

func TestARemapSeesASecondChangeOfTheSameLength(t *testing.T) {
	w, truth := warmWorld(t), path("A B C x E F G H I y K L Z")
	w.answer = along(truth)
	if got := w.measure(remap(path("A B C D E F G H I J K L Z"), 4)); !got.Route.Equal(truth) {
		t.Errorf("got %v, want %v", got.Route, truth)
	}
}

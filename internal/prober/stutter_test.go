package prober

import "testing"

func TestARemapOfADoubledHopCarriesNothing(t *testing.T) {
	w, truth := warmWorld(t), path("A B C x y z F G Z")
	w.answer = along(truth)
	if got := w.measure(remap(path("A B C D E F F Z"), 4)); !got.Route.Equal(truth) {
		t.Errorf("got %v, want %v", got.Route, truth)
	}
}

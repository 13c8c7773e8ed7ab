package term

import (
	"slices"
	"testing"
	"time"
)

func TestJobsThatEachOutlastTheSliceAllGetOne(t *testing.T) {
	clock := time.Hour
	term := Term{OnPause: func() time.Duration { return clock }}
	for name, outlast := range map[string]func(){
		"by work": func() { term.Worked(slice) },
		"by time": func() { term.Pause(); clock += sliceTime; term.Pause() },
	} {
		var turn int
		var served []int
		for range 4 {
			term.BeginSlice()
			for i := range term.InTurn(&turn, 4) {
				if i != 1 && term.HasTime() {
					served = append(served, i)
					outlast()
				}
			}
		}
		if !slices.Equal(served, []int{0, 2, 3, 0}) {
			t.Errorf("%s: the slices went to %v", name, served)
		}
	}
}

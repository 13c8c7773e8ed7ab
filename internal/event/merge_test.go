package event_test

import (
	"testing"

	"changewatch.dev/changewatch/internal/event"
)

// The first event is the larger, but by now it has only stragglers left to find.
func TestALaterEventThatProvesAlikeIsMergedOnlyIfItIsASliver(t *testing.T) {
	for size, want := range map[int]int{20: 1, 3000: 2} {
		d := newDesk(t)
		first := d.see(linkDown...)
		d.poll(first, 0, 10_000, 0, 0)
		d.wait(20 * second)
		s := sighting("bos", d.now, elsewhere)
		s.Size = size
		later := d.tell(s)
		for _, change := range linkDown {
			s = sighting("bos", d.now, change)
			s.Of, s.Typical = later, true
			d.tell(s)
		}
		if d.want(first, event.Open, 1); d.live() != want {
			t.Errorf("with a later event of %d paths there are %d events, want %d", size, d.live(), want)
		}
	}
}

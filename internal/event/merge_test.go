package event_test

import (
	"slices"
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

// ofOrigin returns a change that triage has seen at one origin only.
func ofOrigin(d *desk, change, novel string) event.Sighting {
	s := sighting("ams", d.now, change)
	s.Wide, s.Novel = false, hops(novel)
	return s
}

func TestOriginsThatJoinOneNewLinkAreOneWideEvent(t *testing.T) {
	d := newDesk(t)
	first := d.tell(ofOrigin(d, "a1 b1 b2 X1 > a1 n1 X1", "n1"))
	d.wait(second)
	later := d.tell(ofOrigin(d, "a1 c1 c2 Y1 > a1 n1 n2 Y1", "n1 n2"))
	if d.live() != 1 || d.Get(later).Origin != 0 || d.Get(first).Into != later {
		t.Errorf("there are %d events, and the later has origin %d", d.live(), d.Get(later).Origin)
	}
}

func TestAnOriginsInnerChangeAndItsNewBorderAreTwoEvents(t *testing.T) {
	d := newDesk(t)
	inner := d.tell(ofOrigin(d, "a1 b1 X2 X1 > a1 b1 X3 X1", ""))
	d.wait(second)
	if border := d.tell(ofOrigin(d, "c1 d1 X4 X5 > c1 e1 X4 X5", "")); border == inner {
		t.Error("they are one event")
	}
}

func TestAShownEventThatIsMergedIntoAHiddenOneShowsIt(t *testing.T) {
	d := newDesk(t)
	shown := d.tell(ofOrigin(d, linkDown[0], ""))
	d.wait(10 * second)
	d.want(shown, event.Open, 1)
	wide := d.see(linkDown[1])
	d.want(shown, event.Merged, 1)
	d.want(wide, event.Open, 1)
}

func TestAYoungEventThatGrowsWithItsCauseUnchangedKeepsItsID(t *testing.T) {
	d := newDesk(t)
	id := d.see(linkDown...)
	for _, paths := range []int{2000, 2000, 2000, 2000, 2000, 20_000, 200_000} {
		d.poll(id, 0, paths, 0, 0)
		d.wait(2 * second)
	}
	d.want(id, event.Open, 1)
}

func TestCountsAreTheSumOfEachShardsLatest(t *testing.T) {
	d := newDesk(t)
	id := d.see(linkDown...)
	count := func(shard int, c event.Count) {
		d.Absorb(d.now, event.Report{Shard: shard, Tallies: []event.Tally{{Event: id, Round: 1, Counts: []event.Count{c}}}}, asOf)
	}
	count(0, event.Count{Hop: hop("b2"), Absent: 3})
	count(1, event.Count{Hop: hop("b2"), Absent: 5})
	count(0, event.Count{Hop: hop("b2"), Absent: 9})
	count(2, event.Count{Hop: hop("b2"), Present: 1})
	if got, want := d.Get(id).Counts, []event.Count{{Hop: hop("b2"), Absent: 14, Present: 1}}; !slices.Equal(got, want) {
		t.Errorf("the counts are %v, want %v", got, want)
	}
}

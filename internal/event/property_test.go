package event_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/codec"
	"changewatch.dev/changewatch/internal/event"
	"changewatch.dev/changewatch/internal/route"
)

// call is one report, and the time that passes before it.
type call struct {
	after  time.Duration
	report event.Report
}

// drawCalls draws from so few hops that changes often overlap, undo and repeat each other.
func drawCalls(t *rapid.T) []call {
	stretch := rapid.SampledFrom([]string{"b1", "b2", "b1 b2", "b3 c1", "c1", "c2 d1", "d1", "d2", "10.0.0.1"})
	pauses := rapid.SampledFrom([]time.Duration{0, 0, second, 5 * second, time.Minute, event.SettleAfter})
	calls, now := make([]call, rapid.IntRange(1, 40).Draw(t, "calls")), dawn
	for i := range calls {
		c := &calls[i]
		c.after, c.report.Shard = pauses.Draw(t, "pause"), rapid.IntRange(0, 1).Draw(t, "shard")
		now = now.Add(c.after)
		id := event.ID(rapid.IntRange(0, 3).Draw(t, "event"))
		if rapid.IntRange(0, 2).Draw(t, "kind") == 0 {
			c.report.Tallies = []event.Tally{{
				Event: id, Round: rapid.IntRange(1, 2).Draw(t, "round"), Paths: rapid.IntRange(1, 100).Draw(t, "paths"),
				Back: rapid.IntRange(0, 3).Draw(t, "back"), Away: rapid.IntRange(0, 1).Draw(t, "away"), Stirred: now,
				Notes: []event.Note{{Dest: hop("X1"), Age: uint16(i), Moved: true}}, Dead: hops(stretch.Draw(t, "dead")),
			}}
			continue
		}
		dest := rapid.SampledFrom([]string{"X1", "Y1", "Z1"}).Draw(t, "destination")
		end := rapid.SampledFrom([]string{dest, dest, dest, "dark"}).Draw(t, "end")
		old := stretch.Draw(t, "old")
		detour := stretch.Filter(func(s string) bool { return s != old }).Draw(t, "new")
		s := sighting(rapid.SampledFrom([]route.VP{"ams", "bos"}).Draw(t, "vp"), now.Add(-time.Duration(rapid.IntRange(0, 9).Draw(t, "age"))*second),
			fmt.Sprintf("a1 %s %s > a1 %s %s", old, dest, detour, end))
		s.Of, s.Wide = id, rapid.Bool().Draw(t, "wide")
		c.report.Sightings = []event.Sighting{s}
	}
	return calls
}

func (c call) apply(b *event.Book, now *route.Time) []event.ID {
	if *now = now.Add(c.after); b.Due(*now) {
		b.Tick(*now)
	}
	return b.Absorb(*now, c.report, asOf)
}

func encode(t *rapid.T, v any) []byte {
	data, err := codec.Marshal(v)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestRestoredBookBehavesAsTheOriginal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		original, restored, now := event.NewBook(), event.NewBook(), dawn
		for i, c := range drawCalls(t) {
			data, then := encode(t, restored), now
			restored = event.NewBook()
			if err := codec.Unmarshal(data, restored); err != nil {
				t.Fatal(err)
			}
			if !slices.Equal(c.apply(original, &now), c.apply(restored, &then)) || !bytes.Equal(encode(t, original), encode(t, restored)) {
				t.Fatalf("they differ after call %d", i)
			}
		}
	})
}

func TestSnapshotsNeverChangeAndSinceMissesNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		book, now := event.NewBook(), dawn
		held, copied := map[*event.Event][]byte{}, map[event.ID][]byte{}
		for i, c := range drawCalls(t) {
			version := book.Version()
			c.apply(book, &now)
			for _, e := range book.Since(version) {
				held[e], copied[e.ID] = encode(t, e), encode(t, e)
			}
			for _, e := range book.All() {
				if !bytes.Equal(copied[e.ID], encode(t, e)) {
					t.Fatalf("call %d changed event %d, and Since does not say so", i, e.ID)
				}
			}
		}
		for e, was := range held {
			if !bytes.Equal(was, encode(t, e)) {
				t.Fatalf("version %d of event %d was modified", e.Version, e.ID)
			}
		}
	})
}

// Shards rely on these when they follow an event from one snapshot to the next.
func TestEventsOnlyMoveForward(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		book, now := event.NewBook(), dawn
		for _, c := range drawCalls(t) {
			before := book.All()
			for _, id := range c.apply(book, &now) {
				if e := book.Get(id); !e.Status.Live() && e.Status != event.Undone {
					t.Fatalf("a sighting went to event %d, which is %s", id, e.Status)
				}
			}
			for _, was := range before {
				is := book.Get(was.ID)
				switch {
				case is.Status.Live() != (is.Closed == 0), is.FirstSeen > is.Began, (is.Status == event.Merged) != (is.Into != 0), is.Into == is.ID:
					t.Fatalf("the event contradicts itself: %+v", is)
				case is.Round < was.Round, was.Status > event.Undone && is != was, was.Status == event.Undone && is != was && is.Round == was.Round:
					t.Fatalf("the event went from %+v to %+v", was, is)
				case is.Status == event.Merged && is.Opened != 0 && book.Get(is.Into).Opened == 0:
					t.Fatalf("event %d was shown, but the one that it was merged into was not", is.ID)
				case is.Round == was.Round && !extends(is.Leads, was.Leads), is.Round == was.Round && is.Status.Live() && !extends(is.Notes, was.Notes):
					t.Fatalf("leads or notes were lost from %+v to %+v", was, is)
				}
			}
		}
	})
}

func extends[T comparable](list, start []T) bool {
	return len(list) >= len(start) && slices.Equal(list[:len(start)], start)
}

func TestResentReportMakesNoEventAndCountsNoPathTwice(t *testing.T) {
	total := func(b *event.Book) (n [2]int) {
		for _, e := range b.All() {
			if e.Status != event.Merged {
				n[0], n[1] = n[0]+e.Round, n[1]+e.Paths
			}
		}
		return n
	}
	rapid.Check(t, func(t *rapid.T) {
		book, now := event.NewBook(), dawn
		for i, c := range drawCalls(t) {
			c.apply(book, &now)
			once := total(book)
			// It may show two events to be one, so the totals can fall.
			if book.Absorb(now, c.report, asOf); total(book)[0] > once[0] || total(book)[1] > once[1] {
				t.Fatalf("sending call %d again took the rounds and paths from %v to %v", i, once, total(book))
			}
		}
	})
}

package shard

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/detour"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// releasedSample is a shard as 78dd322 stored it. journal/facts says how the samples were made.
type releasedSample struct {
	Log [][]byte
	// Stops are the rows of replicas that made their last checkpoint at different entries.
	Stops [][][2][]byte
	// Events are the catalog's, and Answers what that release said after the last entry.
	Events  []*event.Event
	Answers []string
	// Routes has each path of each event, with both routes in full. Only one sample has it.
	Routes []string
}

func readReleased[T any](t *testing.T, name string) (sample T) {
	f := newFixture(t)
	data, err := os.ReadFile("testdata/" + name)
	f.ok(err)
	in := blob.NewReader(data)
	f.ok(codec.Unmarshal(new(in.Compressed(blob.Trusted)).Rest(), &sample))
	return sample
}

// replicas starts one from each stop. Every other one makes a checkpoint of its own, and restarts, before its log's end.
func (s releasedSample) replicas(t *testing.T) (all []*fixture) {
	for i, rows := range s.Stops {
		f := newFixture(t)
		for _, row := range rows {
			f.rows.Set(row[0], row[1])
		}
		f.ok(f.Load(f.rows))
		for n, entry := range s.Log[f.Version():] {
			_, err := f.Apply(entry, f.rows)
			if f.ok(err); i%2 == 1 && n == 3 {
				f.restart()
			}
		}
		f.seq, all = 1<<20, append(all, f)
	}
	return all
}

// released prints what the sample's Answers hold.
func (f *fixture) released(events []*event.Event) string {
	var b strings.Builder
	for _, vp := range f.VPs() {
		for d := range routeset.Dests(vp.Routes.Tracked()) {
			fmt.Fprintln(&b, vp.Name, d, vp.Staleness(d, vp.Heard))
			steps, err := f.History(vp, d)
			f.ok(err)
			for _, step := range steps {
				fmt.Fprintln(&b, step.Trace, step.Fate, step.Event)
			}
		}
	}
	for _, e := range events {
		l, err := f.Ledger(e.ID, 0)
		f.ok(err)
		for vp, acc := range l.Accounts() {
			view := EventView{Event: e, Ledger: l, Lookup: lookup(events...)}
			f.ok(f.EventPaths(view, vp, slices.Collect(routeset.Dests(acc.In())), func(p EventPath) {
				fmt.Fprintln(&b, e.ID, l.Round, vp.Name, p.Dest, p.State, p.Old.At, p.New.At)
			}))
		}
	}
	return b.String()
}

// The sample is of a real server that was stopped in the second round of a flap.
func TestAReleasedServersShardOpensWholeAndGoesOn(t *testing.T) {
	sample := readReleased[releasedSample](t, "format1-server.zst")
	for _, f := range sample.replicas(t) {
		want := strings.Join(sample.Answers, "")
		f.want(f.released(sample.Events), want)
		f.apply(Entry{})
		f.restart()
		f.want(f.released(sample.Events), want)

		open := f.Event(1)
		f.update(EventUpdate{ID: 1, Round: 2, Close: event.Undone})
		for vp, acc := range open.Accounts() {
			for d := range routeset.Dests(acc.Paths(ledger.Changed)) {
				if vp.Staleness(d, vp.Heard) == Fresh {
					t.Fatalf("the detour from %s to %d is current after the undo", vp.Name, d)
				}
			}
		}
		f.apply(Entry{Now: f.now.Add(2 * lingerFor)})
		f.restart()
		for round := 1; round <= 2; round++ {
			l, err := f.Ledger(1, round)
			f.ok(err)
			reported := 0
			for _, acc := range l.Accounts() {
				reported += acc.Counts().Reported()
			}
			f.want([]any{l.inRows, l.ClosedAs, reported > 80, reported == l.Counts.Reported()}, "[true undone true true]")
		}
	}
}

// wantRoutes compares the paths of the events that are picked with what the release served.
func (f *fixture) wantRoutes(sample releasedSample, events []*event.Event, picked func(*event.Event) bool) {
	f.t.Helper()
	want := sample.Routes
	for _, e := range sample.Events {
		l, err := f.Ledger(e.ID, e.Round)
		f.ok(err)
		for vp, acc := range l.Accounts() {
			view := EventView{Event: e, Ledger: l, Lookup: lookup(events...), Details: true}
			f.ok(f.EventPaths(view, vp, slices.Collect(routeset.Dests(acc.In())), func(p EventPath) {
				if picked(e) {
					f.want(fmt.Sprintln(e.ID, vp.Name, p.Dest, p.State, p.Old.Route, p.Old.At, p.Old.Details, p.Old.CheckedTTL,
						p.New.Route, p.New.At, p.New.Details, p.New.CheckedTTL), want[0])
					f.want([]any{p.Proof == Doubt{}, len(p.Old.Choices) + len(p.New.Choices)}, "[true 0]")
				}
				want = want[1:]
			}))
		}
	}
	f.want(len(want), "0")
}

// The sample is of a real server. Two events have closed, on paths that a third had moved first and still reports.
func TestAReleasedEventKeepsItsRoutesForGood(t *testing.T) {
	sample := readReleased[releasedSample](t, "format1-overlapping.zst")
	all, closed := func(*event.Event) bool { return true }, func(e *event.Event) bool { return e.Closed != 0 }
	for _, f := range sample.replicas(t) {
		f.wantRoutes(sample, sample.Events, all)
		f.apply(Entry{})
		f.restart()
		f.wantRoutes(sample, sample.Events, all)

		// The open event is undone and happens again, which leaves its own round as it was too.
		first := *sample.Events[0]
		f.update(EventUpdate{ID: first.ID, Round: first.Round, Close: event.Undone})
		sample := sample
		sample.Events = slices.Concat([]*event.Event{new(first)}, sample.Events[1:])
		sample.Events[0].Status, sample.Events[0].Closed = event.Undone, f.now+1
		first.Rounds = []event.Round{{Began: first.Began, Opened: first.Opened, Closed: f.now + 1}}
		first.Round, first.Began = first.Round+1, f.now.Add(time.Minute)
		events := slices.Concat([]*event.Event{&first}, sample.Events[1:])
		f.wantRoutes(sample, events, closed)

		// Every path is traced on another route, which lifts its doubts.
		later := f.now.Add(time.Hour)
		for _, vp := range f.VPs() {
			batch := probe.Batch{Epoch: 1 << 40, Seq: 1}
			for d := range routeset.Dests(vp.Routes.Tracked()) {
				r := route.Route{Hops: []route.Addr{addr("A"), f.table.Addr(d)}, Stop: route.Reached}
				batch.Results = append(batch.Results, probe.Result{Dest: f.table.Addr(d), At: later, Trace: &route.Trace{Route: r}})
			}
			f.want(len(f.apply(Entry{Now: later, Saves: []Save{{vp.Name, batch}}}).Findings), fmt.Sprint(len(batch.Results)))
		}
		f.restart()
		f.want(len(f.Events()), "0")
		f.wantRoutes(sample, events, closed)
	}
}

func TestAFullBookOfFormat1KeepsItsCounts(t *testing.T) {
	f := newFixture(t)
	detours := slices.Repeat(detourOf("A B C x", "A E C x"), new(detour.Book).Room()+1)
	f.format1 = true
	f.do(&Entry{Decisions: &Decisions{Events: []EventUpdate{{ID: 1, Round: 1, Detours: detours}}}}, f.rows)
	f.restart()
	f.want(f.Event(1).Detours.Len(), fmt.Sprint(len(detours)))
}

func TestReplicasThatStoppedAtDifferentEntriesAreEqualAfterTheUpgrade(t *testing.T) {
	samples := append(readReleased[[]releasedSample](t, "format1-drawn.zst"), readReleased[releasedSample](t, "format1-server.zst"))
	for _, sample := range samples {
		var dumps []string
		for _, f := range sample.replicas(t) {
			f.apply(Entry{})
			dump := f.dump()
			for _, l := range slices.Clone(f.Events()) {
				f.update(EventUpdate{ID: l.ID, Round: l.Round, Close: event.Undone})
			}
			f.restart()
			dumps = append(dumps, dump+f.dump())
			f.want(dumps[len(dumps)-1], dumps[0])
		}
	}
}

func TestAnEntryOfFormat1CannotFollowALaterOne(t *testing.T) {
	f := newFixture(t)
	f.apply(Entry{})
	_, err := f.Apply(readReleased[releasedSample](t, "format1-server.zst").Log[0], f.rows)
	f.want(err, "a shard's log has an entry of format 1 after a later one")
}

func TestClosingAgainWhatFormat1HadFiledHidesNothing(t *testing.T) {
	f := newFixture(t)
	f.load("vp", "A B x")
	f.format1 = true
	f.do(&Entry{Decisions: &Decisions{Events: []EventUpdate{{ID: 1, Round: 1, Moves: []Move{f.moves(ledger.Changed, "x")}, Close: event.Undone}}}}, f.rows)
	f.do(&Entry{Now: second(3600)}, f.rows)
	for _, at := range []int{4000, 8000} {
		f.undo(1, 1, at)
		l, err := f.Ledger(1, 1)
		f.ok(err)
		f.want(l.Counts[ledger.Changed], "1")
	}
}

package catalog

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog/format1"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

// released is what the last release of format 1 stored in a run, and made of it. See testdata/extract.go.
type released struct {
	// Checkpoints are by how many of the Entries they include.
	Checkpoints map[int][]byte
	Entries     [][]byte
	Events      []*format1.Event
}

func readReleased(t *testing.T) (old released) {
	r := newReplica(t)
	packed, err := os.ReadFile("testdata/format1.cbor.zst")
	r.check(err)
	data, err := zstd.DecodeTo(nil, packed)
	r.check(err)
	r.check(codec.Unmarshal(data, &old))
	return old
}

// open loads one of the checkpoints and applies the rest of the log, with a restart after so many entries.
func (old released) open(t *testing.T, from, restartAt int) replica {
	r := newReplica(t)
	r.rows.Set(checkpointKey, old.Checkpoints[from])
	r.check(r.Load(r.rows))
	for i := from; i < len(old.Entries); i++ {
		if r.apply(old.Entries[i]); i == restartAt {
			r.stored()
			r.check(r.Load(r.rows))
		}
	}
	return r
}

func TestALogInFormat1GivesTheEventsThatItsReleaseMade(t *testing.T) {
	old := readReleased(t)
	before := released{Checkpoints: old.Checkpoints}.open(t, 0, -1).Events()
	if len(before.All()) == 0 || before.LastID() >= event.ID(len(old.Events)) {
		t.Fatalf("both the checkpoint and the log should have events, and they have %d of %d", before.LastID(), len(old.Events))
	}
	r := old.open(t, 0, -1)
	r.log(Entry{Now: r.Now().Add(time.Second)})
	for _, want := range old.Events {
		e, err := r.Event(event.ID(want.ID))
		r.check(err)
		var leads []event.Lead
		for _, l := range want.Leads {
			leads = append(leads, event.Lead{Hop: l.Hop, Only: l.Only, Among: l.Among, Hole: l.Hole})
		}
		got := fmt.Sprint(e.Status, e.Into, e.Version, e.Round, e.FirstSeen, e.Began, e.Opened, e.Closed, e.Leads, e.Suspects,
			e.Example.VP, e.Example.Dest, e.Example.At, e.Example.Old, e.Example.New, e.Origin, e.Dark, e.Paths)
		if was := fmt.Sprint(want.Status, want.Into, want.Version, want.Round, want.FirstSeen, want.Began, want.Opened, want.Closed, leads, want.Suspects,
			want.Example.VP, want.Example.Dest, want.Example.At, want.Example.Old, want.Example.New, want.Origin, want.Dark, want.Paths); got != was {
			t.Errorf("event %d is\n%s, and was\n%s", want.ID, got, was)
		}
	}
	open := r.Events().Pick(func(e *event.Event) bool { return e.Status == event.Open })
	if len(open) == 0 || r.Origins().Of(open[0].Example.Dest) == 0 {
		t.Errorf("there are %d open events, or the origins are lost", len(open))
	}
}

func TestReplicasAgreeWhereverTheyLeftFormat1(t *testing.T) {
	old := readReleased(t)
	var first []byte
	for from := range old.Checkpoints {
		for _, restartAt := range []int{-1, from, len(old.Entries) - 1} {
			r := old.open(t, from, restartAt)
			r.log(Entry{Now: r.Now().Add(time.Second)})
			if first == nil {
				first = r.stored()
			} else if !bytes.Equal(first, r.stored()) {
				t.Errorf("the replica that began at entry %d and restarted at %d differs", from, restartAt)
			}
		}
	}
}

func TestEventsThatClosedLongBeforeAnUpgradeGoToRows(t *testing.T) {
	old := readReleased(t)
	r := old.open(t, 0, -1)
	listed := r.list(Sieve{})
	for range 2 { // the open ones settle, and then grow old
		tick, err := codec.Marshal(map[int]route.Time{1: r.Now().Add(2 * time.Hour)})
		r.check(err)
		r.apply(tick)
	}
	r.log(Entry{Now: r.Now()})
	if got := r.list(Sieve{}); len(r.Events().All()) > 0 || !slices.Equal(got, listed) {
		t.Errorf("%d events are in memory; listed %v, and before %v", len(r.Events().All()), got, listed)
	}
	if _, err := r.Apply(old.Entries[0], r.rows); err == nil || !strings.Contains(err.Error(), "format 1") {
		t.Errorf("an entry in format 1 after the upgrade gave %v", err)
	}
}

package replica

import (
	"bytes"
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/disk"
	"changewatch.dev/changewatch/internal/replica/store"
)

// badHistory fails every scan that comes to the row "history".
type badHistory struct{ store.View }

func (v badHistory) Scan(lo, hi []byte, visit func(key, value []byte) bool) (failure error) {
	_ = v.View.Scan(lo, hi, func(key, value []byte) bool {
		if bytes.HasSuffix(key, []byte("history")) {
			failure = syscall.EIO
		}
		return failure == nil && visit(key, value)
	})
	return failure
}

type sparesHistory struct{ Examiner }

func (sparesHistory) Examine(_ GroupID, c Copy) error {
	c.CanSpare([]byte("h"), []byte("i"), "history")
	return c.Check()
}

// copyOfShard has the entries after base up to last, and a checkpoint at saved. It has heard that entry 7 was committed.
func copyOfShard(t *testing.T, base, saved, last uint64) store.View {
	d, err := disk.Open(vfs.NewMem(), "data", slog.Default(), func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	w, rows := d.Batch(), store.Rows{Group: Shard(0)}
	store.Replica{Base: store.Position{Term: 1, Index: base}}.Write(w, rows.Group)
	rows.WriteCheckpoint(w, store.Checkpoint{At: store.Position{Term: 1, Index: saved}})
	store.WriteCommitted(w, rows.Group, store.Position{Term: 1, Index: 7})
	rows.Writer(w).Set([]byte("history"), []byte("a trace"))
	for i := base + 1; i <= last; i++ {
		store.WriteEntry(w, rows.Group, &pb.Entry{Term: new(uint64(1)), Index: new(i)})
	}
	if err := w.Commit(false); err != nil {
		t.Fatal(err)
	}
	view := d.View()
	t.Cleanup(func() { view.Close(); _ = d.Close() })
	return view
}

func TestHistoryIsBorrowedInSilenceOnlyFromACopyThatSurelyHasItAll(t *testing.T) {
	for name, c := range map[string]struct {
		donor    store.View
		borrowed bool
		warning  string
	}{
		"whose checkpoint is as late":  {copyOfShard(t, 3, 5, 6), true, ""},
		"that has not applied its log": {copyOfShard(t, 3, 4, 7), true, "may lack the latest"},
		"that has only its log":        {badHistory{copyOfShard(t, 1, 5, 7)}, false, "lacks part of a shard"},
	} {
		var said, out strings.Builder
		s := salvage{
			cfg:  Config{Examiner: sparesHistory{}, Log: slog.New(slog.NewTextHandler(&said, nil))},
			used: []*survivor{{view: badHistory{copyOfShard(t, 3, 5, 7)}}, {view: c.donor}},
		}
		err := s.write(Shard(0), &out)
		if err != nil || strings.Contains(out.String(), "a trace") != c.borrowed || !strings.Contains(said.String(), c.warning) || (said.Len() == 0) != (c.warning == "") {
			t.Errorf("with a copy %s it returned %v, wrote %q, and said: %s", name, err, &out, &said)
		}
	}
}

func TestACopyThatIsKnownToBeBehindGetsAWarning(t *testing.T) {
	var said, out strings.Builder
	s := salvage{cfg: Config{Log: slog.New(slog.NewTextHandler(&said, nil))}, used: []*survivor{{view: copyOfShard(t, 3, 5, 6)}}}
	if err := s.write(Shard(0), &out); err != nil || !strings.Contains(said.String(), "is behind") {
		t.Errorf("it returned %v, and said: %s", err, &said)
	}
}

func TestACopyFromBeforeAnAcceptedLossLendsNothingAndIsNamed(t *testing.T) {
	const leap = 1 << 32
	var said, out strings.Builder
	s := salvage{
		cfg:  Config{Examiner: sparesHistory{}, Log: slog.New(slog.NewTextHandler(&said, nil))},
		used: []*survivor{{dir: "found", view: copyOfShard(t, 3, 5, 7)}, {view: badHistory{copyOfShard(t, leap, leap, leap+1)}}},
	}
	if err := s.write(Shard(0), &out); err != nil || strings.Contains(out.String(), "a trace") || !strings.Contains(said.String(), "found: it is from before") {
		t.Errorf("it returned %v, wrote %q, and said: %s", err, &out, &said)
	}
}

func TestADeposedLeadersLongTailIsStillBehind(t *testing.T) {
	witness, err := disk.Open(vfs.NewMem(), "data", slog.Default(), func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	w := witness.Batch()
	store.WriteCommitted(w, Shard(0), store.Position{Term: 2, Index: 8})
	if err := w.Commit(false); err != nil {
		t.Fatal(err)
	}
	var said, out strings.Builder
	s := salvage{cfg: Config{Log: slog.New(slog.NewTextHandler(&said, nil))}, survivors: []*survivor{{disk: witness, view: witness.View()}}}
	defer s.close()
	s.used = append(s.survivors, &survivor{view: copyOfShard(t, 3, 5, 80)})
	if err := s.write(Shard(0), &out); err != nil || !strings.Contains(said.String(), "is behind") {
		t.Errorf("it returned %v, and said: %s", err, &said)
	}
}

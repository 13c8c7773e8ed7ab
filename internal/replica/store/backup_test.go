package store_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/disk"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/kv"
)

func TestASnapshotIsNotSalvagedWithoutTheEntriesThatWroteItsRows(t *testing.T) {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func() *disk.Disk {
		d, err := disk.Open(vfs.NewMem(), "data", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
		must(err)
		t.Cleanup(func() { must(d.Close()) })
		return d
	}
	write := func(d *disk.Disk, change func(kv.Writer)) {
		batch := d.Batch()
		change(batch)
		must(batch.Commit(true))
	}
	const group = roster.Group(1)
	entry := func(index uint64) func(kv.Writer) {
		return func(w kv.Writer) {
			store.WriteEntry(w, group, &pb.Entry{Term: new(uint64(2)), Index: &index, Data: []byte("e")})
		}
	}
	leader, follower := open(), open()
	rows, at := store.Rows{Group: group}, store.Position{Term: 2, Index: 5}
	write(leader, func(w kv.Writer) {
		rows.WriteCheckpoint(w, store.Checkpoint{At: at, Members: &roster.Members{}})
		entry(6)(w)
		entry(7)(w)
		rows.Writer(w).Set([]byte("row"), []byte("from entry 7"))
	})

	var snapshot bytes.Buffer
	view := leader.View()
	must(store.SendSnapshot(&snapshot, view, group))
	view.Close()
	_, err := rows.ReceiveSnapshot(&snapshot, follower)
	must(err)
	write(follower, func(w kv.Writer) { store.Replica{Base: at}.Write(w, group) })
	salvage := func() error {
		view := follower.View()
		defer view.Close()
		remains, err := store.ReadRemains(view, group)
		if err != nil {
			return err
		}
		return remains.Backup(io.Discard)
	}
	for _, next := range []uint64{6, 7} {
		if err := salvage(); !errors.Is(err, store.ErrRowsAhead) {
			t.Errorf("without entry %d, salvage gave %v", next, err)
		}
		write(follower, entry(next))
	}
	must(salvage())
}

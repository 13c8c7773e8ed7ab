package core

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/shard"
)

type countingReader struct {
	kv.Reader
	scans int
}

func (r *countingReader) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	r.scans++
	return r.Reader.Scan(lo, hi, visit)
}

// Every group of the server waits while the log is read, and Raft asks again at each answer of a follower that it probes.
func TestTheSameOldEntriesAreReadFromTheDiskOnce(t *testing.T) {
	rows := shard.NewMemRows()
	for i := range uint64(100) {
		store.WriteEntry(rows, 1, &pb.Entry{Index: new(i + 1), Term: new(uint64(1)), Data: []byte{byte(i + 1)}})
	}
	disk := &countingReader{Reader: rows}
	log, err := openLog(disk, 1, store.Position{})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ lo, hi, room, want, scans int }{
		{5, 101, 10, 10, 1}, {5, 101, 10, 10, 0}, {5, 8, 10, 3, 0}, {5, 101, 20, 20, 1}, {6, 101, 200, 95, 1}, {6, 101, 200, 95, 0},
	} {
		disk.scans = 0
		entries, err := log.Entries(uint64(c.lo), uint64(c.hi), uint64(c.room*(1+entryOverhead)))
		if err != nil || len(entries) != c.want || disk.scans != c.scans {
			t.Fatalf("%+v: %d entries in %d scans, and %v", c, len(entries), disk.scans, err)
		}
		for i, e := range entries {
			if int(e.GetData()[0]) != c.lo+i {
				t.Fatalf("%+v: entry %d is %v", c, i, e)
			}
		}
	}
}

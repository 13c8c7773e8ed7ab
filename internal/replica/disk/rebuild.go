package disk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Every write in a table or a log has a sequence number, so a small database can be read without its manifest.
// A large one cannot: the writes of an ingested table have none, and only the manifest says where they belong.

// mostRebuilt bounds the bytes that a rebuild holds in memory.
const mostRebuilt = 512 << 20

var errUnordered = errors.New("the order of its writes cannot be told")

// write is one change to the database. The value of a range's deletion is the range's end.
type write struct {
	number     pebble.SeqNum
	kind       pebble.InternalKeyKind
	key, value []byte
}

// rebuild does all the writes of a directory's tables and logs again, to a database in memory.
func rebuild(fs vfs.FS, dir string, log pebble.Logger) (*pebble.DB, error) {
	writes, err := writesOfTables(fs, dir)
	if err != nil {
		return nil, err
	}
	logged, err := writesOfLogs(fs, dir)
	if err != nil {
		return nil, err
	}
	writes = append(writes, logged...)
	slices.SortFunc(writes, func(a, b write) int { return cmp.Compare(a.number, b.number) })
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem(), Logger: log, DisableWAL: true})
	if err != nil {
		return nil, err
	}
	all := batch{changes: db.NewBatch()}
	for _, w := range writes {
		switch w.kind {
		case pebble.InternalKeyKindSet, pebble.InternalKeyKindSetWithDelete:
			all.Set(w.key, w.value)
		case pebble.InternalKeyKindDelete:
			all.Delete(w.key)
		case pebble.InternalKeyKindRangeDelete:
			all.DeleteRange(w.key, w.value)
		default: // an ingestion
			return nil, errors.Join(errUnordered, db.Close())
		}
	}
	return db, all.changes.Commit(pebble.NoSync)
}

func writesOfTables(fs vfs.FS, dir string) (all []write, err error) {
	names, err := fs.List(dir)
	total := 0
	for _, name := range numbered(names, tableSuffix) {
		writes, err := writesOfTable(fs, fs.PathJoin(dir, name))
		if err != nil {
			return nil, fmt.Errorf("%s cannot be read: %w", name, err)
		}
		size, ordered := 0, false
		for _, w := range writes {
			size, ordered = size+len(w.key)+len(w.value), ordered || w.number != 0
		}
		if !ordered && size >= ingestFrom { // a smaller one lost its numbers by being the oldest
			return nil, errUnordered
		}
		if total += size; total > mostRebuilt {
			return nil, errors.New("it is too large to be read")
		}
		all = append(all, writes...)
	}
	return all, err
}

func writesOfTable(fs vfs.FS, path string) (writes []write, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	options := &pebble.Options{}
	options.EnsureDefaults()
	table, err := sstable.NewMemReader(data, options.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	defer table.Close()
	if writes, err = rangeDeletions(table); err != nil {
		return nil, err
	}
	rows, err := table.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	for row := rows.First(); row != nil && err == nil; row = rows.Next() {
		var value []byte
		value, _, err = row.Value(nil)
		writes = append(writes, write{row.SeqNum(), row.Kind(), bytes.Clone(row.K.UserKey), bytes.Clone(value)})
	}
	return writes, errors.Join(err, rows.Error(), rows.Close())
}

func rangeDeletions(table *sstable.Reader) (writes []write, err error) {
	spans, err := table.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if spans == nil {
		return nil, err
	}
	defer spans.Close()
	s, err := spans.First()
	for ; s != nil; s, err = spans.Next() {
		for _, key := range s.Keys {
			writes = append(writes, write{key.SeqNum(), key.Kind(), bytes.Clone(s.Start), bytes.Clone(s.End)})
		}
	}
	return writes, err
}

// writesOfLogs reads each log up to its first bad record. The earlier ones may only repeat what the tables have.
func writesOfLogs(fs vfs.FS, dir string) (writes []write, err error) {
	logs, err := wal.Scan(wal.Dir{FS: fs, Dirname: dir})
	for _, log := range logs {
		records := log.OpenForRead()
		for record, _, bad := records.NextRecord(); bad == nil && err == nil; record, _, bad = records.NextRecord() {
			writes, err = appendRecord(writes, record)
		}
		err = errors.Join(err, records.Close())
	}
	return writes, err
}

func appendRecord(writes []write, record io.Reader) ([]write, error) {
	data, err := io.ReadAll(record)
	if err != nil {
		return nil, err
	}
	number := batchrepr.ReadSeqNum(data)
	if len(writes) > 0 && number != writes[len(writes)-1].number+1 {
		return nil, errUnordered
	}
	for changes := batchrepr.Read(data); ; number++ {
		kind, key, value, ok, err := changes.Next()
		if !ok {
			return writes, err
		}
		writes = append(writes, write{number, kind, key, value})
	}
}

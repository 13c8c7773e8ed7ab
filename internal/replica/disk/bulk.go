package disk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica/store"
)

const (
	// ingestFrom is the size from which a bulk write goes round the write-ahead log.
	ingestFrom = 2 << 20
	// flushWait bounds its wait for a flush, since under heavy writes one is always running.
	flushWait = 3 * time.Second
)

// Bulk implements store.Disk. A large one is written as a table file and handed to Pebble whole,
// so the Raft log's syncs do not wait behind it.
func (d *Disk) Bulk() store.Batch { return &bulk{disk: d} }

type bulk struct {
	disk   *Disk
	rows   []row
	ranges []span // deleted before any of rows takes effect
	bytes  int
}

type row struct {
	key, value []byte
	deleted    bool
}

type span struct{ lo, hi []byte }

func (b *bulk) Set(key, value []byte) {
	both := slices.Concat(key, value)
	b.rows = append(b.rows, row{key: both[:len(key)], value: both[len(key):]})
	b.bytes += len(both)
}

func (b *bulk) Delete(key []byte) { b.rows = append(b.rows, row{key: bytes.Clone(key), deleted: true}) }

func (b *bulk) DeleteRange(lo, hi []byte) {
	if bytes.Compare(lo, hi) < 0 {
		b.rows = slices.DeleteFunc(b.rows, func(r row) bool { return bytes.Compare(lo, r.key) <= 0 && bytes.Compare(r.key, hi) < 0 })
		b.ranges = append(b.ranges, span{bytes.Clone(lo), bytes.Clone(hi)})
	}
}

func (b *bulk) Commit(sync bool) error {
	if b.bytes >= ingestFrom {
		return b.disk.use(b.ingest)
	}
	small := b.disk.Batch()
	for _, s := range b.ranges {
		small.DeleteRange(s.lo, s.hi)
	}
	for _, r := range b.rows {
		if r.deleted {
			small.Delete(r.key)
		} else {
			small.Set(r.key, r.value)
		}
	}
	return small.Commit(sync)
}

func (d *Disk) stagingDir() string { return d.options.FS.PathJoin(d.dir, "staging") }

// stagedPrefix begins the name of a table that is being written.
const stagedPrefix = "changewatch-staged-"

// clearStaging deletes the tables that a crash has left. The folder may have been there before, with someone else's files.
func (d *Disk) clearStaging() error {
	fs := d.files.FS
	if err := fs.MkdirAll(d.stagingDir(), 0o750); err != nil {
		return err
	}
	names, err := fs.List(d.stagingDir())
	for _, name := range names {
		if strings.HasPrefix(name, stagedPrefix) {
			err = errors.Join(err, fs.Remove(fs.PathJoin(d.stagingDir(), name)))
		}
	}
	return err
}

func (b *bulk) ingest() (err error) {
	defer catch(&err)
	d, fs := b.disk, b.disk.options.FS
	path := fs.PathJoin(d.stagingDir(), fmt.Sprintf("%s%d.sst", stagedPrefix, d.tables.Add(1)))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20})
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), d.options.MakeWriterOptions(0, d.db.TableFormat()))
	if err := errors.Join(b.fill(table), table.Close()); err != nil {
		return err
	}
	d.ingesting.Lock()
	defer d.ingesting.Unlock()
	d.awaitFlushes()
	// The table is durable at once, so the writes before it must be too.
	if err := d.db.LogData(nil, pebble.Sync); err != nil {
		return err
	}
	return d.db.Ingest(context.Background(), []string{path})
}

// awaitFlushes waits until Pebble has just the one memtable. A table that overlaps a memtable joins their queue,
// and starts a new one. A few in a row would fill the queue, and that stops every write until it is flushed.
func (d *Disk) awaitFlushes() {
	for began := time.Now(); d.db.Metrics().MemTable.Count > 1 && time.Since(began) < flushWait; {
		time.Sleep(10 * time.Millisecond)
	}
}

// fill writes the changes in key order. A table's range deletions do not cover its own rows.
func (b *bulk) fill(table *sstable.Writer) error {
	for _, s := range merge(b.ranges) {
		if err := table.DeleteRange(s.lo, s.hi); err != nil {
			return err
		}
	}
	slices.SortStableFunc(b.rows, func(x, y row) int { return bytes.Compare(x.key, y.key) })
	for i, r := range b.rows {
		var err error
		switch {
		case i+1 < len(b.rows) && bytes.Equal(r.key, b.rows[i+1].key): // the last change wins
		case r.deleted:
			err = table.Delete(r.key)
		default:
			err = table.Set(r.key, r.value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func merge(spans []span) (merged []span) {
	slices.SortFunc(spans, func(x, y span) int { return bytes.Compare(x.lo, y.lo) })
	for _, s := range spans {
		if last := len(merged) - 1; last < 0 || bytes.Compare(merged[last].hi, s.lo) < 0 {
			merged = append(merged, s)
		} else if bytes.Compare(merged[last].hi, s.hi) < 0 {
			merged[last].hi = s.hi
		}
	}
	return merged
}

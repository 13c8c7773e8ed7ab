// Package disk is store.Disk on Pebble. All groups share one database, and so share its syncs.
package disk

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica/store"
)

// pebbleFormat is the first in which a damaged write-ahead log can be told from one cut short by a crash.
const pebbleFormat = pebble.FormatWALSyncChunks

var errClosed = errors.New("the server is stopping")

// Disk is an open database.
type Disk struct {
	reader
	db      *pebble.DB
	options *pebble.Options
	dir     string
	files   *receiptFS
	fail    func(error)
	// bearsDamage says that a read that fails, for whatever cause, does so alone.
	bearsDamage bool
	tables      atomic.Uint64 // how many were made for ingestion
	// ingesting is held from the wait for a flush until a table is handed over.
	ingesting sync.Mutex

	mu     sync.Mutex
	closed bool
	users  sync.WaitGroup
}

// Open opens the database in dir, or makes one. It refuses a damaged one, and leaves that as it is.
// Every later failure goes to fail, which must stop the server: Pebble cannot go on after a failed write,
// so calls under way may never return.
func Open(fs vfs.FS, dir string, log *slog.Logger, fail func(error)) (*Disk, error) {
	d, err := openWith(fs, dir, log, fail, func(d *Disk) error { return d.openToWrite(log) })
	if err != nil {
		return nil, Explain(dir, err)
	}
	return d, nil
}

func openWith(fs vfs.FS, dir string, log *slog.Logger, fail func(error), openDB func(*Disk) error) (*Disk, error) {
	opened := make(chan error, 1)
	var open atomic.Bool
	d := &Disk{dir: dir}
	d.fail = func(err error) {
		if !open.Load() {
			select {
			case opened <- err:
			default:
			}
		}
		fail(Explain(dir, err))
	}
	// Pebble must not see that error. Some of its own goroutines would panic over it, before the cause was told.
	d.files = &receiptFS{dir: dir, FS: vfs.OnDiskFull(spareFS{fs}, func() {
		d.fail(syscall.ENOSPC)
		select {}
	})}
	d.options = &pebble.Options{
		FS: d.files, Logger: logger{log, d.fail},
		FormatMajorVersion: pebbleFormat,
		// Pebble takes the memtables, of which it keeps two or three, out of the cache's size.
		CacheSize: 288 << 20, MemTableSize: 64 << 20, MemTableStopWritesThreshold: 6,
		// Most of what is written is log, and is deleted soon. Stalling it would stall acknowledgements.
		L0StopWritesThreshold: 1000, LBaseMaxBytes: 512 << 20,
		FlushDelayDeleteRange:      time.Minute, // so that a quiet server frees the space of its old log too
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		EventListener: &pebble.EventListener{
			BackgroundError: d.fail,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { d.fail(fmt.Errorf("%s: %w", info.Path, info.Details)) },
		},
	}
	d.options.Experimental.SpanPolicyFunc = groupsApart
	d.options.EnsureDefaults()
	go func() {
		var err error
		defer func() { opened <- err }()
		defer catch(&err)
		err = openDB(d)
	}()
	if err := <-opened; err != nil {
		return nil, err
	}
	d.reader = reader{d, d.db}
	open.Store(true)
	return d, nil
}

// groupsApart gives each group tables of its own, so that damage to one table costs no more than one group.
func groupsApart(first []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	return pebble.SpanPolicy{}, store.PartEnd(first), nil
}

func (d *Disk) openToWrite(log *slog.Logger) (err error) {
	fs := d.files.FS
	if err := makeDir(fs, d.dir); err != nil {
		return err
	}
	// A running server's files change, and would seem damaged.
	if d.options.Lock, err = pebble.LockDirectory(d.dir, fs); err != nil {
		return err
	}
	if d.files.receipts, err = verify(fs, d.dir); err == nil {
		if len(d.files.Files) == 0 {
			warnOfBadLog(fs, d.dir, log)
		}
		d.db, err = pebble.Open(d.dir, d.options)
	}
	if err != nil {
		return errors.Join(err, d.release())
	}
	return d.clearStaging()
}

// makeDir makes a directory that outlasts a power loss. Pebble does so only for one that it has made itself.
func makeDir(fs vfs.FS, dir string) error {
	if _, err := fs.Stat(dir); !errors.Is(err, os.ErrNotExist) || fs.PathDir(dir) == dir {
		return nil // any trouble shows when it is locked
	}
	if err := makeDir(fs, fs.PathDir(dir)); err != nil {
		return err
	}
	if err := fs.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	return syncDir(fs, fs.PathDir(dir))
}

func (d *Disk) release() error {
	err := d.files.close()
	if d.options.Lock != nil {
		err = errors.Join(err, d.options.Lock.Close())
	}
	return err
}

// Explain adds to a storage error what the operator should do.
func Explain(dir string, err error) error {
	if errors.Is(err, syscall.EAGAIN) { // from locking the directory
		return fmt.Errorf("%s is in use by a running server", dir)
	}
	if IsDamage(err) {
		return fmt.Errorf("the data in %s is damaged: %w. If the cluster has other servers, move that directory aside and start this one again: "+
			"it will copy its data from them. If not, restore a backup, or make one of what can still be read with `changewatch salvage`", dir, err)
	}
	return fmt.Errorf("cannot use the data in %s: %w. If the disk is full or failing, put that right and start this server again: nothing that was acknowledged is lost", dir, err)
}

// Close waits for calls under way, and closes the database. Later calls return an error.
func (d *Disk) Close() error {
	d.mu.Lock()
	d.closed = true
	d.mu.Unlock()
	d.users.Wait()
	return errors.Join(d.db.Close(), d.release())
}

// Bytes returns the size of the database's files.
func (d *Disk) Bytes() (size uint64) {
	if d.enter() {
		defer d.users.Done()
		size = d.db.Metrics().DiskSpaceUsage()
	}
	return size
}

func (d *Disk) enter() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.closed {
		d.users.Add(1)
	}
	return !d.closed
}

// use runs one operation, and treats its error as the end of the disk.
func (d *Disk) use(operation func() error) error {
	if !d.enter() {
		return errClosed
	}
	defer d.users.Done()
	err := operation()
	if err != nil && d.bearsDamage {
		return damage{err}
	} else if err != nil {
		d.fail(err)
	}
	return err
}

// catch turns Pebble's panic over a failed write into an error.
func catch(err *error) {
	if cause := recover(); cause != nil {
		failure, ok := cause.(error)
		if !ok {
			panic(cause)
		}
		*err = failure
	}
}

type reader struct {
	disk *Disk
	from pebble.Reader
}

// Get implements kv.Reader.
func (r reader) Get(key []byte) (value []byte, err error) {
	err = r.disk.use(func() error {
		stored, closer, err := r.from.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		value = append([]byte{}, stored...)
		return closer.Close()
	})
	return value, err
}

// Scan implements kv.Reader.
func (r reader) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(lo, hi) >= 0 {
		return nil
	}
	return r.disk.use(func() (err error) {
		rows, err := r.from.NewIter(&pebble.IterOptions{LowerBound: lo, UpperBound: hi})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, rows.Close()) }()
		for more := rows.First(); more; more = rows.Next() {
			value, err := rows.ValueAndErr()
			if err != nil || !visit(rows.Key(), value) {
				return err
			}
		}
		return nil
	})
}

// View implements store.Disk.
func (d *Disk) View() store.View {
	if !d.enter() {
		return view{reader: d.reader, close: func() {}} // every read fails
	}
	snapshot := d.db.NewSnapshot()
	return view{reader{d, snapshot}, func() {
		_ = snapshot.Close() // never fails
		d.users.Done()
	}}
}

type view struct {
	reader
	close func()
}

func (v view) Close() { v.close() }

// Batch implements store.Disk.
func (d *Disk) Batch() store.Batch { return batch{d, d.db.NewBatch()} }

// batch ignores the errors of Pebble's Set and Delete, which only an indexed batch returns.
type batch struct {
	disk    *Disk
	changes *pebble.Batch
}

func (b batch) Set(key, value []byte) { _ = b.changes.Set(key, value, nil) }
func (b batch) Delete(key []byte)     { _ = b.changes.Delete(key, nil) }

func (b batch) DeleteRange(lo, hi []byte) {
	if bytes.Compare(lo, hi) < 0 {
		_ = b.changes.DeleteRange(lo, hi, nil)
	}
}

func (b batch) Commit(sync bool) error {
	if b.changes.Empty() {
		return b.changes.Close()
	}
	return b.disk.use(func() (err error) {
		defer catch(&err)
		return errors.Join(b.changes.Commit(&pebble.WriteOptions{Sync: sync}), b.changes.Close())
	})
}

type logger struct {
	log  *slog.Logger
	fail func(error)
}

func (logger) Infof(string, ...any) {}

func (l logger) Errorf(format string, args ...any) {
	l.log.Error("storage: " + fmt.Sprintf(format, args...))
}

// Fatalf must not return. Pebble would go on as if the write had succeeded.
func (l logger) Fatalf(format string, args ...any) {
	l.fail(fmt.Errorf(format, args...))
	select {}
}

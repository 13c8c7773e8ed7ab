package disk

import (
	"errors"
	"io"
	"log/slog"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// OpenToRead is Open for a database that must not be changed. Of a damaged one it shows what it can, with a warning:
// its log ends at the first bad record, a bad manifest gives way to its copy, and a bad table fails only the reads that need it.
func OpenToRead(fs vfs.FS, dir string, log *slog.Logger, fail func(error)) (*Disk, error) {
	return openWith(fs, dir, log, fail, func(d *Disk) (err error) {
		d.bearsDamage, d.options.ReadOnly, d.options.DisableConsistencyCheck = true, true, true
		d.options.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {} // the read returns it too
		d.options.FS = lockless{mended{d.files}}
		_, damage := verify(fs, dir)
		if d.db, err = pebble.Open(dir, d.options); err != nil && IsDamage(err) {
			damage, err = err, d.openShortened(err)
		}
		if err == nil && damage != nil {
			log.Warn("the directory is damaged, so data that was acknowledged may be missing", "cause", damage)
		}
		return err
	})
}

// lockless does without a lock on a read-only file system, where none can be taken and no server can be writing.
type lockless struct{ vfs.FS }

func (fs lockless) Lock(name string) (io.Closer, error) {
	lock, err := fs.FS.Lock(name)
	if errors.Is(err, syscall.EROFS) {
		return io.NopCloser(nil), nil
	}
	return lock, err
}

// openShortened ends the log in its latest file that lets the database open. Nothing after a gap is used, since it may depend on what is lost.
func (d *Disk) openShortened(failure error) error {
	logs, err := wal.Scan(wal.Dir{FS: d.files, Dirname: d.dir})
	if err != nil {
		return err
	}
	short := shortened{FS: d.options.FS}
	for _, log := range slices.Backward(logs) {
		_, short.last = log.SegmentLocation(0)
		if short.size, err = readableSize(log); err != nil {
			return err
		}
		d.options.FS = short
		if d.db, err = pebble.Open(d.dir, d.options); err == nil {
			return nil
		}
		short.hidden = append(short.hidden, d.files.PathBase(short.last))
	}
	return failure
}

func readableSize(log wal.LogicalLog) (int64, error) {
	for records := log.OpenForRead(); ; {
		if _, at, err := records.NextRecord(); err != nil {
			return at.Physical, records.Close()
		}
	}
}

// shortened shows one file only up to a size, and some not at all.
type shortened struct {
	vfs.FS
	last   string
	size   int64
	hidden []string
}

func (s shortened) List(dir string) ([]string, error) {
	names, err := s.FS.List(dir)
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(s.hidden, name) }), err
}

func (s shortened) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(name, options...)
	if err != nil || name != s.last {
		return file, err
	}
	return shortFile{file, io.LimitReader(file, s.size)}, nil
}

type shortFile struct {
	vfs.File
	start io.Reader
}

func (f shortFile) Read(p []byte) (int, error) { return f.start.Read(p) }

package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// HoldsData reports whether a directory has any of the files in which a database keeps its rows.
func HoldsData(fs vfs.FS, dir string) (bool, error) {
	names, err := fs.List(dir)
	return len(numbered(names, logSuffix))+len(numbered(names, tableSuffix)) > 0, err
}

// OpenToRead is Open for a database that must not be changed. Of a damaged one it shows what it can, with a warning:
// its log ends at the first bad record, a bad manifest gives way to its copy, and a bad table fails only the reads that need it.
// If it can show nothing, the error is one for IsDamage.
func OpenToRead(fs vfs.FS, dir string, log *slog.Logger, fail func(error)) (*Disk, error) {
	return openWith(fs, dir, log, fail, func(d *Disk) (err error) {
		d.bearsDamage, d.options.ReadOnly, d.options.DisableConsistencyCheck, d.options.DisableTableStats = true, true, true, true
		d.options.EventListener.DataCorruption = func(pebble.DataCorruptionInfo) {} // the read returns it too
		if d.options.Lock, err = pebble.LockDirectory(dir, lockless{fs}); err != nil {
			return Explain(dir, err)
		}
		kept, harm := verify(fs, dir)
		logs := &readableLogs{FS: mended{fs}, receipts: kept}
		rebuilt, err := d.openHarmed(logs)
		if err != nil {
			return damage{errors.Join(err, d.release())}
		}
		if harm = cmp.Or(harm, rebuilt, logs.loss()); harm == nil && len(kept.Files) == 0 {
			harm = cmp.Or(logs.doubt(log), d.unlistedTables())
		}
		if harm != nil {
			log.Warn("the directory is damaged, so data that was acknowledged may be missing", "cause", harm)
		}
		return nil
	})
}

// openHarmed goes by the manifest if it can, and otherwise says why it had to do without.
func (d *Disk) openHarmed(logs *readableLogs) (rebuilt, err error) {
	found, torn := pebble.Peek(d.dir, logs)
	if torn == nil {
		_, torn = wholeRecords(logs, found.ManifestFilename)
	}
	if rebuilt = torn; torn == nil {
		if rebuilt = d.openByManifest(logs); rebuilt == nil {
			return nil, nil
		}
	}
	// A crash may tear the manifest's last record, and then the rest is true.
	if d.db, err = rebuild(logs.FS, d.dir, d.options.Logger); err == nil || torn != nil && d.openByManifest(logs) == nil {
		return rebuilt, nil
	}
	return nil, fmt.Errorf("its manifest cannot be used: %w; and without one, %w", rebuilt, err)
}

// openByManifest ends the log before any file that keeps the database from opening, as one does that ingests a bad table.
func (d *Disk) openByManifest(logs *readableLogs) (err error) {
	for d.options.FS = logs; ; {
		if d.db, err = pebble.Open(d.dir, d.options); err == nil || !logs.giveUpLast() {
			return err
		}
	}
}

// unlistedTables is the only sign of a manifest that was cut between two records.
func (d *Disk) unlistedTables() error {
	names, err := d.files.List(d.dir)
	if err != nil {
		return err
	}
	levels, err := d.db.SSTables()
	if extra := len(numbered(names, tableSuffix)) - len(slices.Concat(levels...)); err == nil && extra > 0 {
		return fmt.Errorf("its manifest lacks %d of its tables, which is harmless only if a crash left them", extra)
	}
	return err
}

// lockless does without a lock on a disk that takes no writes, where no server can be running.
type lockless struct{ vfs.FS }

func (fs lockless) Lock(name string) (io.Closer, error) {
	lock, err := fs.FS.Lock(name)
	if errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EIO) {
		return io.NopCloser(nil), nil
	}
	return lock, err
}

// mended shows whichever copy of a manifest has more whole records, and the markers even if they are gone.
// It hides the options files, which reading does not need.
type mended struct{ vfs.FS }

func (fs mended) List(dir string) ([]string, error) {
	names, err := fs.FS.List(dir)
	var manifest string
	for _, name := range names {
		if name = strings.TrimPrefix(name, sparePrefix); strings.HasPrefix(name, manifestPrefix) && later(name, manifest) {
			manifest = name
		}
	}
	// A marker is an empty file that has a serial number and a value in its name.
	for marker, value := range map[string]string{"marker.manifest.": manifest, "marker.format-version.": pebbleFormat.String()} {
		if value != "" && !slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, marker) }) {
			names = append(names, marker+"000001."+value)
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, optionsPrefix) }), err
}

func (fs mended) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if spare, has := spareOf(fs, path); has {
		own, _ := wholeRecords(fs.FS, path) // a copy that cannot be read has none
		if others, _ := wholeRecords(fs.FS, spare); others > own {
			path = spare
		}
	}
	return fs.FS.Open(path, options...)
}

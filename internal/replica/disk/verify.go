package disk

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/codec"
)

// damage is something wrong with a stored file, as opposed to a failure to read it.
type damage struct{ error }

func damaged(format string, args ...any) error { return damage{fmt.Errorf(format, args...)} }

// IsDamage reports whether an error is of a stored file that is wrong or missing.
func IsDamage(err error) bool {
	_, ours := errors.AsType[damage](err)
	// Pebble has no error type for a table of the wrong length.
	return ours || pebble.IsCorruptionError(err) || errors.Is(err, os.ErrNotExist) || strings.Contains(err.Error(), "object size mismatch")
}

// verify looks for the damage that Pebble would pass over, and changes nothing. It returns the receipts that are in force.
// Tables need no such care: each block has a checksum, and the manifest has their lengths.
func verify(fs vfs.FS, dir string) (receipts, error) {
	none := receipts{Files: map[string]receipt{}}
	names, err := fs.List(dir)
	if err != nil {
		return none, err
	}
	found, err := pebble.Peek(dir, fs)
	if err != nil {
		return none, err
	}
	has := func(suffix string) bool { return len(numbered(names, suffix)) > 0 }
	if !found.Exists && (has(logSuffix) || has(tableSuffix)) {
		return none, damaged("the marker that names the manifest is missing")
	}
	if kept, ok := readReceipts(fs, dir); ok && !later(fs.PathBase(found.OptionsFilename), kept.Options) {
		for _, name := range slices.Sorted(maps.Keys(kept.Files)) {
			if err := kept.Files[name].verify(fs, dir, name); err != nil {
				return kept, err
			}
		}
		return kept, nil
	}
	if !found.Exists || found.OptionsFilename == "" { // it was never in use
		return none, nil
	}
	if !has(logSuffix) {
		return none, damaged("its %s file is missing", logSuffix)
	}
	_, err = wholeRecords(fs, found.ManifestFilename)
	return none, err
}

// warnOfBadLog is for a directory without receipts, where damage to the log's end cannot be told from what a power loss leaves.
func warnOfBadLog(fs vfs.FS, dir string, log *slog.Logger) {
	names, _ := fs.List(dir) // it has just been verified
	if logs := numbered(names, logSuffix); len(logs) > 0 {
		if cause := endOfLog(fs, fs.PathJoin(dir, slices.MaxFunc(logs, byNumber))).suspicion(); cause != nil {
			log.Warn("the log may be damaged: unless other servers have it, data that was acknowledged may be missing", "dir", dir, "cause", cause)
		}
	}
}

const tableSuffix = ".sst"

// isNumbered tells Pebble's files from such as a server.log that someone keeps beside them.
func isNumbered(name, suffix string) bool {
	return name != suffix && strings.TrimLeft(name, "0123456789") == suffix
}

func numbered(names []string, suffix string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !isNumbered(name, suffix) })
}

func byNumber(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

// later compares the names of two numbered files.
func later(a, b string) bool { return byNumber(a, b) > 0 }

func readReceipts(fs vfs.FS, dir string) (kept receipts, ok bool) {
	file, err := fs.Open(fs.PathJoin(dir, receiptsFile))
	if err != nil {
		return kept, false
	}
	defer file.Close()
	frame, err := store.ReadFrame(file)
	return kept, err == nil && codec.Unmarshal(frame, &kept) == nil
}

func (r receipt) verify(fs vfs.FS, dir, name string) error {
	file, err := fs.Open(fs.PathJoin(dir, name))
	if errors.Is(err, os.ErrNotExist) {
		return damaged("%s is missing", name)
	} else if err != nil {
		return err
	}
	defer file.Close()
	sum := crc32.New(castagnoli)
	switch size, err := io.CopyN(sum, file, r.Size); {
	case errors.Is(err, io.EOF):
		return damaged("%s has %d bytes, but %d were saved in it", name, size, r.Size)
	case err != nil:
		return err
	case sum.Sum32() != r.Sum:
		return damaged("%s no longer holds what was saved in it", name)
	}
	return nil
}

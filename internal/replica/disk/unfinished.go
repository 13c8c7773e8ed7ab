package disk

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// unfinishedFile is in a directory from before a restore makes its database, which would pass for a new server's.
const unfinishedFile = "RESTORING"

// MarkUnfinished makes a directory that is Unfinished, even after a power loss.
func MarkUnfinished(fs vfs.FS, dir string) error {
	if err := makeDir(fs, dir); err != nil {
		return err
	}
	file, err := fs.Create(fs.PathJoin(dir, unfinishedFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), syncDir(fs, dir))
}

// MarkFinished undoes MarkUnfinished.
func MarkFinished(fs vfs.FS, dir string) error {
	return errors.Join(fs.Remove(fs.PathJoin(dir, unfinishedFile)), syncDir(fs, dir))
}

// Unfinished reports whether a restore into a directory was cut short. Any other trouble shows when it is opened.
func Unfinished(fs vfs.FS, dir string) bool {
	_, err := fs.Stat(fs.PathJoin(dir, unfinishedFile))
	return err == nil
}

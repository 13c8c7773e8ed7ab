package disk

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Only the manifest says which tables count, and in what order. So each is written twice, and salvage reads the better copy.

const manifestPrefix, sparePrefix = "MANIFEST-", "SPARE-"

// spareOf returns the path of a manifest's copy, or false for any other file.
func spareOf(fs vfs.FS, path string) (string, bool) {
	name := fs.PathBase(path)
	return fs.PathJoin(fs.PathDir(path), sparePrefix+name), strings.HasPrefix(name, manifestPrefix)
}

// spareFS keeps the copies.
type spareFS struct{ vfs.FS }

func (fs spareFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(path, category)
	sparePath, has := spareOf(fs, path)
	if err != nil || !has {
		return file, err
	}
	spare, err := fs.FS.Create(sparePath, category)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return twinFile{file, spare}, nil
}

func (fs spareFS) Remove(path string) error {
	if spare, has := spareOf(fs, path); has {
		if err := fs.FS.Remove(spare); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return fs.FS.Remove(path)
}

type twinFile struct {
	vfs.File
	spare vfs.File
}

func (f twinFile) Write(p []byte) (int, error) {
	if _, err := f.spare.Write(bytes.Clone(p)); err != nil { // a vfs.File may alter p
		return 0, err
	}
	return f.File.Write(p)
}

func (f twinFile) Sync() error     { return errors.Join(f.File.Sync(), f.spare.Sync()) }
func (f twinFile) SyncData() error { return errors.Join(f.File.SyncData(), f.spare.SyncData()) }
func (f twinFile) Close() error    { return errors.Join(f.File.Close(), f.spare.Close()) }

// wholeRecords counts a manifest's records up to the first bad one, for which it returns an error.
func wholeRecords(fs vfs.FS, path string) (whole int, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; whole++ {
		next, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
		if errors.Is(err, io.EOF) {
			return whole, nil
		} else if err != nil {
			return whole, damaged("%s has a bad record: %w", fs.PathBase(path), err)
		}
	}
}

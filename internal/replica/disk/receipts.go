package disk

import (
	"bytes"
	"errors"
	"hash/crc32"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica/store"
)

// Pebble reads its write-ahead log and its manifest up to the first bad record, since a crash may tear the last one.
// It cannot tell that from damage: it goes on without the rest, and deletes the tables that the rest named.
// So after each sync of such a file, a receipt says how much of it must be there.

const (
	receiptsFile  = "RECEIPTS"
	optionsPrefix = "OPTIONS-"
	logSuffix     = ".log"
	// receiptsLag is how long a receipt may wait for a sync of its own. An old one only asks for less.
	receiptsLag = time.Second
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// receipt is the length and checksum of the part of a file that was synced.
type receipt struct {
	_    struct{} `cbor:",toarray"`
	Size int64
	Sum  uint32
}

type receipts struct {
	// Options names the file that Pebble made when it was last opened with receipts.
	// A later one means that another program has had the directory since.
	Options string             `cbor:"1,keyasint"`
	Files   map[string]receipt `cbor:"2,keyasint"`
}

// receiptFS is the file system that Pebble is given. It keeps the receipts of one directory.
type receiptFS struct {
	vfs.FS
	dir string

	mu sync.Mutex
	receipts
	// file is opened at the first receipt, when Pebble has locked the directory and found it sound.
	file    vfs.File
	syncDue bool
	closed  bool
	syncing sync.WaitGroup
}

func (fs *receiptFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// A crash may have left a file of this name that Pebble never came to use.
	if err := fs.withdraw(path); err != nil {
		return nil, err
	}
	file, err := fs.FS.Create(path, category)
	return fs.watch(path, file), err
}

func (fs *receiptFS) ReuseForWrite(old, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.withdraw(old); err != nil {
		return nil, err
	}
	file, err := fs.FS.ReuseForWrite(old, path, category)
	return fs.watch(path, file), err
}

func (fs *receiptFS) Remove(path string) error {
	if err := fs.withdraw(path); err != nil {
		return err
	}
	return fs.FS.Remove(path)
}

func (fs *receiptFS) Rename(old, path string) error {
	err := fs.FS.Rename(old, path)
	if name := fs.PathBase(path); err == nil && strings.HasPrefix(name, optionsPrefix) {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		fs.Options = name
		return fs.saveNow()
	}
	return err
}

func (fs *receiptFS) watch(path string, file vfs.File) vfs.File {
	name := fs.PathBase(path)
	if file == nil || !strings.HasSuffix(name, logSuffix) && !strings.HasPrefix(name, manifestPrefix) {
		return file
	}
	return &watchedFile{File: file, fs: fs, name: name}
}

// withdraw must be durable before the file goes.
func (fs *receiptFS) withdraw(path string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if _, ok := fs.Files[fs.PathBase(path)]; !ok {
		return nil
	}
	delete(fs.Files, fs.PathBase(path))
	return fs.saveNow()
}

func (fs *receiptFS) issue(name string, r receipt) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if _, ok := fs.Files[name]; !ok { // its name must last too
		if err := syncDir(fs.FS, fs.dir); err != nil {
			return err
		}
	}
	fs.Files[name] = r
	if !fs.syncDue {
		fs.syncDue = true
		time.AfterFunc(receiptsLag, fs.syncLate)
	}
	return fs.save()
}

func (fs *receiptFS) syncLate() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.syncDue = false; !fs.closed && fs.file != nil {
		fs.syncing.Go(func() { _ = fs.file.SyncData() }) // a failing disk shows at the log's next sync
	}
}

// SyncReceipts makes sure that damage to anything that has been synced will be noticed, even after a power loss.
func (d *Disk) SyncReceipts() error {
	d.files.mu.Lock()
	file := d.files.file
	d.files.mu.Unlock()
	return file.SyncData()
}

// save writes in place. Receipts that a power loss tears count as none.
func (fs *receiptFS) save() (err error) {
	if fs.file == nil {
		if fs.file, err = fs.OpenReadWrite(fs.PathJoin(fs.dir, receiptsFile), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if err := syncDir(fs.FS, fs.dir); err != nil {
			return err
		}
	}
	var frame bytes.Buffer
	if err := store.WriteFrame(&frame, store.Encode(fs.receipts)); err != nil {
		return err
	}
	_, err = fs.file.WriteAt(frame.Bytes(), 0)
	return err
}

func (fs *receiptFS) saveNow() error {
	if err := fs.save(); err != nil {
		return err
	}
	return fs.file.SyncData()
}

func syncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (fs *receiptFS) close() error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.closed = true; fs.file == nil {
		return nil
	}
	fs.syncing.Wait()
	return errors.Join(fs.file.SyncData(), fs.file.Close())
}

// watchedFile is one that Pebble only appends to, from one goroutine at a time.
type watchedFile struct {
	vfs.File
	fs      *receiptFS
	name    string
	written receipt
}

func (f *watchedFile) Write(p []byte) (int, error) {
	// The sum comes first, because a vfs.File may alter p.
	f.written.Size, f.written.Sum = f.written.Size+int64(len(p)), crc32.Update(f.written.Sum, castagnoli, p)
	return f.File.Write(p)
}

func (f *watchedFile) Sync() error     { return f.synced(f.File.Sync()) }
func (f *watchedFile) SyncData() error { return f.synced(f.File.SyncData()) }

func (f *watchedFile) synced(err error) error {
	if err != nil {
		return err
	}
	return f.fs.issue(f.name, f.written)
}

// Package spool keeps a prober's results on disk until the cluster has saved them.
//
// The file is a run of records, each with a marker, a length and a checksum. A reader that meets anything else
// looks for the next marker, so a torn or damaged record costs only itself.
package spool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
)

const (
	// DefaultLimit is far above what a prober can measure between losing its leader and losing its lease.
	DefaultLimit = 64 << 20

	marker     = "CWSP"
	headerSize = len(marker) + 8
	version    = 1
	// syncAfter is how long a batch may wait before it is synced. Nearly all are acknowledged sooner,
	// and a write alone survives the death of the process.
	syncAfter = 500 * time.Millisecond
	// headroom must be free for a full spool to count as usable again.
	headroom = 16 << 10
)

// ErrFull says that the spool has reached its limit.
var ErrFull = errors.New("the spool is full")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type record struct {
	Version int         `cbor:"1,keyasint"`
	VP      route.VP    `cbor:"2,keyasint"`
	Batch   probe.Batch `cbor:"3,keyasint"`
}

// Spool is one vantage point's file, locked for as long as it is open. It is not safe for concurrent use.
type Spool struct {
	file        *os.File
	vp          route.VP
	size, limit int64
	stored      map[probe.BatchID]bool
	// unsynced is when the oldest write since the last sync was made, or zero.
	unsynced time.Time
	failed   bool
}

// Found is what an earlier run left.
type Found struct {
	Batches []probe.Batch
	// Damaged counts the bytes that could not be read.
	Damaged int
}

// Open makes or opens the spool in dir, which may grow to limit bytes.
func Open(dir string, vp route.VP, limit int64) (*Spool, Found, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, Found{}, err
	}
	file, err := os.OpenFile(filepath.Join(dir, "spool"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, Found{}, err
	}
	s := &Spool{file: file, vp: vp, limit: limit, stored: map[probe.BatchID]bool{}}
	found, err := s.load()
	if err != nil {
		return nil, Found{}, errors.Join(fmt.Errorf("%s: %w", file.Name(), err), file.Close())
	}
	return s, found, syncDir(dir)
}

func (s *Spool) load() (found Found, err error) {
	if err := lock(s.file); err != nil {
		return found, err
	}
	data, err := io.ReadAll(s.file)
	if err != nil {
		return found, err
	}
	s.size = int64(len(data))
	for len(data) > 0 {
		body, ok := Unframe(data)
		if !ok {
			found.Damaged, data = found.Damaged+1, data[1:]
			continue
		}
		data = data[headerSize+len(body):]
		var r record
		if err := codec.Unmarshal(body, &r); err != nil || r.Version != version {
			return found, errors.New("it was written by a newer Changewatch; run that one until its results are delivered")
		}
		if r.VP != s.vp {
			return found, fmt.Errorf("it holds results of vantage point %q, not %q; give each prober its own directory", r.VP, s.vp)
		}
		found.Batches, s.stored[r.Batch.ID()] = append(found.Batches, r.Batch), true
	}
	return found, nil
}

// Frame puts a marker, a length and a checksum before a record.
func Frame(body []byte) []byte {
	b := binary.BigEndian.AppendUint32([]byte(marker), uint32(len(body)))
	return append(binary.BigEndian.AppendUint32(b, crc32.Checksum(body, castagnoli)), body...)
}

// Unframe returns the record that b begins with, if that is whole.
func Unframe(b []byte) (body []byte, ok bool) {
	if len(b) < headerSize || !bytes.HasPrefix(b, []byte(marker)) {
		return nil, false
	}
	size := int64(binary.BigEndian.Uint32(b[len(marker):]))
	if size == 0 || size > int64(len(b)-headerSize) {
		return nil, false
	}
	body = b[headerSize:][:size]
	return body, crc32.Checksum(body, castagnoli) == binary.BigEndian.Uint32(b[len(marker)+4:])
}

// Keep is given all unacknowledged batches, oldest first. It writes those that it lacks, and frees the file
// once it holds none of them. After an error the caller must hold on to the batches, make no more, and call again.
func (s *Spool) Keep(unacked []probe.Batch) error {
	err := s.keep(unacked)
	s.failed = err != nil
	return err
}

func (s *Spool) keep(unacked []probe.Batch) error {
	if !slices.ContainsFunc(unacked, func(b probe.Batch) bool { return s.stored[b.ID()] }) {
		if err := s.empty(); err != nil {
			return err
		}
	}
	for _, b := range unacked {
		if s.stored[b.ID()] {
			continue
		}
		body, err := codec.Marshal(record{Version: version, VP: s.vp, Batch: b})
		if err != nil {
			return err
		}
		if err := s.write(Frame(body)); err != nil {
			return err
		}
		s.stored[b.ID()] = true
	}
	if s.failed {
		size := s.size
		if err := s.write(make([]byte, min(headroom, s.limit/4))); err != nil {
			return err
		}
		return s.cut(size)
	}
	if !s.unsynced.IsZero() && time.Since(s.unsynced) >= syncAfter {
		s.unsynced = time.Time{}
		return s.file.Sync()
	}
	return nil
}

func (s *Spool) empty() error {
	clear(s.stored)
	if s.unsynced = (time.Time{}); s.size == 0 {
		return nil
	}
	return s.cut(0)
}

func (s *Spool) cut(size int64) error {
	if err := s.file.Truncate(size); err != nil {
		return err
	}
	s.size = size
	return nil
}

func (s *Spool) write(b []byte) error {
	if s.size+int64(len(b)) > s.limit {
		return ErrFull
	}
	if _, err := s.file.Write(b); err != nil {
		return errors.Join(err, s.cut(s.size))
	}
	if s.size += int64(len(b)); s.unsynced.IsZero() {
		s.unsynced = time.Now()
	}
	return nil
}

// Close syncs the file and gives up its lock.
func (s *Spool) Close() error { return errors.Join(s.file.Sync(), s.file.Close()) }

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

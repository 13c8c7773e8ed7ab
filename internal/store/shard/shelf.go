package shard

import (
	"encoding/binary"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// shelf holds a short record for each of some paths. The zero value is empty.
//
// The records are appended to one block that is never modified. So an event that gives millions of paths a record
// adds nothing for the collector to follow, and a checkpoint captures the block without copying it.
type shelf struct {
	log []byte
	at  map[routeset.Dest]uint32
	// dead counts the bytes of the records that later ones have replaced.
	dead int
}

// get returns a path's record, which is read-only, or nil.
func (s *shelf) get(d routeset.Dest) []byte {
	at, ok := s.at[d]
	if !ok {
		return nil
	}
	size, n := binary.Uvarint(s.log[at:])
	return s.log[int(at)+n:][:size]
}

// put replaces a path's record. An empty one removes it.
func (s *shelf) put(d routeset.Dest, record []byte) {
	old := s.get(d)
	if old == nil && len(record) == 0 {
		return
	}
	s.dead += len(old)
	s.append(d, record)
	switch {
	case len(s.at) == 0:
		*s = shelf{}
	case 2*s.dead > len(s.log):
		s.compact()
	}
}

func (s *shelf) append(d routeset.Dest, record []byte) {
	w := blob.Writer(s.log)
	if w.Uint(uint64(d)); len(record) == 0 {
		delete(s.at, d)
	} else {
		if s.at == nil {
			s.at = map[routeset.Dest]uint32{}
		}
		s.at[d] = uint32(len(w))
	}
	w.Bytes(record)
	s.log = w
}

func (s *shelf) compact() {
	next := shelf{log: make([]byte, 0, len(s.log)-s.dead), at: make(map[routeset.Dest]uint32, len(s.at))}
	for in := blob.NewReader(s.log); in.More(); {
		d := routeset.Dest(in.Uint())
		at := len(s.log) - len(in.Rest())
		if record := in.Bytes(); int(s.at[d]) == at {
			next.append(d, record)
		}
	}
	*s = next
}

// load fills an empty shelf from another's log.
func (s *shelf) load(log []byte) error {
	in := blob.NewReader(log)
	for in.More() {
		s.put(routeset.Dest(in.Uint()), in.Bytes())
	}
	return in.Err()
}

// listedShelf is a shelf that also keeps the set of its paths.
type listedShelf struct {
	shelf
	paths   roaring.Bitmap
	marks   routeset.Marks // the same, for asking about one
	unsaved bool
}

func (s *listedShelf) has(d routeset.Dest) bool { return s.marks.Has(d) }

func (s *listedShelf) get(d routeset.Dest) []byte {
	if !s.has(d) {
		return nil
	}
	return s.shelf.get(d)
}

func (s *listedShelf) put(d routeset.Dest, record []byte) {
	s.unsaved = true
	if len(record) == 0 && !s.has(d) {
		return
	}
	if s.shelf.put(d, record); len(record) == 0 {
		s.paths.Remove(uint32(d))
	} else if !s.has(d) {
		s.paths.Add(uint32(d))
	}
	s.marks.Set(d, len(record) > 0)
}

func (s *listedShelf) load(log []byte) error {
	err := s.shelf.load(log)
	for d := range s.at {
		s.paths.Add(uint32(d))
		s.marks.Set(d, true)
	}
	return err
}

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
	at  routeset.Map[uint32]
	// dead counts the bytes of the records that later ones have replaced.
	dead int
}

// get returns a path's record, which is read-only, or nil.
func (s *shelf) get(d routeset.Dest) []byte {
	at, ok := s.at.Get(d)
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
	case s.at.Len() == 0:
		*s = shelf{}
	case 2*s.dead > len(s.log):
		s.compact()
	}
}

func (s *shelf) append(d routeset.Dest, record []byte) {
	if need := len(s.log) + len(record) + 2*binary.MaxVarintLen32; need > cap(s.log) { // append would copy a long one twice as often
		s.log = append(make([]byte, 0, need+need/2), s.log...)
	}
	w := blob.Writer(s.log)
	if w.Uint(uint64(d)); len(record) == 0 {
		s.at.Delete(d)
	} else {
		s.at.Set(d, uint32(len(w)))
	}
	w.Bytes(record)
	s.log = w
}

func (s *shelf) compact() {
	old := s.log
	s.log, s.dead = make([]byte, 0, (len(old)-s.dead)*3/2), 0
	// A record only moves towards the start, so no later one of its path is taken for it.
	for in := blob.NewReader(old); in.More(); {
		d := routeset.Dest(in.Uint())
		live, _ := s.at.Get(d)
		if at, record := len(old)-len(in.Rest()), in.Bytes(); int(live) == at {
			s.append(d, record)
		}
	}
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
	paths roaring.Bitmap
	// marks has the same, for asking about one. It may be left unset.
	marks   routeset.Flag
	unsaved bool
}

func (s *listedShelf) has(d routeset.Dest) bool {
	if s.marks == (routeset.Flag{}) {
		_, ok := s.at.Get(d)
		return ok
	}
	return s.marks.Has(d)
}

func (s *listedShelf) mark(d routeset.Dest, in bool) {
	if s.marks != (routeset.Flag{}) {
		s.marks.Set(d, in)
	}
}

func (s *listedShelf) get(d routeset.Dest) []byte {
	if !s.has(d) {
		return nil
	}
	return s.shelf.get(d)
}

func (s *listedShelf) put(d routeset.Dest, record []byte) {
	had := s.has(d)
	if s.unsaved = true; len(record) == 0 && !had {
		return
	}
	if s.shelf.put(d, record); len(record) == 0 {
		s.paths.Remove(uint32(d))
	} else if !had {
		s.paths.Add(uint32(d))
	}
	s.mark(d, len(record) > 0)
}

func (s *listedShelf) load(log []byte) error {
	err := s.shelf.load(log)
	for d := range s.at.All() {
		s.paths.Add(uint32(d))
		s.mark(d, true)
	}
	return err
}

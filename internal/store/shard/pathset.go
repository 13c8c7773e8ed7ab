package shard

import (
	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/routeset"
)

// pathSet is some of a vantage point's paths, as a part of its checkpoint. One that never had any is not written.
type pathSet struct {
	paths   roaring.Bitmap
	unsaved bool
}

func (s *pathSet) has(d routeset.Dest) bool { return s.paths.Contains(uint32(d)) }

func (s *pathSet) add(d routeset.Dest) { s.unsaved = s.paths.CheckedAdd(uint32(d)) || s.unsaved }

func (s *pathSet) drop(paths *roaring.Bitmap) {
	s.unsaved = s.unsaved || s.paths.Intersects(paths)
	s.paths.AndNot(paths)
}

// capture returns nil if it has not changed since it was last called.
func (s *pathSet) capture() func() []byte {
	if !s.unsaved {
		return nil
	}
	s.unsaved = false
	var w blob.Writer
	w.Bitmap(&s.paths)
	return func() []byte { return w }
}

func (s *pathSet) decode(value []byte) error {
	in := blob.NewReader(value)
	s.paths.Or(in.Bitmap())
	return in.End()
}

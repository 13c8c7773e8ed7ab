package routeset

import (
	"encoding/binary"

	"github.com/RoaringBitmap/roaring/v2"
)

// Flags holds eight sets of destinations in a byte for each, so that one read of memory tells of them all. The zero value is empty.
type Flags struct{ lines paged[[64]uint8] }

// Flag is one of the sets. It stays good for as long as its Flags are not copied.
type Flag struct {
	of  *Flags
	bit uint8
}

// Flag returns the set with a number below 8.
func (fs *Flags) Flag(number int) Flag { return Flag{fs, 1 << number} }

func (fs *Flags) get(d Dest) uint8 {
	if page := fs.lines.page(int(d / 64 / pageSize)); page != nil {
		return page[d/64%pageSize][d%64]
	}
	return 0
}

// Warm brings the paths' flags into the processor's cache. What it returns only keeps the compiler from dropping the reads.
//
//go:noinline
func (fs *Flags) Warm(wants []Want) (sum uint8) {
	for _, w := range wants {
		sum += fs.get(w.Dest)
	}
	return sum
}

// Has reports whether d is in the set.
func (f Flag) Has(d Dest) bool { return f.of.get(d)&f.bit != 0 }

// Set puts d in the set, or takes it out.
func (f Flag) Set(d Dest, in bool) {
	if f.Has(d) != in {
		f.of.lines.open(int(d / 64 / pageSize))[d/64%pageSize][d%64] ^= f.bit
	}
}

// AddAll puts some destinations in the set.
func (f Flag) AddAll(paths *roaring.Bitmap) {
	for d := range Dests(paths) {
		f.of.lines.open(int(d / 64 / pageSize))[d/64%pageSize][d%64] |= f.bit
	}
}

// Clear empties the set.
func (f Flag) Clear() {
	for i := range f.of.lines.pages {
		for j := range pageSize {
			for line := f.of.lines.pages[i][j][:]; len(line) > 0; line = line[8:] {
				binary.NativeEndian.PutUint64(line, binary.NativeEndian.Uint64(line)&^(uint64(f.bit)*0x0101010101010101))
			}
		}
	}
}

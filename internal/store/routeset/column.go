package routeset

import (
	"encoding/binary"
	"math/bits"
)

// column is one field of a list of records that are packed bit to bit. A record's fields share a cache line,
// and each takes only the bits that its largest value needs.
type column struct {
	records []byte
	// start is the field's first bit in a record of stride bits.
	start, stride uint
	mask          uint64
}

// holding returns a column that is wide enough for values up to most. It is of no use until pack has placed it.
func holding(most int) column { return column{mask: 1<<bits.Len(uint(most)) - 1} }

// pack makes room for n records of the columns.
func pack(n int, columns ...*column) {
	var stride uint
	for _, c := range columns {
		c.start, stride = stride, stride+uint(bits.Len64(c.mask))
	}
	records := make([]byte, uint(n)*stride/8+8) // every access is of 8 bytes
	for _, c := range columns {
		c.records, c.stride = records, stride
	}
}

func (c *column) get(i uint32) uint64 {
	bit := uint(i)*c.stride + c.start
	return binary.LittleEndian.Uint64(c.records[bit/8:bit/8+8]) >> (bit % 8) & c.mask
}

// put sets a value that is still zero.
func (c *column) put(i, v uint32) {
	bit := uint(i)*c.stride + c.start
	word := c.records[bit/8:]
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|uint64(v)<<(bit%8))
}

// Package codec encodes the messages that only Changewatch's own processes and files see.
// It is CBOR with numbered fields, so the decision code needs no second set of generated types.
package codec

import (
	"math"

	"github.com/fxamacker/cbor/v2"
)

var (
	encoder = must(cbor.EncOptions{Sort: cbor.SortBytewiseLexical}.EncMode())
	decoder = must(cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode())
)

// Marshal encodes v. Equal values give equal bytes.
func Marshal(v any) ([]byte, error) { return encoder.Marshal(v) }

// Unmarshal decodes data into v.
func Unmarshal(data []byte, v any) error { return decoder.Unmarshal(data, v) }

// ByteString returns the contents of a well-formed item without copying them, if it is a byte string as Marshal writes one.
func ByteString(item []byte) (contents []byte, ok bool) {
	const major, oneByte, eightBytes = 0x40, 24, 27 // RFC 8949, section 3
	switch length := item[0] ^ major; {
	case length < oneByte:
		return item[1:], true
	case length <= eightBytes:
		return item[1+1<<(length-oneByte):], true
	}
	return nil, false
}

func must[T any](mode T, err error) T {
	if err != nil {
		panic(err)
	}
	return mode
}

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

func must[T any](mode T, err error) T {
	if err != nil {
		panic(err)
	}
	return mode
}

package store

import (
	"bytes"
	"testing"
)

// copier writes rows back into the form that they were read from.
type copier struct{ frame []byte }

func (c *copier) Set(key, value []byte) { c.frame = appendField(appendField(c.frame, key), value) }
func (*copier) Delete([]byte)           {}
func (*copier) DeleteRange(_, _ []byte) {}

func FuzzRows(f *testing.F) {
	f.Add(appendField(appendField(nil, []byte("key")), nil))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01})
	f.Fuzz(func(t *testing.T, frame []byte) {
		var first, second copier
		if setRows(&first, frame) == nil && (setRows(&second, first.frame) != nil || !bytes.Equal(first.frame, second.frame)) {
			t.Errorf("%x does not read back alike", frame)
		}
	})
}

func FuzzFrame(f *testing.F) {
	f.Add([]byte("data"), uint16(3), byte(1))
	f.Add([]byte{}, uint16(7), byte(0x80))
	f.Fuzz(func(t *testing.T, data []byte, at uint16, flip byte) {
		var stream bytes.Buffer
		if err := WriteFrame(&stream, data); err != nil {
			t.Fatal(err)
		}
		damaged := stream.Bytes()
		place := int(at) % len(damaged)
		if _, err := ReadFrame(bytes.NewReader(damaged[:place])); err == nil {
			t.Error("a frame that was cut short was read")
		}
		damaged[place] ^= flip
		if got, err := ReadFrame(&stream); (err == nil) != (flip == 0) || err == nil && !bytes.Equal(got, data) {
			t.Errorf("with byte %d flipped by %x: %x, %v", place, flip, got, err)
		}
	})
}

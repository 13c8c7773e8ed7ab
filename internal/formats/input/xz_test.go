package input

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/ulikunitz/xz"
)

func TestAnXZFileIsWholeOrAnError(t *testing.T) {
	text := strings.Repeat("192.0.2.1\n", 30)
	var file bytes.Buffer
	w, err := xz.WriterConfig{BlockSize: 100}.NewWriter(&file)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := io.WriteString(w, text); err != nil || w.Close() != nil {
		t.Fatal(err)
	}
	read := func(data []byte) (string, error) {
		r, err := Decompress(bytes.NewReader(data))
		if err != nil {
			return "", err
		}
		got, err := io.ReadAll(r)
		return string(got), err
	}
	whole := file.Bytes()
	for size := len("\xfd7zXZ\x00"); size < len(whole); size++ {
		if got, err := read(whole[:size]); err == nil {
			t.Errorf("%d of %d bytes pass for a file of %d", size, len(whole), len(got))
		}
	}
	padding := make([]byte, 20)
	if got, err := read(bytes.Join([][]byte{whole, padding, whole, padding}, nil)); err != nil || got != text+text {
		t.Errorf("two padded streams give %d bytes, and %v", len(got), err)
	}
}

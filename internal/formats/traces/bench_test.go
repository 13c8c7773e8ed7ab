package traces

import (
	"bytes"
	"io"
	"os"
	"testing"

	"changewatch.dev/changewatch/internal/formats/input"
	"changewatch.dev/changewatch/internal/route"
)

// BenchmarkAtlas reports megabytes of JSON a second.
func BenchmarkAtlas(b *testing.B) {
	compressed, err := os.ReadFile(dataDir + "/atlas-series/france-2016-v4-part1.jsonl.gz")
	if err != nil {
		b.Skip("the third-party sample data is not here")
	}
	compressed = bytes.Repeat(compressed, 4)
	text, err := input.Decompress(bytes.NewReader(compressed))
	if err != nil {
		b.Fatal(err)
	}
	plain, err := io.ReadAll(text)
	if err != nil {
		b.Fatal(err)
	}
	for name, content := range map[string][]byte{"plain": plain, "gzip": compressed} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(plain)))
			for b.Loop() {
				if err := new(Reader).Read(b.Context(), Source{Content: bytes.NewReader(content)}, func(route.Record) error { return nil }); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

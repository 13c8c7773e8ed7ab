// Extract makes format1.cbor.zst. It builds only inside a checkout of 78dd322. Give it, on standard input, a backup
// that this release took 335 s into `changewatch bench format1.yaml --servers ADDRESS`, at a server of two shards.
package main

import (
	"encoding/binary"
	"os"

	"github.com/klauspost/compress/zstd"

	"changewatch.dev/changewatch/internal/catalog"
	"changewatch.dev/changewatch/internal/codec"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/shard"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func main() {
	in := must(zstd.NewReader(os.Stdin))
	frames := func() (all [][]byte) {
		for frame := must(store.ReadFrame(in)); len(frame) > 0; frame = must(store.ReadFrame(in)) {
			all = append(all, frame)
		}
		return all
	}
	for range 4 { // the rows and entries of two shards
		frames()
	}
	row, entries := frames()[1], frames()
	row = row[1+len("catalog"):]
	_, n := binary.Uvarint(row)
	rows, state := shard.NewMemRows(), catalog.New()
	rows.Set([]byte("catalog"), row[n:])
	must(0, state.Load(rows))
	checkpoints := map[int][]byte{0: row[n:]}
	for i, entry := range entries {
		if must(state.Apply(entry, nil)); i+1 == len(entries)/2 || i+1 == len(entries) {
			must(0, state.Checkpoint()(rows))
			checkpoints[i+1] = must(rows.Get([]byte("catalog")))
		}
	}
	data := must(codec.Marshal(map[string]any{"Checkpoints": checkpoints, "Entries": entries, "Events": state.Events().All()}))
	must(os.Stdout.Write(must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))).EncodeAll(data, nil)))
}

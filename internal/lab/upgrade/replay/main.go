// Replay applies a cluster's logs, and prints digests of the rows that they lead to. Its input is the CBOR of each group's entries, the catalog's first.
// The tests also copy it into the last release's source, so it may use only what that has too.
package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"log"
	"os"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/shard"
)

// digestEvery is a number of entries. It is small, since a doubt may be lifted within a second.
const digestEvery = 5

func main() {
	data, err := io.ReadAll(os.Stdin)
	check(err)
	var logs [][][]byte
	check(codec.Unmarshal(data, &logs))
	replay("the catalog", catalog.New(), logs[0])
	for i, entries := range logs[1:] {
		replay(fmt.Sprint("shard ", i), shard.New(), entries)
	}
}

func replay(name string, m kv.Machine, entries [][]byte) {
	rows := shard.NewMemRows()
	check(m.Load(rows))
	for i, entry := range entries {
		_, err := m.Apply(entry, rows)
		if check(err); (len(entries)-1-i)%digestEvery != 0 {
			continue
		}
		check(m.Checkpoint()(rows))
		sum := sha256.New()
		check(rows.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
			fmt.Fprintf(sum, "%d %d %s%s", len(key), len(value), key, value)
			return true
		}))
		fmt.Printf("%s after %d entries: %.4x\n", name, i+1, sum.Sum(nil))
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

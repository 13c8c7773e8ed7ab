// This program stands in for weeks of history. It adds random rows, which no reader looks for, to each shard of a stopped server.
//
//	go run ./journal/changing-while-running DIR MIB_PER_SHARD
package main

import (
	"crypto/rand"
	"encoding/binary"
	"log"
	"log/slog"
	"os"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/replica/disk"
	"changewatch.dev/changewatch/internal/replica/store"
)

const rowBytes, rowsAtOnce = 80, 1 << 18

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	d := must(disk.Open(vfs.Default, os.Args[1], slog.Default(), func(err error) { log.Fatal(err) }))
	count := must(strconv.ParseUint(os.Args[2], 10, 64)) << 20 / rowBytes
	for i := range must(store.ReadServer(d)).Genesis.Roster.Shards() {
		rows := store.Rows{Group: replica.Shard(i), Generation: must(store.ReadReplica(d, replica.Shard(i))).Generation}
		value := make([]byte, rowBytes-10)
		for from := uint64(0); from < count; from += rowsAtOnce {
			batch := d.Bulk()
			w := rows.Writer(batch)
			for n := from; n < min(from+rowsAtOnce, count); n++ {
				must(rand.Read(value))
				w.Set(binary.BigEndian.AppendUint64([]byte("d\x00\x00\x00\x01h"), n), value)
			}
			must(0, batch.Commit(true))
		}
	}
	must(0, d.Close())
}

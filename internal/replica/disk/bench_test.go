package disk

import (
	"crypto/rand"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkSyncsDuringCheckpoints writes eight checkpoints of 100 MB in a row, among rows that are in the memtable,
// and times the log's syncs meanwhile.
func BenchmarkSyncsDuringCheckpoints(b *testing.B) {
	d, err := Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler), func(err error) { panic(err) })
	must(b, err)
	defer d.Close()
	noise, seq := make([]byte, 100<<20), 0
	_, _ = rand.Read(noise) // never fails
	logAndApply := func(sync bool) {
		batch := d.Batch()
		for range 100 {
			seq++
			batch.Set(fmt.Appendf(nil, "r%d.5.%x", seq%8, noise[seq%1e6:][:8]), noise[seq%1e6:][:200])
		}
		must(b, batch.Commit(sync))
	}
	var times []time.Duration
	for b.Loop() {
		for range 2000 {
			logAndApply(false)
		}
		done := make(chan struct{})
		var syncing sync.WaitGroup
		syncing.Go(func() {
			for ticks := time.Tick(2 * time.Millisecond); ; {
				select {
				case <-done:
					return
				case <-ticks:
				}
				began := time.Now()
				logAndApply(true)
				times = append(times, time.Since(began))
			}
		})
		for shard := range 8 {
			checkpoint := d.Bulk()
			for i := range 100 {
				checkpoint.Set(fmt.Appendf(nil, "r%d.%d.%d", shard, i%10, i), noise[i<<20:][:1<<20])
			}
			must(b, checkpoint.Commit(true))
		}
		close(done)
		syncing.Wait()
	}
	slices.Sort(times)
	b.ReportMetric(times[len(times)*99/100].Seconds()*1000, "sync-p99-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1000, "sync-max-ms")
}

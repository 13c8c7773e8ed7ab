//go:build unix

package replica_test

import (
	"crypto/rand"
	"fmt"
	"maps"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/replica/core"
)

// onDisk starts three servers of 16 shards on real files.
func onDisk(b *testing.B) *cluster {
	dir := b.TempDir()
	c := newCluster(b, 16, "a", "b", "c")
	c.dir, c.limits = dir, core.DefaultLimits
	c.limits.KeepTicks = 10
	for name := range c.disks {
		c.disks[name] = vfs.Default
	}
	c.start("a", "b", "c")
	c.settle()
	time.Sleep(3 * time.Second) // for leaders to find their places
	return c
}

func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data) // never fails
	return string(data)
}

// timeAcks writes 4 KB to each of eight shards every 20 ms while during runs, and reports how long they took.
func timeAcks(b *testing.B, c *cluster, during func()) {
	var mu sync.Mutex
	var times []time.Duration
	var writers sync.WaitGroup
	done, entry, before := make(chan struct{}), noise(4000), terms(c)
	for i := range 8 {
		writers.Go(func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(20 * time.Millisecond):
				}
				began := time.Now()
				for !c.try(replica.Shard(i), entry) {
					time.Sleep(time.Millisecond)
				}
				mu.Lock()
				times = append(times, time.Since(began))
				mu.Unlock()
			}
		})
	}
	during()
	close(done)
	writers.Wait()
	slices.Sort(times)
	for unit, share := range map[string]float64{"ack-p50-ms": 0.5, "ack-p99-ms": 0.99, "ack-max-ms": 1} {
		b.ReportMetric(times[int(share*float64(len(times)-1))].Seconds()*1000, unit)
	}
	b.ReportMetric(float64(terms(c)-before), "elections")
}

func terms(c *cluster) (sum uint64) {
	for _, g := range c.servers()["a"].Status().Groups {
		sum += g.Term
	}
	return sum
}

// fill writes 256 MB to each of four shards, in entries of 4 MB.
func fill(c *cluster) {
	var writers sync.WaitGroup
	entry := noise(4 << 20)
	for i := range 4 {
		writers.Go(func() {
			for n := 0; n < 64; {
				if c.try(replica.Shard(8+i), entry) {
					n++
				}
			}
		})
	}
	writers.Wait()
}

// timeCPU reports what three servers in this process use while during runs.
func timeCPU(b *testing.B, during func()) {
	cpu := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // never fails for this process
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := cpu()
	for b.Loop() {
		during()
	}
	b.ReportMetric((cpu()-before).Seconds()/b.Elapsed().Seconds()/3, "cores/server")
}

func BenchmarkIdle(b *testing.B) {
	onDisk(b)
	timeCPU(b, func() { time.Sleep(5 * time.Second) })
}

// BenchmarkSteady adds 2,000 reads a second, spread over all servers and shards.
func BenchmarkSteady(b *testing.B) {
	c := onDisk(b)
	read := func() {
		var readers sync.WaitGroup
		servers, ticks := slices.Collect(maps.Values(c.servers())), time.Tick(time.Millisecond)
		for i := range 10_000 {
			if i%2 == 0 {
				<-ticks
			}
			readers.Go(func() {
				if err := servers[i%3].Group(replica.Shard(i % 16)).Read(b.Context()); err != nil {
					b.Error(err)
				}
			})
		}
		readers.Wait()
	}
	timeCPU(b, func() { timeAcks(b, c, read) })
}

func BenchmarkAcksDuringImport(b *testing.B) {
	c := onDisk(b)
	b.SetBytes(1 << 30)
	for b.Loop() {
		timeAcks(b, c, func() { fill(c) })
	}
}

func BenchmarkRefillEmptyDisk(b *testing.B) {
	c := onDisk(b)
	fill(c)
	time.Sleep(3 * time.Second) // for the log to be compacted
	b.SetBytes(1 << 30)
	for b.Loop() {
		c.must(c.stop("c"))
		c.must(os.RemoveAll(c.config("c").Dir))
		timeAcks(b, c, func() {
			c.start("c")
			c.settle()
		})
	}
	c.check()
}

// BenchmarkCatalogReads has every server of a growing cluster read the catalog 200 times a second.
func BenchmarkCatalogReads(b *testing.B) {
	for _, size := range []int{3, 6, 12} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			names := strings.Split("abcdefghijkl"[:size], "")
			c := newCluster(b, 1, names...)
			c.replicas = 3
			c.start(names...)
			c.settle()
			leader := c.servers()[c.servers()["a"].Status().Groups[replica.Catalog].Leader]
			before := leader.ReceivedBytes()
			var waited, reads atomic.Int64
			for b.Loop() {
				var readers sync.WaitGroup
				for _, s := range c.servers() {
					readers.Go(func() {
						for range 1000 {
							time.Sleep(mathrand.N(10 * time.Millisecond))
							readers.Go(func() {
								began := time.Now()
								c.must(s.Group(replica.Catalog).Read(b.Context()))
								waited.Add(int64(time.Since(began)))
								reads.Add(1)
							})
						}
					})
				}
				readers.Wait()
			}
			b.ReportMetric(float64(leader.ReceivedBytes()-before)/b.Elapsed().Seconds()/1000, "leader-kB/s")
			b.ReportMetric(float64(waited.Load())/float64(reads.Load())/1e6, "read-ms")
		})
	}
}

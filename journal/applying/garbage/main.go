//go:build ignore

// This holds a heap like a full-size server's, makes garbage at a steady rate on two cores, and prints what package heap makes of it.
package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"changewatch.dev/changewatch/internal/server/heap"
)

type node struct {
	next *node
	data []byte
}

func read() (cycles uint64, collecting, working float64) {
	s := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}, {Name: "/cpu/classes/user:cpu-seconds"}}
	metrics.Read(s)
	return s[0].Value.Uint64(), s[1].Value.Float64(), s[2].Value.Float64()
}

func main() {
	rate := flag.Int("rate", 200, "MB of garbage a second")
	flag.Parse()
	heap.PreferHugePages()
	go heap.TuneCollector(context.Background())
	var routes [][]byte
	for range 1100 {
		block := make([]byte, 4<<20)
		for i := 0; i < len(block); i += 4096 {
			block[i] = 1
		}
		routes = append(routes, block)
	}
	nodes := make([]*node, 1_500_000)
	for i := range nodes {
		nodes[i] = &node{data: make([]byte, 16<<rand.IntN(6))}
	}
	runtime.GC()
	cycles, collecting, working := read()
	for part := range 2 {
		go func() {
			for began, made := time.Now(), 0; ; {
				if made < int(time.Since(began).Seconds()*float64(*rate)*5e5) {
					data := make([]byte, 16<<rand.IntN(14))
					if data[0], made = 1, made+len(data); len(data) <= 512 {
						nodes[2*rand.IntN(len(nodes)/2)+part] = &node{data: data}
					}
				}
			}
		}()
	}
	time.Sleep(25 * time.Second) // the runtime gives back what loading took
	var peak int
	for range 200 {
		time.Sleep(100 * time.Millisecond)
		pages, _ := os.ReadFile("/proc/self/statm")
		var size, resident int
		fmt.Sscan(string(pages), &size, &resident)
		peak = max(peak, resident>>8)
	}
	c, gc, w := read()
	fmt.Printf("%d MB/s: %d cycles, the collector %.1f%% of the rest, peak %d MiB\n", *rate, c-cycles, 100*(gc-collecting)/(w-working), peak)
	runtime.KeepAlive(routes)
}

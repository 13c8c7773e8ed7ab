//go:build ignore

// This applies shards' logs side by side, with the processor's caches emptied before each entry as a busy server's are.
// It prints the thread's time and the garbage in each phase, and sums of all rows and checkpoints, which show whether two builds stored the same.
package main

import (
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"runtime/pprof"
	"syscall"
	"time"
	"unsafe"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/heap"
	"changewatch.dev/changewatch/internal/store/shard"
)

type sum struct{ crc uint64 }

func (s *sum) Set(key, value []byte) {
	s.crc += uint64(crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value))
}
func (*sum) Delete([]byte)           {}
func (*sum) DeleteRange(_, _ []byte) {}

func cpu() time.Duration {
	var t syscall.Timespec
	syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, 3, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}

func allocated() uint64 {
	s := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(s)
	return s[0].Value.Uint64()
}

var other = make([]byte, 24<<20)

// evict fills the second cache and the TLB with something else.
func evict() {
	for i := 0; i < len(other); i += 4096 + 64 {
		other[i]++
	}
	for i := 0; i < 2<<20; i += 64 {
		other[i]++
	}
}

func main() {
	profile := flag.String("profile", "", "prefix of the profiles")
	flag.Parse()
	heap.PreferHugePages()
	debug.SetGCPercent(30)
	runtime.LockOSThread()
	var logs [][]byte
	var states []*shard.State
	for _, name := range flag.Args() {
		log, err := os.ReadFile(name)
		if err != nil {
			panic(err)
		}
		s := shard.New()
		s.Unwatched = true
		logs, states = append(logs, log), append(states, s)
	}
	ends := []time.Duration{time.Millisecond, 40 * time.Second, 135 * time.Second, 1000 * time.Hour}
	var took [4]time.Duration
	var garbage [4]uint64
	var rows, checkpoints sum
	var start route.Time
	var capture, write time.Duration
	for n, phase, more := 0, 0, true; more; n++ {
		more = false
		for i, s := range states {
			if len(logs[i]) == 0 {
				continue
			}
			size := binary.LittleEndian.Uint32(logs[i])
			entry := logs[i][4:][:size]
			logs[i], more = logs[i][4+size:], true
			evict()
			had, began := allocated(), cpu()
			out, err := s.Apply(entry, &rows)
			if err != nil {
				panic(err)
			}
			t, made := cpu()-began, allocated()-had
			for _, chore := range out.(shard.Outcome).Chores {
				chore()
			}
			if start == 0 {
				start = s.Now()
			}
			if s.Now() == start {
				took[0], garbage[0] = took[0]+t, garbage[0]+made
				continue
			}
			took[max(phase, 1)], garbage[max(phase, 1)] = took[max(phase, 1)]+t, garbage[max(phase, 1)]+made
			if n%500 == 0 || len(logs[i]) == 0 {
				began = cpu()
				w := s.Checkpoint()
				capture += cpu() - began
				w(&checkpoints)
				write += cpu() - began
			}
			if s.Now().Sub(start) > ends[phase] {
				if phase++; *profile != "" {
					pprof.StopCPUProfile()
					dump(fmt.Sprint(*profile, ".heap", phase-1))
					out, _ := os.Create(fmt.Sprint(*profile, ".cpu", phase))
					pprof.StartCPUProfile(out)
				}
			}
		}
	}
	if pprof.StopCPUProfile(); *profile != "" {
		dump(*profile + ".heap3")
	}
	logs = nil
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	for i, name := range []string{"import", "to 40s", "to 135s", "after"} {
		fmt.Printf("%s %.2fs %dMB; ", name, took[i].Seconds(), garbage[i]>>20)
	}
	fmt.Printf("checkpoints %.2fs (held %.3f); live %dMB in %d; rows %x, checkpoints %x\n", write.Seconds(), capture.Seconds(), stats.HeapAlloc>>20, stats.HeapObjects, rows.crc, checkpoints.crc)
	runtime.KeepAlive(states)
}

func dump(name string) {
	out, _ := os.Create(name)
	runtime.GC()
	pprof.WriteHeapProfile(out)
}

//go:build ignore

// This applies a shard's log, as record-log.patch has eval write it, and prints each minute's cost.
// The sum of the rows at the end shows whether two builds stored the same.
package main

import (
	"bufio"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/shard"
)

type sum struct {
	crc, rows uint64
	// bytes is by the kind of row.
	bytes [256]int
}

func (s *sum) Set(key, value []byte) {
	s.crc, s.rows = s.crc+uint64(crc32.Update(crc32.ChecksumIEEE(key), crc32.IEEETable, value)), s.rows+1
	if key[0] == 'd' {
		s.bytes[key[5]] += len(key) + len(value)
	}
}
func (*sum) Delete([]byte)           {}
func (*sum) DeleteRange(_, _ []byte) {}

// cpu is this thread's time, which other programs on the machine do not add to.
func cpu() time.Duration {
	var t syscall.Timespec
	syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, 3, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}

func main() {
	from, to := flag.Duration("from", 0, "start the profile"), flag.Duration("to", 1000*time.Hour, "stop")
	profile, slow := flag.String("profile", "", "prefix of the profiles"), flag.Duration("slow", time.Hour, "list slower entries")
	flag.Parse()
	runtime.LockOSThread()
	file, err := os.Open(flag.Arg(0))
	if err != nil {
		panic(err)
	}
	in, s, rows := bufio.NewReader(file), shard.New(), &sum{}
	s.Unwatched = true
	var start route.Time
	var all, took, longest, captured time.Duration
	var seconds [1 << 13]time.Duration
	var minute, over10, over50, logged int
	var stats runtime.MemStats
	for profiling := false; ; {
		var size uint32
		if binary.Read(in, binary.LittleEndian, &size) != nil {
			break
		}
		entry := make([]byte, size)
		if _, err := io.ReadFull(in, entry); err != nil {
			break
		}
		began := cpu()
		out, err := s.Apply(entry, rows)
		if err != nil {
			panic(err)
		}
		t := cpu() - began
		for _, chore := range out.(shard.Outcome).Chores {
			chore()
		}
		if start == 0 {
			start = s.Now()
		}
		age := s.Now().Sub(start)
		if age == 0 {
			continue // the import
		}
		if t > *slow {
			fmt.Printf("  at %v: %v for %d bytes\n", age, t, size)
		}
		seconds[age/time.Second] += t
		all, took, longest = all+t, took+t, max(longest, t)
		over10, over50 = over10+min(1, int(t/(10*time.Millisecond))), over50+min(1, int(t/(50*time.Millisecond)))
		if logged += len(entry); logged > 8<<20 {
			began = cpu()
			write := s.Checkpoint()
			captured, logged = max(captured, cpu()-began), 0
			write(&sum{})
		}
		if age >= *from && *profile != "" && !profiling {
			out, _ := os.Create(*profile + ".cpu")
			profiling = pprof.StartCPUProfile(out) == nil
		}
		if int(age.Minutes()) > minute {
			allocated := stats.TotalAlloc
			runtime.GC()
			runtime.ReadMemStats(&stats)
			minute++
			fmt.Printf("minute %2d: %5d ms, longest %5.1f ms, %3d over 10, %2d over 50, capture %4.1f ms; %4d MiB, %4d allocated; %d ledgers\n", minute,
				took.Milliseconds(), longest.Seconds()*1000, over10, over50, captured.Seconds()*1000, stats.HeapAlloc>>20, (stats.TotalAlloc-allocated)>>20, len(s.Events()))
			took, longest, captured, over10, over50 = 0, 0, 0, 0, 0
		}
		if age > *to {
			break
		}
	}
	if pprof.StopCPUProfile(); *profile != "" {
		out, _ := os.Create(*profile + ".heap")
		runtime.GC()
		pprof.WriteHeapProfile(out)
	}
	fmt.Printf("the busiest second took %v\n", slices.Max(seconds[:]))
	fmt.Printf("MiB of history %d, of detours %d, of frozen pages %d\n", rows.bytes['h']>>20, rows.bytes['b']>>20, rows.bytes['m']>>20)
	fmt.Printf("%.1f s in all; %d rows, sum %x; version %d\n", all.Seconds(), rows.rows, rows.crc, s.Version())
}

//go:build !race

package heap_test

import (
	"bytes"
	"os"
	"reflect"
	"regexp"
	"runtime"
	"strconv"
	"testing"

	"changewatch.dev/changewatch/internal/server/heap"
)

func kilobytes(t *testing.T, field string) int {
	t.Helper()
	sums, err := os.ReadFile("/proc/self/smaps_rollup")
	if err != nil {
		t.Skip(err)
	}
	n, _ := strconv.Atoi(string(regexp.MustCompile(field + `: +(\d+)`).FindSubmatch(sums)[1]))
	return n
}

func TestTheAdviceTakesNoMemoryAndCoversLaterAllocations(t *testing.T) {
	if mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled"); !bytes.Contains(mode, []byte("[madvise]")) {
		t.Skip("this kernel takes no advice on huge pages")
	}
	// As after a list of destinations has been read: the top of the heap is free, but has been used.
	runtime.KeepAlive(make([]byte, 16<<20))
	runtime.GC()
	heap.PreferHugePages()
	if resident := kilobytes(t, "Rss"); resident > 100<<10 {
		t.Errorf("%d kB are resident", resident)
	}
	block := make([]byte, 32<<20)
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	at, advised := uint64(reflect.ValueOf(block).Pointer())+16<<20, false
	for _, m := range regexp.MustCompile(`(?ms)^([0-9a-f]+)-([0-9a-f]+) .*?^VmFlags:(.*?)$`).FindAllSubmatch(maps, -1) {
		lo, _ := strconv.ParseUint(string(m[1]), 16, 64)
		hi, _ := strconv.ParseUint(string(m[2]), 16, 64)
		advised = advised || lo <= at && at < hi && bytes.Contains(m[3], []byte(" hg"))
	}
	if !advised {
		t.Error("a new block lies outside the advised range")
	}
}

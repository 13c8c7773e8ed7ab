package eval

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// PreferHugePages asks Linux to back the next so many bytes of heap with huge pages. A run reads gigabytes at random,
// and with small pages waits as long for the page tables as for the data. The advice outlives the slice, which is never touched.
func PreferHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // without them it is only slower
	runtime.GC()
}

//go:build !race

package heap

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mostAdvised bounds the runtime's books on the range, which take a thousandth of it.
const mostAdvised = 16 << 30

// PreferHugePages has the heap use huge pages where Linux gives them only on request. Call it before the heap grows.
// Most of a server's time goes in waiting for memory, and with small pages most of those reads also miss the page tables.
//
// The runtime has no such setting, and maps each new part of the heap afresh, which would drop any advice. So this grows
// the heap once, without touching it, and gives advice on that. It takes addresses, but no memory.
func PreferHugePages() {
	var host unix.Sysinfo_t
	if unix.Sysinfo(&host) != nil {
		return
	}
	size := int(min(uint64(host.Totalram)*uint64(host.Unit)/2, mostAdvised, uint64(^uint(0)>>3))) //nolint:unconvert // its type varies
	// The runtime would crash where addresses are rationed, as by ulimit -v.
	trial, err := unix.Mmap(-1, 0, size+size/2, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(trial) != nil {
		return
	}
	Advise(size)
}

// Advise grows the heap by so many bytes, which are freed at once, and asks for huge pages there.
func Advise(size int) {
	// make would clear the whole block if any page of it had been used before. A Builder clears nothing.
	var block strings.Builder
	block.Grow(size)
	block.WriteByte(0)
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(block.String()), size), unix.MADV_HUGEPAGE) // a kernel without them refuses
	block.Reset()
	debug.FreeOSMemory()
}

package packet

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The tunnel's socket never blocks, so Go's scheduler need not hear of its calls. After any that it hears of, its monitor
// wakes every 20 µs for a while. That is most of what a prober costs, and a benchmark runs a hundred on one machine.

func (t tunnel) Send(packet []byte) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_WRITE, uintptr(t.fd), uintptr(unsafe.Pointer(unsafe.SliceData(packet))), uintptr(len(packet))); errno != 0 {
		return errno
	}
	return nil
}

func (t tunnel) Receive() ([]byte, time.Duration) {
	data := unix.Iovec{Base: &t.buf[0]}
	data.SetLen(len(t.buf))
	msg := unix.Msghdr{Iov: &data, Iovlen: 1, Control: &t.control[0]}
	msg.SetControllen(len(t.control))
	n, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(t.fd), uintptr(unsafe.Pointer(&msg)), 0)
	if errno != 0 {
		return nil, 0
	}
	return t.buf[:n], t.readControl(int(msg.Controllen))
}

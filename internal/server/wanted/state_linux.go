package wanted

import (
	"net"

	"golang.org/x/sys/unix"
)

// stateOf asks the kernel how many bytes have arrived, and whether both ends still have the connection open.
func stateOf(c *net.TCPConn) (arrived uint64, open bool) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, false
	}
	open = true // a kernel that will not say leaves it to the request's context
	err = raw.Control(func(fd uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			arrived, open = info.Bytes_received, info.State == unix.BPF_TCP_ESTABLISHED
		}
	})
	return arrived, open && err == nil
}

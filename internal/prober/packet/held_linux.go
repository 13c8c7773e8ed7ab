package packet

import "golang.org/x/sys/unix"

// leastCharge is less than the kernel charges a socket for any packet: its bookkeeping alone takes more.
const leastCharge = 512

// Held goes by the memory that the senders are charged for, which lasts until a packet has left or is dropped.
func (r *raw) Held() (packets int) {
	for _, s := range r.senders {
		if bytes, err := unix.IoctlGetInt(s.fd, unix.SIOCOUTQ); err == nil {
			packets += bytes / leastCharge
		}
	}
	return packets
}

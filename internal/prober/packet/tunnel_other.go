//go:build !linux

package packet

import (
	"time"

	"golang.org/x/sys/unix"
)

func (t tunnel) Send(packet []byte) error {
	_, err := unix.Write(t.fd, packet)
	return err
}

func (t tunnel) Receive() ([]byte, time.Duration) {
	packet, _, age := t.read()
	return packet, age
}

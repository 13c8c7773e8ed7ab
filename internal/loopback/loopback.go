// Package loopback hands out ports on this machine, for the lab and for tests.
package loopback

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
)

// Outgoing connections get ports from 32768 up by Linux's default, but some systems are set to start at ephemeralPorts.
const firstPort, ephemeralPorts = 10000, 16384

// Claim returns an address for a TCP listener, which stays free whenever that is down, until the claim is closed.
// Its port lies below those that the kernel gives out, and other claims, in any process, keep off it
// because this one holds the UDP port of the same number.
func Claim() (address string, claim io.Closer, err error) {
	for range 1000 {
		address = fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(ephemeralPorts-firstPort))
		if claim, err = net.ListenPacket("udp", address); err != nil {
			continue
		}
		if l, err := net.Listen("tcp", address); err == nil {
			return address, claim, release(l.(*net.TCPListener))
		}
		claim.Close()
	}
	return "", nil, errors.New("found no free port on 127.0.0.1")
}

// release frees a port at once. Closing would not: a child that is being started holds a copy of every socket.
func release(l *net.TCPListener) error {
	raw, err := l.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RD) }) // only Linux allows it
	}
	return errors.Join(err, l.Close())
}

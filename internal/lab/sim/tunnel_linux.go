package sim

import (
	"encoding/binary"
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxSockets = 8
	// bufferBytes is cut to net.core.rmem_max by the kernel.
	bufferBytes = 32 << 20
)

func sharePort(_, _ string, raw syscall.RawConn) error { return enable(raw, unix.SO_REUSEPORT) }

func enable(raw syscall.RawConn, options ...int) error {
	var errs []error
	err := raw.Control(func(fd uintptr) {
		for _, option := range options {
			errs = append(errs, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, option, 1))
		}
	})
	return errors.Join(append(errs, err)...)
}

// tune lets further sockets share the port, and asks for a large buffer, arrival times and a count of overflows.
func tune(conn *net.UDPConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return errors.Join(conn.SetReadBuffer(bufferBytes), conn.SetWriteBuffer(bufferBytes),
		enable(raw, unix.SO_REUSEPORT, unix.SO_TIMESTAMPNS, unix.SO_RXQ_OVFL))
}

// stamps reads when a datagram arrived, and how many the socket had dropped by then.
func stamps(control []byte) (at time.Time, overflow int64) {
	for len(control) > 0 {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		}
		switch control = rest; header.Type {
		case unix.SO_TIMESTAMPNS:
			at = time.Unix(int64(binary.NativeEndian.Uint64(data)), int64(binary.NativeEndian.Uint64(data[8:])))
		case unix.SO_RXQ_OVFL:
			overflow = int64(binary.NativeEndian.Uint32(data))
		}
	}
	return at, overflow
}

//go:build !linux

package sim

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
)

// Outside Linux there is one socket, arrival times are read from the clock, and overflows go unseen.
const maxSockets = 1

func sharePort(_, _ string, _ syscall.RawConn) error { return nil }

func tune(conn *net.UDPConn) error { return conn.SetReadBuffer(4 << 20) }

func stamps([]byte) (time.Time, int64) { return time.Now(), 0 }

// OpenTUN needs Linux.
func OpenTUN(context.Context, []network.VP) (Port, error) {
	return nil, errors.New("a TUN device needs Linux")
}

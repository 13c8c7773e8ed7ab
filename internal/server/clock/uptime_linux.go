package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// Uptime reads a monotonic clock that, unlike Go's, runs on while the machine is suspended.
func Uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every kernel that Go runs on has it
	return time.Duration(now.Nano())
}

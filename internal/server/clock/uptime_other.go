//go:build !linux

package clock

import "time"

var started = time.Now()

// Uptime reads the monotonic clock, which may stop while the machine is suspended.
func Uptime() time.Duration { return time.Since(started) }

//go:build !linux

package clock

import "time"

var started = time.Now()

// kernelUptime may stop while the machine is suspended.
func kernelUptime() time.Duration { return time.Since(started) }

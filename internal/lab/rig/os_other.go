//go:build unix && !linux

package rig

import (
	"errors"
	"syscall"
	"time"
)

func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func refuseWrites(int, bool) error { return errors.New("the full_disk fault needs Linux") }

func usageOf(int) (cpu time.Duration, peakRSS int64) { return 0, 0 }

package spool

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func lock(f *os.File) error {
	err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return errors.New("another prober is using it")
	}
	return err
}

// Seat names the spool's lock, for probe.Process: whoever gets the same name knows that this process is dead.
// It is empty on a system that does not identify its boots.
func (s *Spool) Seat() string {
	var stat unix.Stat_t
	boot, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	host, hostErr := os.Hostname()
	if errors.Join(bootErr, hostErr, unix.Fstat(int(s.file.Fd()), &stat)) != nil {
		return ""
	}
	return fmt.Sprintf("%s/%s/%d/%d", host, bytes.TrimSpace(boot), stat.Dev, stat.Ino)
}

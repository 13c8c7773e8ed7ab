// Package share counts the probers of one host that divide a budget among them.
//
// Each holds a lock on one byte of a file. The kernel lets go of it when the process ends, so the count needs no cluster and is never stale.
package share

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Most probers can share a budget.
const Most = 16

// Member is one of them. A process can have one in each file.
type Member struct{ file *os.File }

func byteAt(i int64) *unix.Flock_t { return &unix.Flock_t{Type: unix.F_WRLCK, Start: i, Len: 1} }

// Join makes the file if there is none.
func Join(path string) (*Member, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o660)
	if err != nil {
		return nil, err
	}
	for i := range int64(Most) {
		if err = unix.FcntlFlock(file.Fd(), unix.F_SETLK, byteAt(i)); err == nil {
			return &Member{file}, nil
		} else if !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EACCES) {
			return nil, errors.Join(fmt.Errorf("locking %s: %w", path, err), file.Close())
		}
	}
	return nil, errors.Join(fmt.Errorf("%d probers share %s already, which is the most", Most, path), file.Close())
}

// Count includes this one. A lock that cannot be read counts as held, which errs towards fewer packets.
func (m *Member) Count() int {
	n := 1
	for i := range int64(Most) {
		if lock := byteAt(i); unix.FcntlFlock(m.file.Fd(), unix.F_GETLK, lock) != nil || lock.Type != unix.F_UNLCK {
			n++
		}
	}
	return n
}

// Close leaves the others its part.
func (m *Member) Close() error { return m.file.Close() }

package server

import (
	"sync"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/kv"
)

// latch keeps readers out of the rows once the disk is about to close.
type latch struct {
	mu     sync.RWMutex
	closed bool
}

func (l *latch) shut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
}

func (l *latch) pass(read func() error) error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if l.closed {
		return errStopping
	}
	return read()
}

// catalogMachine gives the catalog its rows behind a latch.
type catalogMachine struct {
	*catalog.State
	latch *latch
}

func (m catalogMachine) Load(rows kv.Reader) error {
	// The load itself must not fail because the server is stopping. No reader can get at the rows until it has ended.
	latched := &latchedRows{rows, new(latch)}
	err := m.State.Load(latched)
	latched.latch = m.latch
	return err
}

type latchedRows struct {
	rows  kv.Reader
	latch *latch
}

func (r *latchedRows) Get(key []byte) (value []byte, err error) {
	err = r.latch.pass(func() (err error) {
		value, err = r.rows.Get(key)
		return err
	})
	return value, err
}

func (r *latchedRows) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	return r.latch.pass(func() error { return r.rows.Scan(lo, hi, visit) })
}

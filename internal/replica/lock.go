package replica

import (
	"sync"
	"time"
)

// timedLock is a group's lock as its applier takes it.
type timedLock struct {
	*sync.RWMutex
	report       func(waited, held time.Duration)
	asked, taken time.Time
}

func (l *timedLock) Lock() {
	asked := time.Now()
	l.RWMutex.Lock()
	l.asked, l.taken = asked, time.Now()
}

func (l *timedLock) Unlock() {
	waited, held := l.taken.Sub(l.asked), time.Since(l.taken)
	l.RWMutex.Unlock()
	l.report(waited, held)
}

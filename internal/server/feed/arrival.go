package feed

import (
	"context"
	"fmt"
	"time"
)

// A router that connects first sends all that it has, which can take minutes. A sync must not take a part of that for the whole.
const (
	// tablePause ends a table whose router sends no End-of-RIB. After one, it leaves time for the next table to begin.
	tablePause = 2 * time.Second
	// longestArrival keeps a busy router that sends no End-of-RIB from holding up syncs for good.
	longestArrival = 10 * time.Minute
)

// arrival is how far the first sending of a table has come.
type arrival struct {
	until time.Time
	ended bool
}

// arrives notes some routes of a table, or its End-of-RIB (RFC 7854, 3.3).
func (s *session) arrives(now time.Time, p *peering, table rib, end bool) {
	was, begun := p.arrivals[table]
	if was.ended || begun && now.After(was.until) || now.Sub(s.began) > longestArrival {
		return
	}
	p.arrivals[table] = arrival{now.Add(tablePause), end}
	a := s.announced
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.arriving == nil {
		a.arriving = map[*session]time.Time{}
	}
	a.arriving[s] = now.Add(tablePause)
}

// arrived names a router that is still sending its tables.
func (a *announced) arrived(now time.Time) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for s, until := range a.arriving {
		if now.Before(until) {
			return fmt.Errorf("router %v is still sending its table by BMP: sync later", s.router)
		}
	}
	return nil
}

// AwaitTables waits until the routers that have just connected have sent their tables.
func (f *Feeds) AwaitTables(ctx context.Context) error {
	for {
		err := f.announced.arrived(time.Now())
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(tablePause / 20):
		}
	}
}

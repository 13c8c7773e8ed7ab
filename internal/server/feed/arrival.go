package feed

import (
	"context"
	"fmt"
	"hash/crc32"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
)

// A router that connects first sends all that it has, which can take minutes. A sync must not take a part of that for the whole.
const (
	// tablePause ends a table whose router sends no End-of-RIB. After one, it leaves time for the next table to begin.
	tablePause = 2 * time.Second
	// longestArrival keeps a busy router that sends no End-of-RIB from holding up syncs for good.
	longestArrival = 10 * time.Minute
	// prefixMarks holds an arrival to 256 KB. At the end of a full table, most new prefixes still get a new mark.
	prefixMarks = 1 << 21
	// mostTables bounds the families of one peer that are followed only for their arrival.
	mostTables = 64
)

// arrival is how far the first sending of a table has come.
type arrival struct {
	// named has a mark for each prefix so far. It is nil once the table has ended.
	named *roaring.Bitmap
	// last is when it last grew, or ended.
	last time.Time
}

// grows marks some prefixes, and reports whether any is new. One that merely changes is no sign of more to come.
// Routes of a family that is not read share one mark.
func (a arrival) grows(sent routes, readings []reading) (grew bool) {
	if !sent.wanted() {
		return a.named.CheckedAdd(crc32.ChecksumIEEE(sent.data) % prefixMarks)
	}
	var raw []byte
	for _, r := range readings {
		for _, p := range r.paths {
			raw = p.prefix.AppendTo(raw[:0])
			grew = a.named.CheckedAdd(crc32.ChecksumIEEE(raw)%prefixMarks) || grew
		}
	}
	return grew
}

// arrives notes some routes of a table, or its End-of-RIB (RFC 7854, 3.3).
func (s *session) arrives(now time.Time, p *peering, table rib, sent routes, readings []reading) {
	was, begun := p.arrivals[table]
	if !begun && !table.wanted() && len(p.arrivals) >= mostTables {
		return
	}
	if !begun {
		was = arrival{roaring.New(), now}
		s.unended++
	}
	switch {
	case was.named == nil || now.Sub(s.began) > longestArrival:
		p.arrivals[table] = arrival{last: was.last}
		return
	case sent.data.Empty():
		s.unended--
		p.arrivals[table] = arrival{last: now}
	case was.grows(sent, readings): // even after a pause, which may have been the network's or this server's
		p.arrivals[table] = arrival{was.named, now}
	default:
		return
	}
	a := s.announced
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.arriving == nil {
		a.arriving = map[*session]time.Time{}
	}
	a.arriving[s] = now.Add(tablePause)
}

// replaced returns the table after policy that a new one before policy may stand in for. BMP has no word for ending a table.
func (p *peering) replaced(now time.Time, by rib) (rib, bool) {
	if _, begun := p.arrivals[by]; begun {
		return rib{}, false
	}
	by.accepted = true
	earlier, sent := p.arrivals[by]
	return by, sent && now.Sub(earlier.last) > tablePause
}

// arrived names a router that is still sending its tables.
func (a *announced) arrived(now time.Time) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for s := range a.arriving {
		if a.isArriving(s, now) {
			return fmt.Errorf("router %v is still sending its table by BMP: sync later", s.router)
		}
	}
	return nil
}

func (a *announced) isArriving(s *session, now time.Time) bool {
	return now.Before(a.arriving[s]) || s.behind.Load() && now.Sub(s.began) <= longestArrival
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

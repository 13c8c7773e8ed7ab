package storebench

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica/disk"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
)

// agingCatalog is a catalog on a real disk, in which 50 events open each minute and settle after half an hour.
type agingCatalog struct {
	*catalog.State
	disk   *disk.Disk
	random *rand.Rand
	// held is the longest that an entry has held the lock.
	held time.Duration
}

// BenchmarkCatalogMonth logs what the catalog costs as it ages past the 30 days for which events are kept.
func BenchmarkCatalogMonth(b *testing.B) {
	d := must(disk.Open(vfs.Default, b.TempDir(), slog.New(slog.DiscardHandler), func(err error) { panic(err) }))
	defer d.Close()
	c := &agingCatalog{State: catalog.New(), disk: d, random: rand.New(rand.NewPCG(1, 1))}
	check(c.Load(d))
	now := start
	for _, day := range []int{1, 7, 30, 35} {
		for c.held = 0; now < start.Add(time.Duration(day)*24*time.Hour); now = now.Add(time.Minute) {
			c.minute(now)
		}
		b.Logf("day %d: %s", day, c.costs())
	}
}

func (c *agingCatalog) minute(now route.Time) {
	entry, book := &catalog.Entry{Now: now, Prune: now.Add(-30 * 24 * time.Hour)}, c.Events()
	for _, e := range book.All() {
		if closed := *e; e.Closed == 0 && now.Sub(e.Began) >= event.SettleAfter {
			closed.Status, closed.Closed = event.Settled, now
			entry.Events = append(entry.Events, &closed)
		} else if e.Closed != 0 && !e.Counted() {
			total := event.TotalOf(e, event.Sum{Shards: 16, Reporting: 400})
			total.Final = true
			entry.Totals = append(entry.Totals, total)
		}
	}
	for i := range event.ID(50) {
		entry.Events = append(entry.Events, c.newEvent(book.LastID()+1+i, now))
	}
	data, batch, began := must(codec.Marshal(entry)), c.disk.Batch(), time.Now()
	must(c.Apply(data, batch))
	check(batch.Commit(false))
	c.held = max(c.held, time.Since(began))
}

func (c *agingCatalog) newEvent(id event.ID, now route.Time) *event.Event {
	hops := make([]route.Addr, 16)
	for i := range hops {
		hops[i] = route.AddrOf(netip.AddrFrom4([4]byte{240, byte(c.random.Int()), byte(c.random.Int()), byte(c.random.Int())}))
	}
	return &event.Event{
		ID: id, Status: event.Open, Round: 1, FirstSeen: now, Began: now, Opened: now, Background: id%1000 != 0, Paths: 400,
		Leads: []event.Lead{{Hop: hops[9]}, {Hop: hops[10]}}, Suspects: hops[8:11], Evidence: make([]byte, 200),
		Example: event.Sighting{VP: "vp", Dest: hops[15], At: now, Old: route.Route{Hops: hops[:14]}, New: route.Route{Hops: hops[2:]}},
	}
}

func (c *agingCatalog) costs() string {
	timed := func(f func()) time.Duration {
		began := time.Now()
		f()
		return time.Since(began).Round(10 * time.Microsecond)
	}
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	batch, write := c.disk.Batch(), c.Checkpoint()
	locked, written := timed(func() { write = c.Checkpoint() }), timed(func() { check(write(batch)); check(batch.Commit(true)) })
	before, restarted := heap(), catalog.New()
	loaded := timed(func() { check(restarted.Load(c.disk)) })
	memory := float64(heap()-before) / (1 << 20)
	found, slowest := 0, time.Duration(0)
	searched := timed(func() {
		for next := event.ID(math.MaxUint64); next != 0; {
			slowest = max(slowest, timed(func() {
				events, rest, err := restarted.List(catalog.Sieve{Foreground: true}, next)
				check(err)
				found, next = found+len(events), rest
			}))
		}
	})
	return fmt.Sprintf("%.1f MiB; an entry holds the lock for %v at most, a checkpoint for %v (written in %v); start-up %v; all %d incidents listed in %v, %v at most at a time",
		memory, c.held.Round(10*time.Microsecond), locked, written, loaded, found, searched, slowest)
}

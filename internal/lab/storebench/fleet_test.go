package storebench

import (
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/replica/disk"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/kv"
	"changewatch.dev/changewatch/internal/store/routeset"
	"changewatch.dev/changewatch/internal/store/shard"
)

const (
	day   = 24 * time.Hour
	start = route.Time(20_000 * day / time.Millisecond)
	// cores is how many shards work at once, as on one of the target's servers.
	cores = 8
)

// fleet is every shard of one server.
type fleet struct {
	b      *testing.B
	net    *network.Network
	dir    string
	disk   *disk.Disk
	shards []*member
	// remapped is how many hops on each side of a background change are measured rather than carried.
	remapped int
}

// member is one shard, with its vantage points' indexes in the network.
type member struct {
	*shard.State
	fleet  *fleet
	rows   store.Rows
	vps    []int
	seq    uint64
	random *rand.Rand
	// longest is the longest that any entry has taken to apply.
	longest time.Duration
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// newFleet builds the default network, in which a core link under 3 million paths fails.
func newFleet(b *testing.B, vps int) *fleet {
	s := must(scenario.Parse([]byte("{seed: 2, events: [{id: core, at: 20s, kind: link_down, size: 3000000}]}"), "core-link"))
	f := &fleet{b: b, net: must(network.Build(s)), dir: b.TempDir(), remapped: 2}
	f.net.Warm()
	for i := range shard.DefaultCount {
		rows := store.Rows{Group: roster.Group(i)}
		f.shards = append(f.shards, &member{State: shard.New(), fleet: f, rows: rows, random: rand.New(rand.NewPCG(1, uint64(i)))})
	}
	for i, vp := range f.net.VPs[:vps] {
		m := f.shards[shard.Of(vp.Name, len(f.shards))]
		m.vps = append(m.vps, i)
	}
	f.open()
	f.restart()
	b.Cleanup(func() { check(f.disk.Close()) })
	return f
}

func (f *fleet) open() {
	f.disk = must(disk.Open(vfs.Default, f.dir, slog.New(slog.DiscardHandler), check))
}

// Get and Scan let shards keep reading when the disk is opened again.
func (f *fleet) Get(key []byte) ([]byte, error) { return f.disk.Get(key) }

func (f *fleet) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	return f.disk.Scan(lo, hi, visit)
}

func (f *fleet) each(work func(*member)) time.Duration {
	began := time.Now()
	var g errgroup.Group
	g.SetLimit(cores)
	for _, m := range f.shards {
		g.Go(func() error { work(m); return nil })
	}
	check(g.Wait())
	return time.Since(began)
}

func (f *fleet) sum(work func(*member) int) (int, time.Duration) {
	var total atomic.Int64
	took := f.each(func(m *member) { total.Add(int64(work(m))) })
	return int(total.Load()), took
}

func (f *fleet) paths() int {
	n, _ := f.sum(func(m *member) int { return len(m.vps) * len(f.net.Dests) })
	return n
}

func (m *member) write(batch store.Batch, work func(kv.Writer)) {
	work(m.rows.Writer(batch))
	check(batch.Commit(false))
}

func (m *member) apply(e shard.Entry) (out shard.Outcome) {
	e.Version = roster.LatestVersion
	data := must(codec.Marshal(e))
	began := time.Now()
	m.write(m.fleet.disk.Batch(), func(w kv.Writer) { out = must(m.Apply(data, w)).(shard.Outcome) })
	m.longest = max(m.longest, time.Since(began))
	for _, chore := range out.Chores { // a server does them beside its entries
		chore()
	}
	check(out.Refused)
	return out
}

func (m *member) batch(vp int, results []probe.Result) shard.Save {
	m.seq++
	return shard.Save{VP: m.fleet.net.VPs[vp].Name, Batch: probe.Batch{Epoch: 1, Seq: m.seq, Results: results}}
}

func (m *member) save(vp int, now route.Time, results []probe.Result) []shard.Finding {
	return m.apply(shard.Entry{Now: now, Saves: []shard.Save{m.batch(vp, results)}}).Findings
}

func (m *member) vp(index int) *shard.VantagePoint { return m.VP(m.fleet.net.VPs[index].Name) }

// pack encodes the network's routes as measured at random moments of the day before.
func (f *fleet) pack() [][][]byte {
	packs := make([][][]byte, len(f.net.VPs))
	f.each(func(m *member) {
		buf := make([]route.Addr, 0, route.MaxHops)
		for _, vp := range m.vps {
			e := routepack.NewEncoder(f.net.VPs[vp].Name, true)
			for d, dest := range f.net.Dests {
				r, _ := f.net.Import(vp, d, buf)
				e.Add(dest, r, start.Add(-time.Duration(m.random.Int64N(int64(day)))))
			}
			packs[vp] = e.Packs()
		}
	})
	return packs
}

func (f *fleet) load(packs [][][]byte) time.Duration {
	return f.each(func(m *member) {
		for _, vp := range m.vps {
			for _, pack := range packs[vp] {
				m.apply(shard.Entry{Now: start, Pack: pack})
			}
		}
	})
}

// checkAll marks every path as probed within the hour, as the watch would.
func (f *fleet) checkAll(now route.Time) {
	f.each(func(m *member) {
		for _, vp := range m.VPs() {
			for d := range routeset.Dests(vp.Routes.Tracked()) {
				vp.Routes.Check(d, now.Add(-time.Duration(m.random.Int64N(int64(time.Hour)))))
			}
		}
	})
}

// checkpoint returns the longest that a shard was held up, and the bytes written.
func (f *fleet) checkpoint() (pause time.Duration, written int) {
	for _, m := range f.shards {
		began := time.Now()
		write := m.Checkpoint()
		pause = max(pause, time.Since(began))
		m.write(f.disk.Bulk(), func(w kv.Writer) {
			check(write(w))
			written += w.(*store.RowWriter).Bytes
		})
	}
	return pause, written
}

func (f *fleet) restart() time.Duration {
	return f.each(func(m *member) { check(m.Load(m.rows.Reader(f))) })
}

// rowBytes returns the size of the live rows with a prefix, before Pebble compresses them.
func (f *fleet) rowBytes(prefix byte) int {
	n, _ := f.sum(func(m *member) (n int) {
		check(m.rows.Reader(f).Scan([]byte{prefix}, []byte{prefix + 1}, func(key, value []byte) bool {
			n += len(key) + len(value)
			return true
		}))
		return n
	})
	return n
}

// tableBytes returns the size of Pebble's table files, after opening it again to flush its log. Nothing is compacted by hand.
func (f *fleet) tableBytes() (n int) {
	check(f.disk.Close())
	f.open()
	check(f.disk.Close())
	check(filepath.WalkDir(f.dir, func(path string, entry fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".sst" {
			n += int(must(entry.Info()).Size())
		}
		return err
	}))
	f.open()
	return n
}

func heap() int {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func (f *fleet) report(name string, value, per int) {
	f.b.ReportMetric(float64(value)/float64(per), name)
}

func (f *fleet) reportTime(name string, d time.Duration) { f.b.ReportMetric(d.Seconds(), name) }

// measured gives a route RTTs for the hops from first to last, and marks the others as carried.
func (m *member) measured(r route.Route, at route.Time, first, last int) *route.Trace {
	t, rtt := &route.Trace{Route: r, At: at, Details: make([]route.Detail, len(r.Hops))}, time.Duration(0)
	for i, hop := range r.Hops {
		if rtt += time.Duration(m.random.IntN(10_000)) * time.Microsecond; hop.Answers() {
			t.Details[i] = route.Detail{Carried: true}
			if first <= i && i <= last {
				t.Details[i] = route.Detail{RTT: rtt}
			}
		}
	}
	return t
}

// reportLongest reports the longest entry since it was last called.
func (f *fleet) reportLongest(name string) {
	var longest time.Duration
	for _, m := range f.shards {
		longest, m.longest = max(longest, m.longest), 0
	}
	f.reportTime(name, longest)
}

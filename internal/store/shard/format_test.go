package shard

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

var writeSample = flag.Bool("write-sample", false, "store a sample of the current format in testdata; never do it for a released one")

// storedSample is a shard as a stopped server leaves it: rows with a checkpoint, and the log after that.
type storedSample struct {
	Rows [][2][]byte `cbor:"1,keyasint"`
	Log  [][]byte    `cbor:"2,keyasint"`
}

func TestStoredSamplesOpen(t *testing.T) {
	if *writeSample {
		storeSample(t)
	}
	for version := 1; version <= formatVersion; version++ {
		f := newFixture(t)
		data, err := os.ReadFile(samplePath(version, "cbor"))
		f.ok(err)
		want, err := os.ReadFile(samplePath(version, "txt"))
		f.ok(err)
		var sample storedSample
		f.ok(codec.Unmarshal(data, &sample))
		for _, row := range sample.Rows {
			f.rows.Set(row[0], row[1])
		}
		f.ok(f.Load(f.rows))
		for _, entry := range sample.Log {
			_, err := f.Apply(entry, f.rows)
			f.ok(err)
		}
		f.want(f.lasting(), string(want))
	}
}

// lasting is the part of dump that every later version must give for a sample.
func (f *fixture) lasting() string {
	text := fmt.Sprintln(f.answers(), f.version, f.RetainDays(), f.Varies(addr("P")), len(f.Undecided()))
	for _, vp := range f.VPs() {
		text += fmt.Sprintln(vp.Name, vp.Heard, vp.Removed, vp.Lease.Epoch, vp.Lease.Has(probe.BatchID{Epoch: 1, Seq: 99}))
	}
	for id := event.ID(1); id <= 2; id++ {
		l, err := f.Ledger(id, 0)
		f.ok(err)
		acc := l.Account(f.VP("vp"))
		open, err := f.Detours(l)
		f.ok(err)
		book, err := open()
		f.ok(err)
		text += fmt.Sprintln(l.Round, l.Leads, l.Missing, l.ClosedAs, l.Counts.Total(), acc.In(), acc.Paths(ledger.Changed), book.All()[0].New)
	}
	return text
}

func samplePath(version int, ext string) string {
	return filepath.Join("testdata", fmt.Sprintf("format%d.%s", version, ext))
}

// storeSample makes a shard with every kind of row, and a log with every kind of entry.
func storeSample(t *testing.T) {
	f, _ := failB(t)
	f.apply(Entry{Pack: packOf(record("vp", "A 2001:db8::2 * 2001:db8::1", 1)), Tracking: &Tracking{Add: reached("u").Hops}})
	f.traceOf("v", route.Trace{Route: reached("A F v"), At: second(20), Details: []route.Detail{
		{Carried: true}, {RTT: 9 * time.Millisecond, Labels: []uint32{16, 17}, Others: reached("G").Hops}, {RTT: 8 * time.Millisecond},
	}})
	f.trace("A F v", 22)
	f.trace("A H v", 21)
	f.traceOf("v", route.Trace{Route: reached("A G v"), At: second(23), Mixed: true})
	f.update(EventUpdate{ID: 1, Round: 1, Close: event.Undone})
	f.apply(Entry{Now: second(2000), Grants: []lease.Grant{{VP: "vp", Epoch: 1, Process: probe.Process{Nonce: 7}}}})
	f.decide(Decisions{Varying: reached("P").Hops, Events: []EventUpdate{{ID: 2, Round: 1, Moves: []Move{f.moves(ledger.Pending, "v w")}}}})
	f.ok(f.Checkpoint()(f.rows))

	var sample storedSample
	f.ok(f.rows.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		sample.Rows = append(sample.Rows, [2][]byte{append([]byte{}, key...), value})
		return true
	}))
	trace := &route.Trace{Route: reached("A J w"), At: second(2001)}
	for _, e := range []Entry{
		{Now: second(2001), Heard: []Heard{{VP: "vp", At: second(2001)}}, Grants: []lease.Grant{{VP: "other", Epoch: 2}}, Saves: []Save{{"vp", probe.Batch{
			Epoch: 1, Seq: 99, Results: []probe.Result{{Dest: addr("w"), At: trace.At, Trace: trace}, {Dest: addr("z"), At: trace.At, TTL: 2, Hop: addr("J")}},
		}}}},
		{Decisions: &Decisions{Fates: []Fate{{f.Undecided()[0].Key, InEvent, 2}}, Refreeze: []route.VP{"vp"}, Events: []EventUpdate{{
			ID: 2, Round: 1, Leads: 1, Missing: 3, Detours: detourOf("A v", "A F v"), Moves: []Move{f.moves(ledger.Changed, "v")},
		}}}},
		{Pack: packOf(record("vp", "A K t", 5)), Records: []route.Record{record("third", "L x", 6)}, RemoveVPs: []route.VP{"other"}, RetainDays: 7},
	} {
		data, err := codec.Marshal(e)
		f.ok(err)
		sample.Log = append(sample.Log, data)
		f.apply(e)
	}
	data, err := codec.Marshal(sample)
	f.ok(err)
	f.ok(os.WriteFile(samplePath(formatVersion, "cbor"), data, 0o644))
	f.ok(os.WriteFile(samplePath(formatVersion, "txt"), []byte(f.lasting()), 0o644))
}

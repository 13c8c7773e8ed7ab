package disk

import (
	"fmt"
	"log/slog"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/seeded"
)

type failer interface{ Fatal(...any) }

func must(t failer, err error) {
	if err != nil {
		t.Fatal(err)
	}
}

func open(t failer, fs vfs.FS) *Disk {
	d, err := Open(fs, "data", slog.New(slog.DiscardHandler), func(err error) { panic(err) })
	must(t, err)
	return d
}

// Whichever way a batch is written, a power cut after a synced one must leave what a map would hold.
func TestBatchesSurviveAsAMapWould(t *testing.T) {
	keys := rapid.StringMatching("[a-d]{1,2}")
	seeded.Check(t, func(t *rapid.T) {
		fs, want := vfs.NewCrashableMem(), map[string]string{}
		d := open(t, fs)
		for round := range 3 {
			batch := d.Batch()
			if kind := rapid.IntRange(0, 2).Draw(t, "kind"); kind > 0 {
				batch = &bulk{disk: d, bytes: (kind - 1) * ingestFrom}
			}
			for i := range rapid.IntRange(0, 12).Draw(t, "changes") {
				switch lo, hi := keys.Draw(t, "lo"), keys.Draw(t, "hi"); rapid.IntRange(0, 3).Draw(t, "change") {
				case 0:
					batch.Delete([]byte(lo))
					delete(want, lo)
				case 1:
					batch.DeleteRange([]byte(lo), []byte(hi))
					maps.DeleteFunc(want, func(key, _ string) bool { return lo <= key && key < hi })
				default:
					want[lo] = fmt.Sprint(round, i)
					batch.Set([]byte(lo), []byte(want[lo]))
				}
			}
			want["round"] = fmt.Sprint(round)
			batch.Set([]byte("round"), []byte(want["round"]))
			must(t, batch.Commit(round == 2))
		}
		after := open(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		got := map[string]string{}
		must(t, after.Scan([]byte("a"), []byte("z"), func(key, value []byte) bool {
			got[string(key)] = string(value)
			return true
		}))
		must(t, d.Close())
		must(t, after.Close())
		if !maps.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestAClosedDiskRefuses(t *testing.T) {
	d := open(t, vfs.NewMem())
	must(t, d.Close())
	batch := d.Batch()
	batch.Set([]byte("k"), nil)
	if _, err := d.View().Get([]byte("k")); err == nil || batch.Commit(true) == nil {
		t.Error("a closed disk was used")
	}
}

package upgrade

import (
	"flag"
	"log/slog"
	"math"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	pb "go.etcd.io/raft/v3/raftpb"

	"changewatch.dev/changewatch/internal/replica/disk"
	"changewatch.dev/changewatch/internal/replica/roster"
	"changewatch.dev/changewatch/internal/replica/store"
	"changewatch.dev/changewatch/internal/store/codec"
)

var record = flag.String("record", "", "record the logs in this directory of a server of the last release; testdata/recorded.yaml says how it is made")

const shards = 3

// logs holds the entries of each group, the catalog's first.
type logs struct {
	Entries [1 + shards][][]byte
	// read counts them, with those that are Raft's own.
	read [1 + shards]uint64
}

// extend adds what a stopped server has beyond them.
func (l *logs) extend(dir string) {
	d := must(disk.OpenToRead(vfs.Default, dir, slog.Default(), func(err error) { panic(err) }))
	defer d.Close()
	for g := range l.Entries {
		must(0, store.ScanEntries(d, roster.Group(g), store.Origin.Index+1+l.read[g], math.MaxUint64, func(e *pb.Entry) bool {
			if l.read[g]++; store.ForMachine(e) {
				l.Entries[g] = append(l.Entries[g], e.GetData())
			}
			return true
		}))
	}
}

// digests returns what a source's code makes of the logs.
func (l *logs) digests(by programs) ([]string, error) {
	replay, err := by.replay()
	if err != nil {
		return nil, err
	}
	printed, err := run("", must(codec.Marshal(l.Entries)), replay)
	return strings.Split(string(printed), "\n"), err
}

func (l *logs) wantAppliedAs(t *testing.T, release func() ([]string, error)) {
	t.Helper()
	for g, entries := range l.Entries {
		if len(entries) == 0 {
			t.Fatalf("%v has no entries", roster.Group(g))
		}
	}
	got, want := both(t, func() ([]string, error) { return l.digests(today) }, release)
	for i := range got {
		if got[i] != want[i] {
			t.Fatalf("today's rows are %q, and the release's %q: a change to what is logged, or to how it applies, must wait for a new cluster version", got[i], want[i])
		}
	}
}

type recording struct {
	Logs    logs
	Digests []string
}

func recordingFile(release string) string { return "testdata/" + release + ".cbor.zst" }

// An earlier release's log may still be on a disk, with entries that no checkpoint covers.
func TestEachReleasesLogsApplyToTheSameRows(t *testing.T) {
	t.Parallel()
	if *record != "" {
		var r recording
		r.Logs.extend(*record)
		r.Digests = must(r.Logs.digests(released))
		packer := must(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression)))
		must(0, os.WriteFile(recordingFile(lastRelease), packer.EncodeAll(must(codec.Marshal(r)), nil), 0o644))
	}
	for _, release := range []string{"acafab4", "9aff3125", lastRelease} {
		t.Run(release, func(t *testing.T) {
			var r recording
			must(0, codec.Unmarshal(must(zstd.DecodeTo(nil, must(os.ReadFile(recordingFile(release))))), &r))
			r.Logs.wantAppliedAs(t, func() ([]string, error) { return r.Digests, nil })
		})
	}
}

package spool

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/codec"
)

func batches(first, last uint64) (all []probe.Batch) {
	for seq := first; seq <= last; seq++ {
		all = append(all, probe.Batch{Epoch: 7, Seq: seq, Results: []probe.Result{{Order: probe.OrderID(seq), At: 1000, TTL: 3}}})
	}
	return all
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// visit opens the spool, keeps what it found along with more, and closes it.
func visit(t testing.TB, dir string, more ...probe.Batch) Found {
	t.Helper()
	s, found, err := Open(dir, "vp", DefaultLimit)
	check(t, err)
	check(t, s.Keep(slices.Concat(found.Batches, more)))
	check(t, s.Close())
	return found
}

func fileOf(t testing.TB, all []probe.Batch) []byte {
	dir := t.TempDir()
	visit(t, dir, all...)
	data, err := os.ReadFile(filepath.Join(dir, "spool"))
	check(t, err)
	return data
}

func TestBatchesLastUntilAcknowledged(t *testing.T) {
	dir := t.TempDir()
	s, _, err := Open(dir, "vp", DefaultLimit)
	check(t, err)
	for _, unacked := range [][]probe.Batch{batches(1, 2), batches(2, 3), batches(4, 4), batches(4, 6)} {
		check(t, s.Keep(unacked))
	}
	check(t, s.file.Close()) // as the death of the process would
	if found := visit(t, dir); !reflect.DeepEqual(found, Found{Batches: batches(4, 6)}) {
		t.Errorf("found %+v", found)
	}
}

func TestTornTailCostsOnlyItself(t *testing.T) {
	data, dir := fileOf(t, batches(1, 3)), t.TempDir()
	for size := range data {
		check(t, os.WriteFile(filepath.Join(dir, "spool"), data[:size], 0o600))
		visit(t, dir, batches(9, 9)...)
		want := append(batches(1, uint64(size/(len(data)/3))), batches(9, 9)...)
		if found := visit(t, dir); !reflect.DeepEqual(found.Batches, want) {
			t.Fatalf("cut at %d: found %+v", size, found)
		}
	}
}

func TestDamagedRecordCostsOnlyItself(t *testing.T) {
	data, dir := fileOf(t, batches(1, 3)), t.TempDir()
	for i := range data {
		damaged := slices.Clone(data)
		damaged[i] ^= 0x40
		check(t, os.WriteFile(filepath.Join(dir, "spool"), damaged, 0o600))
		hit := i / (len(data) / 3)
		want := Found{Batches: slices.Delete(batches(1, 3), hit, hit+1), Damaged: len(data) / 3}
		if found := visit(t, dir); !reflect.DeepEqual(found, want) {
			t.Fatalf("byte %d: found %+v", i, found)
		}
	}
}

func TestFullSpoolRefusesAndDropsNothing(t *testing.T) {
	dir := t.TempDir()
	s, _, err := Open(dir, "vp", int64(len(fileOf(t, batches(1, 4)))))
	check(t, err)
	for _, unacked := range [][]probe.Batch{batches(1, 5), batches(1, 5), batches(4, 5)} {
		if err := s.Keep(unacked); !errors.Is(err, ErrFull) {
			t.Fatalf("got %v", err)
		}
		if data, _ := os.ReadFile(s.file.Name()); !slices.Equal(data, fileOf(t, batches(1, 4))) {
			t.Fatal("the full spool changed")
		}
	}
	check(t, s.Keep(batches(5, 6)))
	check(t, s.Close())
	if found := visit(t, dir); !reflect.DeepEqual(found, Found{Batches: batches(5, 6)}) {
		t.Errorf("found %+v", found)
	}
}

func TestRefusals(t *testing.T) {
	refuses := func(dir, why string) {
		t.Helper()
		if _, _, err := Open(dir, "other", DefaultLimit); err == nil || !strings.Contains(err.Error(), why) || !strings.Contains(err.Error(), dir) {
			t.Errorf("got %v, want %q and the file", err, why)
		}
	}
	dir := t.TempDir()
	s, _, err := Open(dir, "vp", DefaultLimit)
	check(t, err)
	check(t, s.Keep(batches(1, 1)))
	refuses(dir, "another prober is using it")
	check(t, s.Close())
	refuses(dir, `results of vantage point "vp"`)

	future, err := codec.Marshal(record{Version: version + 1, VP: "other"})
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "spool"), Frame(future), 0o600))
	refuses(dir, "newer Changewatch")
}

func TestSeatIsTheLockNotItsCopy(t *testing.T) {
	seat := func(dir string) string {
		s, _, err := Open(dir, "vp", DefaultLimit)
		check(t, err)
		defer s.Close()
		return s.Seat()
	}
	dir, backup := t.TempDir(), t.TempDir()
	first := seat(dir)
	if first == "" {
		t.Skip("this system does not identify its boots")
	}
	check(t, os.CopyFS(backup, os.DirFS(dir)))
	if again, copied := seat(dir), seat(backup); again != first || copied == first {
		t.Errorf("the seat was %s, then %s, and %s for a copy", first, again, copied)
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(fileOf(f, batches(1, 2)))
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, data []byte) {
		check(t, os.WriteFile(filepath.Join(dir, "spool"), data, 0o600))
		if s, found, err := Open(dir, "vp", DefaultLimit); err == nil {
			check(t, s.file.Close())
			if found.Damaged > len(data) {
				t.Errorf("%d of %d bytes are damaged", found.Damaged, len(data))
			}
		}
	})
}

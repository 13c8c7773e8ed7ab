package ledger

import (
	"maps"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/seeded"
	"changewatch.dev/changewatch/internal/store/blob"
	"changewatch.dev/changewatch/internal/store/routeset"
)

const testPaths = 150

type states map[routeset.Dest]State

func (m states) move(paths *roaring.Bitmap, to State) {
	for d := range routeset.Dests(paths) {
		if m[d] = to; to == None {
			delete(m, d)
		}
	}
}

func (m states) follow(delta Delta) {
	if delta.Reset {
		clear(m)
	}
	for s, paths := range delta.Paths {
		if paths != nil {
			m.move(paths, State(s))
		}
	}
}

func drawPaths(t *rapid.T) *roaring.Bitmap {
	paths := roaring.BitmapOf(rapid.SliceOf(rapid.Uint32Range(0, testPaths-1)).Draw(t, "paths")...)
	if rapid.IntRange(0, 9).Draw(t, "many") == 9 {
		paths.AddRange(0, rapid.Uint64Range(1, testPaths).Draw(t, "run"))
	}
	return paths
}

// Every path has one state, and a reader that follows from any version ends with the same, across restarts too.
func TestAccountAgreesWithAMap(t *testing.T) {
	seeded.Check(t, func(t *rapid.T) {
		a, want := &Account{}, states{}
		past := []states{{}}
		t.Repeat(map[string]func(*rapid.T){
			"entry": func(t *rapid.T) {
				for range rapid.IntRange(1, 3).Draw(t, "moves") {
					paths, to := drawPaths(t), State(rapid.IntRange(0, int(States)-1).Draw(t, "to"))
					a.Move(paths, to, uint64(len(past)), route.Time(len(past)))
					want.move(paths, to)
				}
				past = append(past, maps.Clone(want))
			},
			"follow": func(t *rapid.T) {
				version := len(past) - 1 - rapid.IntRange(0, len(past)-1).Draw(t, "behind")
				copied := maps.Clone(past[version])
				if copied.follow(a.Since(uint64(version))); !maps.Equal(copied, want) {
					t.Fatalf("a reader from version %d has %v, want %v", version, copied, want)
				}
			},
			"restart": func(t *rapid.T) {
				var w blob.Writer
				a.Write(&w)
				r, since := blob.NewReader(w), a.PendingSince
				if a = Read(&r); r.End() != nil || a.PendingSince != since {
					t.Fatalf("read back as pending since %d, want %d: %v", a.PendingSince, since, r.End())
				}
			},
			"": func(t *rapid.T) { checkAccount(t, a, want) },
		})
	})
}

func checkAccount(t *rapid.T, a *Account, want states) {
	var counts Counts
	for d := range routeset.Dest(testPaths) {
		s := want[d]
		if a.State(d) != s || s != None && !a.Paths(s).Contains(uint32(d)) {
			t.Fatalf("path %d is %v, want %v", d, a.State(d), s)
		}
		if a.ReportsAny(roaring.BitmapOf(uint32(d), testPaths)) != s.Reported() {
			t.Fatalf("path %d is %v, and ReportsAny disagrees", d, s)
		}
		counts[s]++
	}
	if counts[None] = 0; a.Counts() != counts || int(a.In().GetCardinality()) != counts.Total() {
		t.Fatalf("counts are %v, want %v", a.Counts(), counts)
	}
	if (a.PendingSince != 0) != (counts[Pending] > 0) {
		t.Fatalf("%d paths are pending since %d", counts[Pending], a.PendingSince)
	}
}

func TestFollowerOfALargeAccountGetsOnlyWhatMoved(t *testing.T) {
	a, all := &Account{}, roaring.New()
	all.AddRange(0, 100_000)
	a.Move(all, InferredChanged, 1, 1)
	a.Move(roaring.BitmapOf(7, 9), Changed, 2, 2)
	if d := a.Since(1); d.Reset || d.Paths[InferredChanged] != nil || !d.Paths[Changed].Equals(roaring.BitmapOf(7, 9)) {
		t.Errorf("got %+v", d)
	}
}

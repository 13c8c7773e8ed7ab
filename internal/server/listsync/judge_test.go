package listsync

import (
	"errors"
	"path/filepath"
	"testing"

	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/durable"
)

// A start is one reading of a server's file. With wiped it has no memory, and with formerly that of release 0.1.0.
type start struct {
	server, file, formerly string
	minute                 int
	wiped, reload          bool
	want                   string
}

func play(t *testing.T, stories map[string][]start) {
	for story, starts := range stories {
		dirs, state := map[string]string{}, catalog.New()
		for i, s := range starts {
			if s.wiped || dirs[s.server] == "" {
				dirs[s.server] = t.TempDir()
			}
			if s.formerly != "" {
				old := exclusions(t, s.formerly, 0)
				data, err := codec.Marshal(seen{old.digest, old.members})
				if err := errors.Join(err, durable.WriteFile(filepath.Join(dirs[s.server], "lists", "exclusions.1"), data)); err != nil {
					t.Fatal(err)
				}
			}
			to, list := &cluster{catalog: state}, exclusions(t, s.file, s.minute)
			list.Server, list.Asked = s.server, s.reload
			_, err := list.Send(t.Context(), to, dirs[s.server])
			if got := short.Replace(to.asked) + map[error]string{ErrStale: "stale", ErrUnsure: "unsure"}[err]; got != s.want {
				t.Errorf("%s, step %d: got %q, want %q; error %v", story, i, got, s.want, err)
			}
		}
	}
}

func TestACopyThatTheClusterNeverSawLiftsNoExclusion(t *testing.T) {
	backup, newest := start{server: "c", file: "1", want: "+1-"}, start{server: "a", file: "123", minute: 2, want: "+123-"}
	play(t, map[string][]start{
		"restored, and the old copy starts last": {backup, newest, {server: "c", wiped: true, file: "12", minute: 1, want: "stale"}},
		"it is reloaded before it was judged":    {backup, newest, {server: "c", wiped: true, file: "12", minute: 1, reload: true, want: "stale"}},
		"it was refused, and then copied afresh": {
			newest, {server: "c", file: "12", minute: 1, want: "stale"}, {server: "c", wiped: true, file: "12", minute: 9, want: "stale"},
		},
		"it has today's date": {
			newest, {server: "c", file: "14", minute: 9, want: "+4-unsure"}, {server: "c", file: "14", minute: 9, want: "unsure"},
			{server: "a", file: "123", minute: 2}, {server: "c", file: "14", minute: 9, reload: true, want: "+14-23"},
		},
		"it was written here, and replaced before any reload": {
			backup, newest, {server: "c", file: "14", minute: 1, want: "+4-unsure"}, {server: "c", file: "14", minute: 1, reload: true, want: "unsure"},
		},
		"the server that loaded the list has the same edit": {
			newest, {server: "b", file: "12", minute: 3, want: "+-unsure"},
			{server: "a", wiped: true, file: "12", minute: 3, want: "+12-3"}, {server: "b", file: "12", minute: 3},
		},
	})
}

func TestTheLatestCopyThatTheFirstReleaseSentIsInForce(t *testing.T) {
	old, latest := start{server: "b", file: "12", formerly: "12"}, start{server: "a", file: "13", formerly: "13", minute: 1}
	reloaded, refused := start{server: "a", file: "13", minute: 1, reload: true}, start{server: "b", file: "12", want: "stale"}
	play(t, map[string][]start{
		"the old copy starts first": {old, latest, reloaded, refused, {server: "a", file: "1", minute: 2, want: "+1-3"}},
		"the old copy starts last": {
			latest, {server: "b", file: "12", formerly: "12", want: "stale"}, reloaded, {server: "b", wiped: true, file: "12", minute: 9, want: "stale"},
		},
		"the latest is edited during the upgrade": {old, {server: "a", file: "14", formerly: "13", minute: 2, want: "+14-3"}},
		"a list was loaded since the upgrade": {
			old, {server: "b", file: "124", want: "+124-"}, {server: "a", file: "13", formerly: "13", minute: 1, want: "stale"},
		},
	})
}

func TestAnOldCopyThatIsReloadedDoesNotOvertakeALoad(t *testing.T) {
	to, dirA, dirB := &cluster{catalog: catalog.New()}, t.TempDir(), t.TempDir()
	reload := func(server, dir, file string, minute int) error {
		list := exclusions(t, file, minute)
		list.Server, list.Asked = server, true
		_, err := list.Send(t.Context(), to, dir)
		return err
	}
	if err := errors.Join(reload("a", dirA, "1", 0), reload("b", dirB, "1", 0)); err != nil {
		t.Fatal(err)
	}
	var refusal error
	to.meanwhile = func() { refusal = reload("b", dirB, "1", 0) }
	if err := reload("a", dirA, "12", 1); err != nil || !errors.Is(refusal, ErrStale) {
		t.Errorf("the edit got %v, and the old copy %v", err, refusal)
	}
}

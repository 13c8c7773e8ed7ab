package listsync

import (
	"cmp"
	"errors"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/store/catalog"
)

// A start is one reading of a server's file. With wiped it has no memory, and with formerly that of release 0.1.0.
type start struct {
	server, file, formerly string
	minute                 int
	wiped, reload, down    bool
	// restored begins a new cluster from the catalog as it is.
	restored bool
	// byHand is excluded first, and with late the last entry that failed lands afterwards.
	byHand string
	late   bool
	// excluding is wanted of exclusions, where they differ.
	want, excluding string
}

func (s start) run(t *testing.T, kind, dir string, to *cluster) string {
	if s.formerly != "" {
		old := listOf(t, kind, s.formerly, 0)
		if err := memoryOf(dir, kind).write(seen{Digest: old.digest, Members: old.members}); err != nil {
			t.Fatal(err)
		}
		if kind == "exclusions" {
			s.byHand += s.formerly
		}
	}
	if s.byHand != "" {
		to.catalog.Do(&catalog.Entry{Rules: &catalog.RuleChange{Exclude: prefixes(listOf(t, kind, s.byHand, 0).members)}})
	}
	if s.restored {
		to.restore++
	}
	list := listOf(t, kind, s.file, s.minute)
	list.Server, list.Asked, to.down, to.asked = s.server, s.reload, s.down, ""
	_, err := list.Send(t.Context(), spelling{to}, dir)
	if s.late && !to.catalog.Do(to.held).Overtaken {
		to.asked += "landed"
	}
	return short.Replace(to.asked) + cmp.Or(map[error]string{nil: " ", ErrStale: "stale", ErrUnsure: "unsure"}[err], "failed")
}

func play(t *testing.T, stories map[string][]start, kinds ...string) {
	for _, kind := range kinds {
		for story, starts := range stories {
			dirs, to := map[string]string{}, &cluster{catalog: catalog.New()}
			for i, s := range starts {
				if s.wiped || dirs[s.server] == "" {
					dirs[s.server] = t.TempDir()
				}
				if kind == "exclusions" && s.excluding != "" {
					s.want = strings.TrimPrefix(s.excluding, "nothing")
				}
				if got := strings.TrimSpace(s.run(t, kind, dirs[s.server], to)); got != s.want {
					t.Errorf("%s: %s, step %d: got %q, want %q", kind, story, i, got, s.want)
				}
			}
		}
	}
}

func TestAnOldCopyReplacesNoList(t *testing.T) {
	backup, newest := start{server: "c", file: "1", want: "+1-"}, start{server: "a", file: "123", minute: 2, want: "+123-", excluding: "+23-"}
	play(t, map[string][]start{
		"restored, and the old copy starts last": {backup, newest, {server: "c", wiped: true, file: "12", minute: 1, want: "stale", excluding: "unsure"}},
		"it is reloaded before it was judged":    {backup, newest, {server: "c", wiped: true, file: "12", minute: 1, reload: true, want: "stale", excluding: "unsure"}},
		"it was refused, and then copied afresh": {
			backup, newest, {server: "c", file: "12", minute: 1, want: "stale", excluding: "unsure"},
			{server: "c", wiped: true, file: "12", minute: 9, want: "stale", excluding: "unsure"},
		},
		"it has today's date, is reloaded, and at last touched": {
			backup, newest, {server: "c", wiped: true, file: "1", minute: 9, want: "stale", excluding: "unsure"},
			{server: "c", file: "1", minute: 9, reload: true, want: "stale", excluding: "unsure"},
			{server: "c", file: "1", minute: 10, reload: true, want: "+1-23"},
		},
	}, kinds...)
}

func TestTheLatestCopyThatTheFirstReleaseSentIsInForce(t *testing.T) {
	old, latest := start{server: "b", file: "12", formerly: "12"}, start{server: "a", file: "13", formerly: "13", minute: 1}
	reloaded, refused := start{server: "a", file: "13", minute: 1, reload: true}, start{server: "b", file: "12", want: "stale", excluding: "unsure"}
	play(t, map[string][]start{
		"the old copy starts first": {old, latest, reloaded, refused, {server: "a", file: "1", minute: 2, want: "+1-3"}},
		"the old copy starts last": {
			latest, {server: "b", file: "12", formerly: "12", want: "stale", excluding: "unsure"}, reloaded,
			{server: "b", wiped: true, file: "12", minute: 9, want: "stale", excluding: "unsure"},
		},
		"the latest is edited during the upgrade": {old, {server: "a", file: "14", formerly: "13", minute: 2, want: "+14-3", excluding: "+14-unsure"}},
		"a list was loaded since the upgrade": {
			old, {server: "b", file: "124", want: "+124-"}, {server: "a", file: "13", formerly: "13", minute: 1, want: "stale", excluding: "unsure"},
		},
	}, kinds...)
}

func TestAnOldCopyThatIsReloadedDoesNotOvertakeALoad(t *testing.T) {
	to, dirA, dirB := spelling{&cluster{catalog: catalog.New()}}, t.TempDir(), t.TempDir()
	reload := func(server, dir, file string, minute int) error {
		list := listOf(t, "destinations", file, minute)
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

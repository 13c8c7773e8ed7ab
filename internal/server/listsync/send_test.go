package listsync

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

func (c *cluster) ReadCatalog(_ context.Context, read func(*catalog.State)) (route.Time, error) {
	read(c.catalog)
	return 1, nil
}

func (c *cluster) RestoredAs() uint64 { return c.restore }

func (c *cluster) Commit(ctx context.Context, e *catalog.Entry) (*catalog.Outcome, error) {
	e.Guard, e.Wants = Guard(ctx), true
	c.log = append(c.log, e)
	out := c.catalog.Do(e)
	if out.Overtaken {
		return nil, catalog.ErrOvertaken
	}
	return &out, nil
}

var kinds = []string{"destinations", "exclusions"}

// listOf reads a file in the minute in which it was written. Each digit N stands for 10.N.0.0/16, or for its first host.
func listOf(t *testing.T, kind, digits string, minute int) *List {
	t.Helper()
	path, text, at := filepath.Join(t.TempDir(), "list.txt"), "", time.Date(2027, 1, 1, 0, minute, 0, 0, time.UTC)
	for _, n := range digits {
		text += "10." + string(n) + ".0.0/16\n"
	}
	write(t, path, text)
	if err := os.Chtimes(path, time.Time{}, at); err != nil {
		t.Fatal(err)
	}
	lists, err := map[string]Files{"exclusions": {Exclusions: path}, "destinations": {Destinations: path}}[kind].Read()
	if err != nil {
		t.Fatal(err)
	}
	lists[0].read = route.TimeOf(at)
	return &lists[0]
}

var short = strings.NewReplacer(".0.0/16", "", ".0.1", "", "10.", "", " ", "", "[", "", "]", "")

func TestOnlyANewerFileIsSent(t *testing.T) {
	edit := start{server: "a", file: "1", minute: 1, reload: true, want: "+1-2"}
	cut := start{server: "a", file: "3", minute: 1, reload: true, down: true, want: "failed"}
	stories := map[string][]start{
		"a restart with an edit that another has sent": {edit, {server: "b", file: "1", minute: 2}},
		"a lost disk, and the same file":               {{server: "b", wiped: true, file: "12", minute: 5}},
		"a lost disk, and an edit":                     {{server: "a", wiped: true, file: "1", minute: 5, want: "+1-2", excluding: "unsure"}},
		"a lost disk, and an old copy":                 {edit, {server: "b", wiped: true, file: "12", want: "stale"}},
		"a lost disk, and an old copy dated today":     {edit, {server: "b", wiped: true, file: "12", minute: 5, want: "stale", excluding: "+2-"}},
		"an old copy is reloaded":                      {edit, {server: "b", file: "12", reload: true, want: "stale"}},
		"an old copy gets today's date":                {edit, {server: "b", file: "12", minute: 5, want: "stale"}, {server: "b", file: "12", minute: 5, reload: true, want: "stale"}},
		"a server slept through two edits": {
			edit, {server: "a", file: "13", minute: 2, want: "+13-"}, {server: "b", file: "1", minute: 1, want: "stale", excluding: "unsure"},
		},
		"a server slept through an edit and its reversal": {
			edit, {server: "a", file: "12", minute: 2, want: "+12-"}, {server: "b", file: "1", minute: 1, want: "stale", excluding: "unsure"},
		},
		"an edit is taken back":                   {edit, {server: "a", file: "12", want: "+12-"}},
		"an edit is taken back at another server": {edit, {server: "b", file: "12", minute: 2, reload: true, want: "+12-"}},
		// A change of exclusions is one entry, so one that failed has left nothing to undo or finish.
		"cut short, and put back":                   {cut, {server: "a", file: "12", want: "+12-3", excluding: "nothing"}},
		"cut short, and put back at another server": {cut, {server: "b", file: "12", minute: 2, reload: true, want: "+12-3", excluding: "nothing"}},
		"cut short, and an old copy is reloaded": {
			cut, {server: "b", file: "12", reload: true, want: "stale", excluding: "nothing"}, {server: "a", file: "3", minute: 1, want: "+3-12"},
		},
		"cut short, and finished by another server": {cut, {server: "b", file: "3", want: "+3-12"}, {server: "a", file: "3"}},
	}
	for story, starts := range stories {
		stories[story] = append([]start{{server: "a", file: "12", want: "+12-"}, {server: "b", file: "12"}}, starts...)
	}
	play(t, stories, kinds...)
}

func TestALatePartDoesNotLandAfterANewerList(t *testing.T) {
	for kind, want := range map[string]string{"destinations": "+13-2", "exclusions": "+13-+2-"} {
		to, slow, dir := spelling{&cluster{catalog: catalog.New()}}, listOf(t, kind, "12", 0), t.TempDir()
		slow.Asked = true
		to.meanwhile = func() {
			if _, err := listOf(t, kind, "13", 1).Send(t.Context(), to, t.TempDir()); err != nil {
				t.Error(err)
			}
		}
		for _, want := range []error{catalog.ErrOvertaken, map[string]error{"destinations": ErrStale, "exclusions": ErrUnsure}[kind]} {
			if _, err := slow.Send(t.Context(), to, dir); !errors.Is(err, want) {
				t.Errorf("%s: got %v, want %v", kind, err, want)
			}
		}
		if got := short.Replace(to.asked); got != want {
			t.Errorf("%s: asked for %q", kind, got)
		}
	}
}

func TestTheMemoryOfTheFirstReleaseIsTakenOver(t *testing.T) {
	play(t, map[string][]start{
		"unchanged, and replaced elsewhere": {{server: "a", file: "12", formerly: "12", minute: 1}, {server: "b", file: "3", minute: 2, want: "+3-12", excluding: "+3-unsure"}},
		"unchanged, and edited later":       {{server: "a", file: "12", formerly: "12", minute: 1}, {server: "a", file: "3", minute: 2, want: "+3-12"}},
		"edited": {
			{server: "a", file: "1", formerly: "12", minute: 1, want: "+1-2", excluding: "unsure"},
			{server: "a", file: "3", minute: 2, want: "+3-1", excluding: "+3-1unsure"},
		},
	}, kinds...)
}

func TestAnInventoryThatTheClusterWouldRefuseIsNotRead(t *testing.T) {
	files := Files{Inventory: filepath.Join(t.TempDir(), "inventory.csv")}
	for row, want := range map[string]string{
		"198.51.100.1,core," + strings.Repeat("x", 200): "bytes at most",
		"0.0.0.0,core,et0": "line 2: 0.0.0.0 is not the address of a host",
		"::/64,core,et0":   "line 2: :: is not the address of a host",
	} {
		write(t, files.Inventory, "address,router,interface\n"+row)
		if _, err := files.Read(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", row, err)
		}
	}
}

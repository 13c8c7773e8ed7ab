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
	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/durable"
)

func (c *cluster) ReadCatalog(_ context.Context, read func(*catalog.State)) (route.Time, error) {
	read(c.catalog)
	return 1, nil
}

func (c *cluster) Commit(ctx context.Context, e *catalog.Entry) (*catalog.Outcome, error) {
	e.Guard = Guard(ctx)
	out := c.catalog.Do(e)
	if out.Overtaken {
		return nil, catalog.ErrOvertaken
	}
	return &out, nil
}

// exclusions reads a file, written in the given minute, in which each digit N stands for 10.N.0.0/16.
func exclusions(t *testing.T, digits string, minute int) *List {
	t.Helper()
	files, text := Files{Exclusions: filepath.Join(t.TempDir(), "exclusions.txt")}, ""
	for _, n := range digits {
		text += "10." + string(n) + ".0.0/16\n"
	}
	write(t, files.Exclusions, text)
	if err := os.Chtimes(files.Exclusions, time.Time{}, time.Date(2027, 1, 1, 0, minute, 0, 0, time.UTC)); err != nil {
		t.Fatal(err)
	}
	lists, err := files.Read()
	if err != nil {
		t.Fatal(err)
	}
	return &lists[0]
}

var short = strings.NewReplacer("10.", "", ".0.0/16", "", " ", "", "[", "", "]", "")

func TestOnlyANewerFileIsSent(t *testing.T) {
	type step struct {
		server, file string
		minute       int
		reload, down bool
		want         string
	}
	const stale, failed = "stale", "failed"
	first := []step{{server: "a", file: "12", want: "+12-"}, {server: "b", file: "12"}}
	edit := step{server: "a", file: "1", minute: 1, reload: true, want: "+1-2"}
	cut := step{server: "a", file: "3", minute: 1, reload: true, down: true, want: failed}
	for story, steps := range map[string][]step{
		"a restart with an edit that another has sent": {edit, {server: "b", file: "1", minute: 2}},
		"a lost disk, and the same file":               {{server: "new", file: "12", minute: 5}},
		"a lost disk, and an edit":                     {{server: "new", file: "1", minute: 5, want: "+1-2"}},
		"a lost disk, and an old copy":                 {edit, {server: "new", file: "12", minute: 5, want: stale}},
		"an old copy is reloaded":                      {edit, {server: "b", file: "12", reload: true, want: stale}},
		"a server slept through two edits":             {edit, {server: "a", file: "13", minute: 2, want: "+13-"}, {server: "b", file: "1", minute: 1, want: stale}},
		"an edit is taken back":                        {edit, {server: "a", file: "12", want: "+12-"}},
		"an edit is taken back at another server":      {edit, {server: "b", file: "12", minute: 2, reload: true, want: "+12-"}},
		"cut short, and put back":                      {cut, {server: "a", file: "12", want: "+12-3"}},
		"cut short, and put back at another server":    {cut, {server: "b", file: "12", minute: 2, reload: true, want: "+12-3"}},
		"cut short, and finished by another server":    {cut, {server: "b", file: "3", want: "+3-12"}, {server: "a", file: "3"}},
	} {
		dir, state := t.TempDir(), catalog.New()
		for i, s := range append(first, steps...) {
			to, list := &cluster{catalog: state, down: s.down}, exclusions(t, s.file, s.minute)
			list.Asked = s.reload
			_, err := list.Send(t.Context(), to, filepath.Join(dir, s.server))
			got := short.Replace(to.asked)
			if errors.Is(err, ErrStale) {
				got += stale
			} else if err != nil {
				got += failed
			}
			if got != s.want {
				t.Errorf("%s, step %d: got %q, want %q; error %v", story, i, got, s.want, err)
			}
		}
	}
}

func TestALatePartDoesNotLandAfterANewerList(t *testing.T) {
	to, slow, dir := &cluster{catalog: catalog.New()}, exclusions(t, "12", 0), t.TempDir()
	slow.Asked = true
	to.meanwhile = func() {
		if _, err := exclusions(t, "13", 1).Send(t.Context(), to, t.TempDir()); err != nil {
			t.Error(err)
		}
	}
	for _, want := range []error{catalog.ErrOvertaken, ErrStale} {
		if _, err := slow.Send(t.Context(), to, dir); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	if got := short.Replace(to.asked); got != "+13-2" {
		t.Errorf("asked for %q", got)
	}
}

func TestTheMemoryOfTheFirstReleaseIsTakenOver(t *testing.T) {
	for file, want := range map[string]string{"12": "+3-12", "1": "+1-2+3-1"} {
		to, dir, old := &cluster{catalog: catalog.New()}, t.TempDir(), exclusions(t, "12", 0)
		data, err := codec.Marshal(seen{old.digest, old.members})
		if err := errors.Join(err, durable.WriteFile(filepath.Join(dir, "lists", "exclusions.1"), data)); err != nil {
			t.Fatal(err)
		}
		_, errUpgraded := exclusions(t, file, 1).Send(t.Context(), to, dir)
		_, errOther := exclusions(t, "3", 2).Send(t.Context(), to, t.TempDir())
		if got, err := short.Replace(to.asked), errors.Join(errUpgraded, errOther); got != want || err != nil {
			t.Errorf("upgraded with %s: asked for %q, want %q; error %v", file, got, want, err)
		}
	}
}

func TestAnInventoryThatTheClusterWouldRefuseIsNotRead(t *testing.T) {
	files := Files{Inventory: filepath.Join(t.TempDir(), "inventory.csv")}
	write(t, files.Inventory, "address,router,interface\n198.51.100.1,core,"+strings.Repeat("x", 200))
	if _, err := files.Read(); err == nil || !strings.Contains(err.Error(), "bytes at most") {
		t.Errorf("got %v", err)
	}
}

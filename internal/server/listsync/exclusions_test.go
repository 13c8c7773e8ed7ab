package listsync

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/store/catalog"
)

func TestOnlyANetworkThatLeftAServersOwnFileIsLifted(t *testing.T) {
	first, doubtful := start{server: "a", file: "12", want: "+12-"}, start{server: "c", file: "14", minute: 9, want: "+4-unsure"}
	cut := start{server: "a", file: "3", minute: 1, down: true, want: "failed"}
	play(t, map[string][]start{
		"restored, with the replaced copy of the server that loaded the backup's": {
			first, {server: "a", wiped: true, file: "1", minute: 1, want: "unsure"}, {server: "b", file: "12", minute: 2},
		},
		"restored, and a network was put back after the backup": {
			first, {server: "a", file: "1", minute: 1, want: "+1-2"}, {server: "a", wiped: true, file: "12", minute: 2, want: "+2-"},
		},
		"restored, and an old copy with today's date starts first": {
			first, {server: "c", file: "123", minute: 9, want: "+3-"}, {server: "a", wiped: true, file: "1234", minute: 2, want: "+4-"},
		},
		"a doubtful copy is corrected": {first, doubtful, {server: "c", file: "12", minute: 10, want: "+12-4"}, {server: "a", file: "12"}},
		"a doubtful copy's server is gone": {
			first, doubtful, {server: "a", file: "12", want: "unsure"}, {server: "a", file: "12", minute: 10, reload: true, want: "+12-4"},
		},
		"an edit leaves what another copy added": {first, doubtful, {server: "a", file: "2", minute: 10, want: "+2-1unsure"}},
		"a doubtful copy has what was added by hand": {
			first, {server: "c", byHand: "4", file: "124", minute: 9}, {server: "c", file: "12", minute: 10},
		},
		"an old copy is edited": {
			first, {server: "b", file: "12"}, {server: "a", file: "123", minute: 1, want: "+123-"}, {server: "b", file: "14", minute: 2, reload: true, want: "+14-2unsure"},
		},
		"an old copy is written again before any warning": {
			first, {server: "b", file: "12"}, {server: "a", file: "123", minute: 1, want: "+123-"}, {server: "b", file: "12", minute: 2, reload: true, want: "unsure"},
		},
		"an old copy was touched before the last edit": {
			first, {server: "b", file: "1", want: "unsure"}, {server: "a", file: "123", minute: 2, want: "+123-"}, {server: "b", file: "1", minute: 1, reload: true, want: "unsure"},
		},
		"an edit that was given up is put back": {first, cut, {server: "a", file: "12", late: true}},
		"an edit lands unanswered, and is put back": {
			first, {server: "a", file: "3", minute: 1, down: true, late: true, want: "landedfailed"}, {server: "a", file: "12", want: "+12-3"},
		},
	}, "exclusions")
}

func TestTheUpgradeLiftsNothingThatMayHaveBeenExcludedAgainByHand(t *testing.T) {
	reloaded, missed := start{server: "a", formerly: "1", file: "1", byHand: "2"}, start{server: "b", formerly: "12", file: "1", want: "unsure"}
	later := start{server: "b", formerly: "12", file: "1", minute: 1, want: "unsure"}
	play(t, map[string][]start{
		"the server that missed the reload starts first": {missed, {server: "a", formerly: "1", file: "1", want: "unsure"}},
		"its copy has the later date":                    {reloaded, later},
		"the operator wants it lifted":                   {missed, {server: "b", file: "1", minute: 1, reload: true, want: "+1-2"}},
	}, "exclusions")
}

// Servers edit, copy the newest file, restart, reload and lose their disks, and the cluster is restored. Nobody touches a file.
func TestNoCopyLiftsWhatTheNewestFileHas(t *testing.T) {
	type server struct {
		dir, file string
		minute    int
	}
	for seed := range uint64(6) {
		random, to, newest := rand.New(rand.NewPCG(seed, 1)), &cluster{catalog: catalog.New()}, "1"
		servers := []*server{{t.TempDir(), newest, 0}, {t.TempDir(), newest, 0}, {t.TempDir(), newest, 0}}
		var backup []*catalog.Entry
		read := func(s *server, reload bool) {
			start{file: s.file, minute: s.minute, reload: reload}.run(t, "exclusions", s.dir, to)
		}
		wipe := func(s *server) {
			if err := os.RemoveAll(s.dir); err != nil {
				t.Fatal(err)
			}
		}
		read(servers[0], false)
		for minute := 1; minute < 30; minute++ {
			s := servers[random.IntN(len(servers))]
			switch random.IntN(7) {
			case 0, 1:
				if n := string(rune('2' + random.IntN(3))); strings.Contains(newest, n) {
					newest = strings.Replace(newest, n, "", 1)
				} else {
					newest += n
				}
				if s.file == newest { // it would be touched
					wipe(s)
				}
				s.file, s.minute = newest, minute
			case 2:
				if s.file != newest {
					s.file, s.minute = newest, minute
				}
			case 3:
				s.minute = minute
				wipe(s)
			case 4:
				backup = slices.Clip(to.log)
			case 5:
				to.log, to.catalog = backup, catalog.New()
				for _, e := range backup {
					to.catalog.Do(e)
				}
				for _, i := range random.Perm(len(servers)) {
					wipe(servers[i])
					read(servers[i], false)
				}
			}
			read(s, random.IntN(2) == 0)
			if lacking := without(listOf(t, "exclusions", newest, 0).members, networks(to.catalog.Rules().Excluded)); len(lacking) > 0 {
				t.Fatalf("seed %d, minute %d: %v are not excluded", seed, minute, lacking)
			}
		}
	}
}

// A file that is put back with mv or cp -p keeps its old date.
func TestABackupCannotTellThatAVersionWasNotPutBack(t *testing.T) {
	first, edit := start{server: "a", file: "12", want: "+12-"}, start{server: "a", file: "1", minute: 1, want: "+1-2"}
	play(t, map[string][]start{
		"it starts first": {first, edit, {server: "c", restored: true, file: "12", want: "+2-"}},
		"it starts last":  {first, edit, {server: "b", restored: true, file: "1", minute: 1}, {server: "c", file: "12", want: "+2-"}},
		"it is older than the backup's last edit": {
			first, {server: "a", file: "13", minute: 1, want: "+13-2"}, {server: "c", restored: true, file: "12", want: "+2-unsure"},
		},
		"the restored cluster replaces it": {
			first, edit, {server: "c", restored: true, file: "12", want: "+2-"}, {server: "c", file: "1", minute: 2, want: "+1-2"},
			{server: "b", file: "12", want: "stale"},
		},
	}, "exclusions")
}

func TestTwoServersWithOneFileOfExclusionsSendItOnce(t *testing.T) {
	to := &cluster{catalog: catalog.New()}
	to.meanwhile = func() {
		if _, err := listOf(t, "exclusions", "1", 0).Send(t.Context(), to, t.TempDir()); err != nil {
			t.Error(err)
		}
	}
	list, dir := listOf(t, "exclusions", "1", 0), t.TempDir()
	for _, want := range []error{catalog.ErrOvertaken, nil} {
		if _, err := list.Send(t.Context(), to, dir); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	if got := short.Replace(to.asked); got != "+1-" {
		t.Errorf("asked for %q", got)
	}
}

// The edit is one entry, so until that commits the other copy is the one in force.
func TestOldExclusionsThatAreReloadedDoNotOvertakeAnEdit(t *testing.T) {
	to, dirA, dirB := &cluster{catalog: catalog.New()}, t.TempDir(), t.TempDir()
	old := start{server: "b", file: "1", reload: true}
	got := []string{start{server: "a", file: "1"}.run(t, "exclusions", dirA, to), old.run(t, "exclusions", dirB, to)}
	to.meanwhile = func() { got = append(got, old.run(t, "exclusions", dirB, to)) }
	edit := start{server: "a", file: "12", minute: 1, reload: true}.run(t, "exclusions", dirA, to)
	got = append(got, edit, old.run(t, "exclusions", dirB, to))
	if !slices.Equal(got, []string{"+1- ", " ", " ", "+12- ", "unsure"}) || len(to.catalog.Rules().Excluded) != 2 {
		t.Errorf("got %q, and %v are excluded", got, to.catalog.Rules().Excluded)
	}
}

func TestAListedNetworkThatAProberBroughtBackCanLeaveTheList(t *testing.T) {
	to, dir := &cluster{catalog: catalog.New()}, t.TempDir()
	start{file: "1"}.run(t, "exclusions", t.TempDir(), to)
	brought := &probe.Remembered{Excluded: prefixes(listOf(t, "exclusions", "23", 0).members)}
	to.catalog.Do(&catalog.Entry{Wants: true, Rules: &catalog.RuleChange{Remembered: brought}})
	start{file: "123", minute: 1, restored: true, byHand: "3"}.run(t, "exclusions", dir, to)
	if got := (start{file: "1", minute: 2, reload: true}).run(t, "exclusions", dir, to); got != "+1-2 " {
		t.Errorf("got %q", got)
	}
}

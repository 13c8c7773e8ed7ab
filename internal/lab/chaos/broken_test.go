package chaos

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

// brokenBuilds each undo one safeguard. The compiler is shown the altered file; no product source knows of them.
var brokenBuilds = []struct {
	name, file, sound, broken string
	workload                  Workload
	caughtAs                  string
}{
	{
		"acknowledging before the sync", "replica/core/work.go",
		"batch.Commit(true)", "batch.Commit(false)",
		Plain, string(Saved),
	},
	{
		"believing any sealed disk", "replica/core/seal.go",
		" && n.vouches(n.answerOf(witness))", "",
		Restarts, string(Agreement),
	},
	{
		"raising the cluster version without every server", "replica/core/version.go",
		"p.report.LatestVersion", "version",
		Upgrades, "has never had its release",
	},
	{
		"taking an added shard for new on an old disk", "replica/core/growth.go",
		"r.GrowthOf(g.id).Runs[n.id] == n.incarnations.of(n.id)", "true",
		Growth, "broken",
	},
	{
		"reading without a quorum", "replica/core/read.go",
		"return r.wanted, nil", "n.work.Reads = append(n.work.Reads, Readable{id, r.wanted}); return r.wanted, nil",
		Plain, string(Ordered),
	},
	{
		"taking a leader and a reader for a majority of five", "replica/core/confirm.go",
		">= quorum(len(voters))", ">= min(2, len(voters))",
		Plain, string(Ordered),
	},
	{
		"nodding to the leader of an earlier term", "replica/core/confirm.go",
		"c.Term != status.GetTerm()", "c.Term > status.GetTerm()",
		Plain, string(Ordered),
	},
	{
		"reading a snapshot's rows ahead of its state", "replica/core/checkpoint.go",
		"g.reads.askAgain()", "",
		Plain, "with rows of entry",
	},
	{
		"leaving doubts out of a checkpoint", "store/shard/checkpoint.go",
		"if v.notes.unsaved {", "if false {",
		Product, "other doubts or counts",
	},
	{
		"a budget reset on restart", "prober/lease/holder.go",
		"now+Quiet", "now",
		Product, string(Budget),
	},
	{
		"a zone lost in failover", "store/shard/change.go",
		"changes = append(changes, w.Change)", "_ = w",
		Product, "has no fate",
	},
	{
		"trusting the cluster clock across a restart", "replica/horizon/horizon.go",
		"max(clock, h.marks[0].log.Add(h.Span))", "clock",
		Product, string(Fresh),
	},
	{
		"taking an event for complete while a shard is behind", "server/query/tally.go",
		"if t.Behind > 0 {", "if false {",
		Product, "with every shard caught up",
	},
	{
		"pushing counts only when an event is revised", "server/query/push.go",
		"changed[l.ID] = true", "_ = l",
		Product, "its ledgers have had",
	},
	{
		"serving doubted routes as current", "server/query/watermark.go",
		"case stale != shard.Fresh:", "case stale == shard.Unheard:",
		Product, string(WrongCurrent),
	},
	{
		"voting with an old disk", "replica/core/recover.go",
		"!last.Before(g.floor) && ", "",
		Plain, string(Saved),
	},
	{
		"counting on what a restarted server once had", "replica/core/recover.go",
		"g.resetProgress(id)\n", "\n",
		Plain, "a process crashed",
	},
}

func TestBrokenBuildsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles the simulation several times")
	}
	for _, b := range brokenBuilds {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			output := testWith(t, overlay(t, b.file, b.sound, b.broken), "^TestSeeds$/"+string(b.workload), "-seeds", "1000", "-until", b.caughtAs)
			match := regexp.MustCompile(`replay: .* -seed (\d+)`).FindSubmatch(output)
			if match == nil {
				t.Fatalf("no seed caught it:\n%s", output)
			}
			seed, _ := strconv.ParseUint(string(match[1]), 10, 64)
			if sound := Run(b.workload, seed, nil); strings.Contains(sound.String(), b.caughtAs) {
				t.Fatalf("seed %d fails alike in the sound build: %v", seed, sound)
			}
			t.Logf("caught by seed %d", seed)
		})
	}
}

// These need so many things to happen in turn that random faults seldom get there.
func TestBrokenBuildsFailTheScripts(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles the simulation several times")
	}
	for script, b := range map[string]struct{ file, sound, broken string }{
		"TestAForgottenVoteIsNotCastAgain":                           {"replica/core/recover.go", "m.GetTerm() > g.votedUpTo && ", ""},
		"TestAShardLeaderThatLosesTheCatalogYields":                  {"replica/core/leader.go", "g.lacksCatalog(outOfTouchTicks)", "false"},
		"TestWithoutTheCatalogNothingIsProbedOrCurrentUntilItIsBack": {"server/lead/sync.go", " || l.adrift(now) {", " {"},
		"TestAnEventIsNotCompleteWhileAShardIsBehind":                {"server/query/tally.go", "if t.Behind > 0 {", "if false {"},
		"TestAnOldBuildAppliesNoEntryOfAVersionThatItHasNotHeardOf":  {"replica/core/packet.go", "!n.learnVersion(packet.Version)", "false"},
		// Once it has been up for a while, a server hears of a restart only from the one that restarted.
		"TestAForgottenAcknowledgementIsNotCounted": {
			"replica/core/packet.go", "n.learn(packet.Incarnations)",
			"n.learn(slices.DeleteFunc(slices.Clone(packet.Incarnations), func(i store.Incarnation) bool { return i.Server != from.id && n.now > 50 }))",
		},
	} {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			if output := testWith(t, overlay(t, b.file, b.sound, b.broken), "^"+script+"$"); !strings.Contains(string(output), "broken at") {
				t.Errorf("it was not caught:\n%s", output)
			}
		})
	}
}

func TestEachScoreCatchesItsPlantedBreach(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles the simulation several times")
	}
	const listing, listed = "server/query/paths.go", "api.PathState(move.State),"
	for name, b := range map[string]struct {
		score               Promise
		file, sound, broken string
	}{
		"a closed round that shows other states as time passes": {
			RevisedAnswers, listing, listed, "api.PathState(int(move.State) + int(min(l.Event.Closed, 1))*int(s.Now().Sub(0).Seconds())/10%2),",
		},
		"changed paths that are shown as inferred later on": {
			RevisedAnswers, listing, listed, "api.PathState(int(move.State) + 2*min(int(s.Now().Sub(l.Event.Began).Seconds())/30, 1)),",
		},
		"moved paths shown as unchanged": {FalseUnchanged, listing, listed, "api.PathState_PATH_STATE_UNCHANGED,"},
		"events undone by age": {
			FalseUndone, "store/catalog/catalog.go", "s.countedAt = cmp.Or(",
			`for _, old := range s.events.All() {
				if e := *old; e.Closed == 0 && s.now.Sub(e.Began) > 20*time.Second {
					e.Status, e.Closed = event.Undone, s.now
					s.events.Put(&e)
				}
			}
			s.countedAt = cmp.Or(`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if output := testWith(t, overlay(t, b.file, b.sound, b.broken), "^TestAFailureAndItsUndoBreakNoScore$"); !strings.Contains(string(output), string(b.score)) {
				t.Errorf("it was not caught:\n%s", output)
			}
		})
	}
}

// testWith runs in virtual time, so seeds and steps bound it, and the machine's speed decides nothing.
func testWith(t *testing.T, overlay, pattern string, flags ...string) []byte {
	var timeout time.Duration
	if deadline, ok := t.Deadline(); ok {
		timeout = time.Until(deadline) * 9 / 10 // a hang then shows its own stacks
	}
	args := append([]string{"test", "-vet=off", "-timeout=" + timeout.String(), "-overlay", overlay, ".", "-run", pattern}, flags...)
	output, _ := exec.CommandContext(t.Context(), "go", args...).CombinedOutput() // it is meant to fail
	return output
}

// copies counts the further places where a bug must be planted. The deadline's backstop would find a lost zone again.
var copies = map[string]int{"changes = append(changes, w.Change)": 1}

// overlay returns a file for go's -overlay flag that makes one replacement in one source file.
func overlay(t *testing.T, file, old, replacement string) string {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	original, err := filepath.Abs(filepath.Join("..", "..", file))
	must(err)
	source, err := os.ReadFile(original)
	must(err)
	if n, want := strings.Count(string(source), old), 1+copies[old]; n != want {
		t.Fatalf("%s has %q %d times, not %d: bring this test up to date", file, old, n, want)
	}
	dir := t.TempDir()
	altered, list := filepath.Join(dir, "altered.go"), filepath.Join(dir, "overlay.json")
	must(os.WriteFile(altered, []byte(strings.ReplaceAll(string(source), old, replacement)), 0o600))
	text, err := json.Marshal(map[string]any{"Replace": map[string]string{original: altered}})
	must(err)
	must(os.WriteFile(list, text, 0o600))
	return list
}

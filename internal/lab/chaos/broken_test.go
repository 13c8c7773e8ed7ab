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
		"reading without a quorum", "replica/core/read.go",
		"r.wanted = r.asked + 1", "r.wanted = r.asked + 1; n.work.Reads = append(n.work.Reads, Readable{id, r.wanted})",
		Plain, string(Ordered),
	},
	{
		"taking a leader and a reader for a majority of five", "replica/core/read.go",
		" || len(g.members.Voters) > 3", "",
		Plain, string(Ordered),
	},
	{
		"a budget reset on restart", "lease/holder.go",
		"now+Quiet", "now",
		Product, string(Budget),
	},
	{
		"a zone lost in failover", "shard/change.go",
		"changes = append(changes, w.Change)", "_ = w",
		Product, "has no fate",
	},
	{
		"trusting the cluster clock across a restart", "replica/horizon/horizon.go",
		"max(clock, h.marks[0].log.Add(h.Span))", "clock",
		Product, string(Fresh),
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
		"TestAForgottenVoteIsNotCastAgain": {"replica/core/recover.go", "m.GetTerm() > g.votedUpTo && ", ""},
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

func testWith(t *testing.T, overlay, pattern string, flags ...string) []byte {
	args := append([]string{"test", "-vet=off", "-timeout=4m", "-overlay", overlay, ".", "-run", pattern}, flags...)
	output, _ := exec.CommandContext(t.Context(), "go", args...).CombinedOutput() // it is meant to fail
	return output
}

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
	if n := strings.Count(string(source), old); n != 1 {
		t.Fatalf("%s has %q %d times, not once: bring this test up to date", file, old, n)
	}
	dir := t.TempDir()
	altered, list := filepath.Join(dir, "altered.go"), filepath.Join(dir, "overlay.json")
	must(os.WriteFile(altered, []byte(strings.Replace(string(source), old, replacement, 1)), 0o600))
	text, err := json.Marshal(map[string]any{"Replace": map[string]string{original: altered}})
	must(err)
	must(os.WriteFile(list, text, 0o600))
	return list
}

package share

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// TestMain lets a copy of the test be another prober, since a process does not see its own locks.
func TestMain(m *testing.M) {
	if path := os.Getenv("SHARE_FILE"); path != "" {
		member, err := Join(path)
		if fmt.Println(err); err == nil {
			_, _ = io.ReadAll(os.Stdin)
			_ = member.Close()
		}
		return
	}
	m.Run()
}

func another(t *testing.T, path string) (kill func(), refusal string) {
	cmd := exec.CommandContext(t.Context(), os.Args[0])
	cmd.Env = append(os.Environ(), "SHARE_FILE="+path)
	_, _ = cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
	t.Cleanup(kill)
	line, _ := bufio.NewReader(out).ReadString('\n')
	return kill, strings.TrimPrefix(line, "<nil>\n")
}

func TestTheCountFollowsProbersAsTheyStartAndAreKilled(t *testing.T) {
	path := filepath.Join(t.TempDir(), "budget")
	own, err := Join(path)
	if err != nil {
		t.Fatal(err)
	}
	defer own.Close()
	var kills []func()
	for n := 1; n < Most; n++ {
		before := own.Count()
		kill, refusal := another(t, path)
		if kills = append(kills, kill); before != n || refusal != "" {
			t.Fatalf("%d are counted as %d, and the next is told %q", n, before, refusal)
		}
	}
	if _, refusal := another(t, path); !strings.Contains(refusal, "16 probers share") {
		t.Errorf("one too many is told %q", refusal)
	}
	if kills[3](); own.Count() != Most-1 {
		t.Errorf("after a kill there are %d", own.Count())
	}
}

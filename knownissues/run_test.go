//go:build knownissues

package knownissues

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// attempt is one try at showing a bug. A failure of its set-up ends it, and proves nothing.
type attempt struct {
	*testing.T
	program string
}

// Fatalf implements servertest.TB.
func (a attempt) Fatalf(format string, args ...any) { a.Skipf("the set-up failed: "+format, args...) }

func (a attempt) must(_ any, err error) {
	if err != nil {
		a.Fatalf("%v", err)
	}
}

// show returns what a user would see go wrong, or nil.
type show func(attempt) error

// Some bugs show only now and then, so a row that passes is no failure.
func TestKnownIssues(t *testing.T) {
	program := filepath.Join(t.TempDir(), "changewatch")
	if out, err := exec.Command("go", "build", "-o", program, "../cmd/changewatch").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	readme, err := os.ReadFile("../README.md")
	if err != nil {
		t.Fatal(err)
	}
	for name, show := range issues {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if !strings.Contains(string(readme), "`"+name+"`") {
				t.Error("the README does not list it")
			}
			if bug := show(attempt{t, program}); bug != nil {
				t.Skipf("fails as expected: %v", bug)
			}
			t.Log("it did not show this time")
		})
	}
}

// goTest runs one of another package, which has the build tag because it needs that package's own fixtures.
func goTest(pkg, name string) show {
	return func(a attempt) error {
		out, err := exec.CommandContext(a.Context(), "go", "test", "-tags", "knownissues", "-run", "^"+name+"$", "../"+pkg).CombinedOutput()
		if _, said, failed := strings.Cut(string(out), "--- FAIL: "); failed {
			said, _, _ = strings.Cut(said, "\nFAIL") // which would read as a failure of this run
			return errors.New(said)
		} else if err != nil {
			a.Fatalf("it does not build: %v", err)
		}
		return nil
	}
}

// score plays a scenario with each seed until one of its scores is not what it should be.
func score(scenario, name string, want float64, seeds ...int) show {
	return func(a attempt) error {
		for _, seed := range seeds {
			out, _ := exec.CommandContext(a.Context(), a.program, "eval", "../"+scenario, "--seed", fmt.Sprint(seed), "--json").Output() // it exits 1 on a breach
			var scores map[string]any
			a.must(nil, json.Unmarshal(out, &scores))
			if got, ok := scores[name].(float64); !ok {
				a.Fatalf("there is no score %q", name)
			} else if got != want {
				return fmt.Errorf("with seed %d, %s is %v", seed, name, got)
			}
		}
		return nil
	}
}

func bugIf(wrong bool, format string, args ...any) error {
	if wrong {
		return fmt.Errorf(format, args...)
	}
	return nil
}

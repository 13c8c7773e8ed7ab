//go:build knownissues

package knownissues

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// attempt is one try at showing a bug.
type attempt struct {
	*testing.T
	program string
}

func (a attempt) must(_ any, err error) {
	if err != nil {
		a.Fatalf("%v", err)
	}
}

// show returns what a user would see go wrong, or nil.
type show func(attempt) error

// A row whose bug does not show fails, so that the README lists nothing that has been fixed or can no longer be shown.
func TestKnownIssues(t *testing.T) {
	program := filepath.Join(t.TempDir(), "changewatch")
	if out, err := exec.Command("go", "build", "-o", program, "../cmd/changewatch").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	checkListed(t, "README.md", `\[more\]\(docs/known-issues\.md#([^)]+)\)`)
	checkListed(t, "docs/known-issues.md", "(?m)^### `?([^`\n]+)")
	for name, show := range issues {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bug := show(attempt{t, program})
			if bug == nil {
				t.Fatal("it no longer shows: make it an ordinary test and take it out of the README and docs/known-issues.md, or find a seed that still shows it")
			}
			t.Skipf("fails as expected: %v", bug)
		})
	}
}

// checkListed fails unless the page names exactly the issues that have tests. The pattern's group is a name.
func checkListed(t *testing.T, page, pattern string) {
	text, err := os.ReadFile("../" + page)
	if err != nil {
		t.Fatal(err)
	}
	listed := map[string]bool{}
	for _, entry := range regexp.MustCompile(pattern).FindAllStringSubmatch(string(text), -1) {
		listed[entry[1]] = true
		if issues[entry[1]] == nil {
			t.Errorf("%s lists %s, which has no test", page, entry[1])
		}
	}
	for name := range issues {
		if !listed[name] {
			t.Errorf("%s does not list %s", page, name)
		}
	}
}

// goTest runs one of another package, which has the build tag because it needs that package's own fixtures.
func goTest(pkg, name string) show {
	return func(a attempt) error {
		out, err := exec.CommandContext(a.Context(), "go", "test", "-tags", "knownissues", "-timeout=0", "-run", "^"+name+"$", "../"+pkg).CombinedOutput()
		if _, said, failed := strings.Cut(string(out), "--- FAIL: "); failed {
			said, _, _ = strings.Cut(said, "\nFAIL") // these would read as failures of this run
			return errors.New(strings.ReplaceAll(said, "--- FAIL: ", ""))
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

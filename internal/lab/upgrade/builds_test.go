package upgrade

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
)

// lastRelease is the commit that today's program must be able to share a cluster with.
const lastRelease = "dd7d47fd"

const (
	todaysSource  = "../../.."
	replayPackage = "./internal/lab/upgrade/replay"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func run(dir string, input []byte, program string, args ...string) ([]byte, error) {
	var said bytes.Buffer
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Stdin, cmd.Stderr = dir, bytes.NewReader(input), &said
	cmd.Env = slices.DeleteFunc(cmd.Environ(), func(v string) bool { return strings.HasPrefix(v, "CHANGEWATCH_") })
	printed, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%v: %w: %s", cmd, err, &said)
	}
	return printed, nil
}

// output runs a program that must succeed.
func output(t *testing.T, input []byte, program string, args ...string) []byte {
	t.Helper()
	printed, err := run("", input, program, args...)
	if err != nil {
		t.Fatal(err)
	}
	return printed
}

// programs are those of one source. Each is built once for all the tests, when it is first needed.
type programs struct {
	changewatch, replay func() (string, error)
}

var today, released programs

func TestMain(m *testing.M) {
	dir := must(os.MkdirTemp("", "upgrade"))
	defer os.RemoveAll(dir)
	today = programsOf(filepath.Join(dir, "today"), func() (string, error) { return todaysSource, nil })
	released = programsOf(filepath.Join(dir, "released"), sync.OnceValues(func() (string, error) { return checkOut(filepath.Join(dir, "source")) }))
	m.Run()
}

func programsOf(dir string, source func() (string, error)) programs {
	build := func(pkg string) func() (string, error) {
		return sync.OnceValues(func() (string, error) {
			from, err := source()
			program := filepath.Join(dir, filepath.Base(pkg))
			if err == nil { // debugging symbols are half of the linker's work
				_, err = run(from, nil, "go", "build", "-buildvcs=false", "-ldflags=-s -w", "-o", program, pkg)
			}
			return program, err
		})
	}
	return programs{build("./cmd/changewatch"), build(replayPackage)}
}

// checkOut puts the last release's source in a directory, with today's replay program.
func checkOut(dir string) (string, error) {
	archive, err := run(todaysSource, nil, "git", "archive", "--prefix", filepath.Base(dir)+"/", lastRelease, "--", ":!journal")
	if err == nil {
		_, err = run(filepath.Dir(dir), archive, "tar", "-x")
	}
	replay := filepath.Join(dir, replayPackage)
	return dir, errors.Join(err, os.RemoveAll(replay), os.CopyFS(replay, os.DirFS("replay")))
}

func needHistory(t *testing.T) {
	if _, err := run("", nil, "git", "cat-file", "-e", lastRelease); err != nil {
		t.Skip("needs git and the repository's history")
	}
}

// both does two things side by side.
func both[T any](t *testing.T, first, second func() (T, error)) (a, b T) {
	t.Helper()
	var work errgroup.Group
	work.Go(func() (err error) { a, err = first(); return err })
	work.Go(func() (err error) { b, err = second(); return err })
	if err := work.Wait(); err != nil {
		t.Fatal(err)
	}
	return a, b
}

package upgrade

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// lastRelease is the commit that today's program must be able to share a cluster with.
const lastRelease = "9aff3125"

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

// output runs a program that must succeed.
func output(t *testing.T, dir string, input []byte, program string, args ...string) []byte {
	t.Helper()
	var said bytes.Buffer
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir, cmd.Stdin, cmd.Stderr = dir, bytes.NewReader(input), &said
	cmd.Env = slices.DeleteFunc(cmd.Environ(), func(v string) bool { return strings.HasPrefix(v, "CHANGEWATCH_") })
	printed, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v: %s", cmd, err, &said)
	}
	return printed
}

func build(t *testing.T, source, pkg string) string {
	program := filepath.Join(t.TempDir(), filepath.Base(pkg))
	output(t, source, nil, "go", "build", "-o", program, pkg)
	return program
}

func releasedSource(t *testing.T) string {
	if exec.Command("git", "cat-file", "-e", lastRelease).Run() != nil {
		t.Skip("needs git and the repository's history")
	}
	dir := t.TempDir()
	output(t, dir, output(t, todaysSource, nil, "git", "archive", lastRelease), "tar", "-x")
	must(0, os.RemoveAll(filepath.Join(dir, replayPackage)))
	return must(dir, os.CopyFS(filepath.Join(dir, replayPackage), os.DirFS("replay")))
}

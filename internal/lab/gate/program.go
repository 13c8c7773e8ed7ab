package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
)

// program is this one, as built from some version of the repository.
type program struct {
	name, file string
	// cache holds its transcripts, and is named for its content.
	cache string
}

// output runs a command, and returns what it printed, or its last words.
func output(cmd *exec.Cmd) ([]byte, error) {
	const lastWords = 4000
	var said bytes.Buffer
	cmd.Stderr = &said
	printed, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", cmd, err, said.Bytes()[max(said.Len()-lastWords, 0):])
	}
	return printed, nil
}

// parent names what the latest change was made to.
func parent(ctx context.Context) string {
	if changed, _ := output(exec.CommandContext(ctx, "git", "status", "--porcelain")); len(changed) > 0 {
		return "HEAD"
	}
	return "HEAD^"
}

// build builds a commit, or with none the working tree, in a directory of its own.
func build(ctx context.Context, commit, dir string) (*program, error) {
	top, err := output(exec.CommandContext(ctx, "git", "rev-parse", "--show-toplevel"))
	if err != nil {
		return nil, err
	}
	p, source := &program{name: cmp.Or(commit, "the working tree"), file: filepath.Join(dir, "gate")}, strings.TrimSpace(string(top))
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	// Without paths and stamps, the same source makes the same program anywhere.
	steps := [][]string{{"go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", p.file, "./internal/lab/gate"}}
	if commit != "" {
		steps[0][3] = dir
		archive := filepath.Join(dir, "source.tar")
		steps = append([][]string{{"git", "-C", source, "archive", "-o", archive, commit, "--", ".", ":!journal"}, {"tar", "-xf", archive, "-C", dir}}, steps...)
	}
	for _, step := range steps {
		if _, err := output(exec.CommandContext(ctx, step[0], step[1:]...)); err != nil {
			return nil, fmt.Errorf("building %s: %w", p.name, err)
		}
	}
	content, err := os.ReadFile(p.file)
	if err != nil {
		return nil, err
	}
	caches, err := os.UserCacheDir()
	if err != nil {
		return nil, err
	}
	p.cache = filepath.Join(caches, "changewatch", "gate", fmt.Sprintf("%.8x", sha256.Sum256(content)))
	return p, os.MkdirAll(p.cache, 0o700)
}

func (p *program) play(ctx context.Context, number, second int) (*transcript, error) {
	t, kept := &transcript{}, filepath.Join(p.cache, strconv.Itoa(number)+".json")
	if saved, err := os.ReadFile(kept); second == math.MinInt && err == nil && json.Unmarshal(saved, t) == nil {
		return t, nil
	}
	cmd := exec.CommandContext(ctx, p.file, "-play", strconv.Itoa(number), "-show", strconv.Itoa(second))
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=300")
	printed, err := output(cmd)
	if err != nil {
		return nil, fmt.Errorf("playing case %d with %s: %w", number, p.name, err)
	}
	if err := json.Unmarshal(printed, t); err != nil || second != math.MinInt {
		return t, err
	}
	return t, os.WriteFile(kept, printed, 0o600)
}

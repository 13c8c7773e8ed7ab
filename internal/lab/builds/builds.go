// Package builds has other builds of the program score drawn scenarios, and keeps their results.
package builds

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/score"
)

// Build is a program that has the command eval.
type Build struct {
	// scratch holds a copy of the program, so that building it anew meanwhile changes nothing.
	scratch string
	// results is the directory of its results, named for the program's content.
	results string
}

// Open prepares a build whose results are kept under cache. Close it when done.
func Open(program, cache string) (*Build, error) {
	content, err := os.ReadFile(program)
	if err != nil {
		return nil, err
	}
	b := &Build{results: filepath.Join(cache, digest(content))}
	if b.scratch, err = os.MkdirTemp("", "changewatch-build-"); err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(b.results, 0o700), os.WriteFile(b.program(), content, 0o700)); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

// Close removes the copy of the program.
func (b *Build) Close() error { return os.RemoveAll(b.scratch) }

// Results returns the directory that holds its results, one JSON file each.
func (b *Build) Results() string { return b.results }

func (b *Build) program() string { return filepath.Join(b.scratch, "changewatch") }

func digest(content []byte) string { return fmt.Sprintf("%.6x", sha256.Sum256(content)) }

// Score returns the result of a seed's scenario. It runs that, on so many cores, unless a whole result is kept.
func (b *Build) Score(ctx context.Context, seed uint64, cores int) (*score.Result, error) {
	text, result := scenario.Draw(seed), &score.Result{}
	name := fmt.Sprintf("%d-%s", seed, digest(text))
	file, kept := filepath.Join(b.scratch, name+".yaml"), filepath.Join(b.results, name+".json")
	if saved, err := os.ReadFile(kept); err == nil && json.Unmarshal(saved, result) == nil {
		return result, nil
	}
	if err := os.WriteFile(file, text, 0o600); err != nil {
		return nil, err
	}
	var said bytes.Buffer
	eval := exec.CommandContext(ctx, b.program(), "eval", file, "--json")
	eval.Env, eval.Stderr = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(cores)), &said
	// A run that breaks a promise fails, and has scores all the same.
	printed, failed := eval.Output()
	if err := json.Unmarshal(printed, result); err != nil {
		const lastWords = 2000
		return nil, fmt.Errorf("it printed no scores: %w\n%s", errors.Join(failed, err), said.Bytes()[max(said.Len()-lastWords, 0):])
	}
	return result, os.WriteFile(kept, printed, 0o600)
}

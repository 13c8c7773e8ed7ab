package builds

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAResultIsKeptForItsBuildAndSeed(t *testing.T) {
	dir := t.TempDir()
	program, log := filepath.Join(dir, "program"), filepath.Join(dir, "log")
	for _, step := range []struct {
		script       string
		seed         uint64
		probes, runs int
	}{
		{`echo '{"probes": 1}'`, 1, 1, 1},
		{`echo '{"probes": 1}'`, 1, 1, 1},
		{`echo '{"probes": 1}'`, 2, 1, 2},
		{`echo '{"probes": 2}'; exit 1`, 1, 2, 3},
		{`echo broke down >&2; exit 2`, 1, 0, 4},
		{`echo broke down >&2; exit 2`, 1, 0, 5},
	} {
		if err := os.WriteFile(program, []byte("#!/bin/sh\necho >>"+log+"\n"+step.script), 0o700); err != nil {
			t.Fatal(err)
		}
		b, err := Open(program, dir)
		if err != nil {
			t.Fatal(err)
		}
		defer b.Close()
		result, err := b.Score(t.Context(), step.seed, 1)
		if step.probes == 0 && (err == nil || !strings.Contains(err.Error(), "broke down")) || step.probes > 0 && (err != nil || result.Probes != step.probes) {
			t.Errorf("%s gives %v and %v", step.script, result, err)
		}
		if runs, _ := os.ReadFile(log); len(runs) != step.runs {
			t.Errorf("after %s there were %d runs, want %d", step.script, len(runs), step.runs)
		}
	}
}

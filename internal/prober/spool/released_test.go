package spool

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"changewatch.dev/changewatch/internal/prober/probe"
)

func TestEarlierReleasesSpoolsOpenWhole(t *testing.T) {
	for _, name := range []string{"format1.spool", "format2.spool"} {
		data, err := os.ReadFile(filepath.Join("testdata", name))
		check(t, err)
		dir := t.TempDir()
		check(t, os.WriteFile(filepath.Join(dir, "spool"), data, 0o600))
		found := visit(t, dir)
		traced := slices.ContainsFunc(found.Batches, func(b probe.Batch) bool {
			return slices.ContainsFunc(b.Results, func(r probe.Result) bool { return r.Trace != nil })
		})
		if found.Damaged > 0 || !traced || !bytes.Equal(fileOf(t, found.Batches), data) {
			t.Errorf("%s: what was read does not make the file again: %+v", name, found)
		}
	}
}

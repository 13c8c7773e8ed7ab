package disk

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOpeningDeletesOnlyItsOwnStagedTables(t *testing.T) {
	fs, others := vfs.NewMem(), []string{"000005.sst", "1.sst", "cluster.backup"}
	must(t, fs.MkdirAll("data/staging", 0o750))
	for _, name := range append(others, stagedPrefix+"1.sst") {
		file, err := fs.Create("data/staging/"+name, vfs.WriteCategoryUnspecified)
		must(t, err)
		must(t, file.Close())
	}
	must(t, open(t, fs).Close())
	left, err := fs.List("data/staging")
	if slices.Sort(left); !slices.Equal(left, others) {
		t.Errorf("%v are left (%v)", left, err)
	}
}

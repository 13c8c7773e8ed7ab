//go:build knownissues

package listsync

import (
	"testing"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/edit"
)

// The catalog is that of a backup by 0.1.0, which had loaded the file before one of its destinations was removed by hand.
func TestABackupOfTheFirstReleaseIsNotSentItsListAgain(t *testing.T) {
	to := &cluster{catalog: catalog.New()}
	kept, err := route.ParseAddr(listOf(t, "destinations", "1", 0).members[0])
	if err != nil {
		t.Fatal(err)
	}
	to.catalog.Do(&catalog.Entry{Restore: 7, Edit: &edit.Edit{Add: []route.Addr{kept}}})
	if sent := (start{server: "a", file: "12"}).run(t, "destinations", t.TempDir(), to); sent != " " {
		t.Errorf("it sent %q", sent)
	}
}

package durable

import (
	"os"
	"path/filepath"
	"testing"
)

func TestALinkIsFollowedAndNeverReplaced(t *testing.T) {
	link, file := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "file")
	if err := os.Symlink(file, link); err != nil {
		t.Fatal(err)
	}
	if err := WriteFile(link, []byte("lost")); err == nil {
		t.Error("a link that leads nowhere was written")
	}
	if err := WriteFile(file, []byte("old")); err != nil {
		t.Fatal(err)
	}
	if err := WriteFile(link, []byte("new")); err != nil {
		t.Fatal(err)
	}
	if got, err := os.ReadFile(file); string(got) != "new" {
		t.Errorf("the file holds %q, and %v", got, err)
	}
}

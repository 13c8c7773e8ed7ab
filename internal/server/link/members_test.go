package link

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestMembersAreNotedOnceTheFileCanBeWritten(t *testing.T) {
	file, log, members := filepath.Join(t.TempDir(), "members.json"), slog.New(slog.DiscardHandler), []string{"b:1"}
	m := OpenMembers(file, nil, log)
	if err := os.Mkdir(file, 0o700); err != nil {
		t.Fatal(err)
	}
	m.set(members)
	if err := os.Remove(file); err != nil {
		t.Fatal(err)
	}
	m.set(members)
	if got := OpenMembers(file, nil, log).After(nil); !slices.Equal(got, members) {
		t.Errorf("after a restart they are %v", got)
	}
}

package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestAFileThatTheShellOpenedIsAddedTo(t *testing.T) {
	name := filepath.Join(t.TempDir(), "log")
	f, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if _, err := f.WriteString("old "); err != nil {
		t.Fatal(err)
	}
	err = writeFile(fmt.Sprint("/dev/fd/", f.Fd()), func(w io.Writer) error {
		_, err := io.WriteString(w, "new")
		return err
	})
	if got, _ := os.ReadFile(name); string(got) != "old new" || err != nil {
		t.Errorf("the file holds %q, and %v", got, err)
	}
}

func TestAnotherNameOfStandardOutputIsNotReplaced(t *testing.T) {
	if standardStream("/dev/stdout") != os.Stdout || replaceable("/dev/stdout") {
		t.Error("/dev/stdout is taken for a file of its own")
	}
}

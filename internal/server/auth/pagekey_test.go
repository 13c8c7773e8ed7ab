package auth

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAPageKeyThatIsOpenToAllIsRefused(t *testing.T) {
	file := filepath.Join(t.TempDir(), "page.pem")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Chmod(file, 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := WatchCertificate(file, file); err == nil || !strings.Contains(err.Error(), "open to every user") {
		t.Errorf("got %v", err)
	}
}

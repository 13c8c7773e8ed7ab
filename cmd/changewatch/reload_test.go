package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAReloadRefusesWhatWouldStopTheNextStart(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "changewatch.yaml")
	for setting, good := range map[string]bool{
		"budget: 50": true, "budget: -5": false, "strategy: swep": false, "peers: [127.0.0.1:1]": false, "cluster_key: missing.key": false,
	} {
		if err := os.WriteFile(path, []byte("server:\n  "+setting+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := reloadServer([]string{"--config", path, "--data", dir}); (err == nil) != good {
			t.Errorf("%s: %v", setting, err)
		}
	}
}

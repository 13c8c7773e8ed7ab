// Package incidents plays faults on a network of FRR routers, and judges Changewatch's answers by traceroute.
package incidents

import (
	"embed"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

//go:embed *.py
var scripts embed.FS

// Play runs one of play.py's incidents, and returns its log. It skips the test if this machine cannot run the routers.
func Play(t *testing.T, program, name string) (string, error) {
	SkipWithoutRouters(t)
	dir := t.TempDir()
	if err := os.CopyFS(dir, scripts); err != nil {
		t.Fatal(err)
	}
	out, err := exec.CommandContext(t.Context(), "python3", filepath.Join(dir, "play.py"), program, name).CombinedOutput()
	return string(out), err
}

// SkipWithoutRouters skips the test, with the reason, where Play would.
func SkipWithoutRouters(t *testing.T) {
	if testing.Short() {
		t.Skip("takes three minutes")
	}
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	for _, tool := range []string{"python3", "/usr/lib/frr/bgpd", "ip", "nft", "sysctl", "traceroute", "curl"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("needs python3, curl, frr, iproute2, nftables, procps and traceroute: %v", err)
		}
	}
	if out, err := exec.Command("unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "true").CombinedOutput(); err != nil {
		t.Skipf("needs namespaces of its own: %v: %s", err, out)
	}
}

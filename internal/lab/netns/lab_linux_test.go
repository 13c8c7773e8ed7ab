package netns

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// buildProduct puts the binary where an ordinary user can run it.
func buildProduct(t *testing.T) string {
	dir := t.TempDir()
	check(t, os.Chmod(dir, 0o777))
	check(t, os.Chmod(filepath.Dir(dir), 0o755))
	binary := filepath.Join(dir, "changewatch")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "../../../cmd/changewatch").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}

func TestChangewatchAgreesWithScamper(t *testing.T) {
	ctx := needLab(t)
	check(t, Run(ctx, buildProduct(t), t.TempDir(), t.Output()))
}

func TestProberSaysHowToGrantRawSockets(t *testing.T) {
	ctx := needLab(t)
	binary := buildProduct(t)
	h, err := NewHost("empty", "")
	check(t, err)
	defer h.Close()
	cmd := h.command(ctx, []string{binary, "prober", "--name", "vp", "--data", filepath.Join(filepath.Dir(binary), "data"), "--raw"})
	const nobody = 65534
	cmd.SysProcAttr.Credential = &syscall.Credential{Uid: nobody, Gid: nobody}
	var out []byte
	err = h.Do(func() (err error) {
		out, err = cmd.CombinedOutput()
		return err
	})
	if err == nil || !strings.Contains(string(out), "setcap cap_net_raw+ep "+binary) {
		t.Errorf("%v: %s", err, out)
	}
}

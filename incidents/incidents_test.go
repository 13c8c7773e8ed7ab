package incidents

import (
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

func TestIncidentsAreReportedAsTracerouteShowsThem(t *testing.T) {
	SkipWithoutRouters(t)
	program := filepath.Join(t.TempDir(), "changewatch")
	if out, err := exec.Command("go", "build", "-o", program, "../cmd/changewatch").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	// They mostly wait, and t.Parallel would play only one for each core.
	var all sync.WaitGroup
	for _, name := range []string{"link-drained", "peering-drained", "router-drained", "customer-filtered", "site-down", "hole-then-detour",
		"ping-filter", "one-prefix", "priority", "tcp-filter", "ecmp", "return-path", "uplinks", "streams", "resets", "hijack", "tunnel-unmapped", "tunnel"} {
		all.Go(func() {
			t.Run(name, func(t *testing.T) {
				log, err := Play(t, program, name)
				t.Logf("\n%s", log)
				if err != nil {
					t.Error(err)
				}
			})
		})
	}
	all.Wait()
}

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// The manual's examples use the toy network's addresses, so they run as they stand once there is an event.
func TestTheExamplesInTheManualRun(t *testing.T) {
	t.Parallel()
	c, dir := servertest.Start(t, 1, server.Config{}), t.TempDir()
	network := c.Probe("ams", "fra")
	try := func(line string) (string, error) {
		cmd := exec.CommandContext(t.Context(), "sh", "-c", line)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "CHANGEWATCH_SERVERS="+c.Addresses[0])
		out, err := cmd.CombinedOutput()
		return string(out), err
	}
	ospf, err := os.ReadFile("../../internal/igp/frr/testdata/ospf-whole.txt")
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"ospf.txt":      string(ospf),
		"customers.csv": "address,customer\n203.0.113.1,acme\n", "old.txt": "203.0.113.200\n",
		"inventory.csv": "192.0.2.1,core1,et-0/0/1,fra\n", "routeviews-rv2.pfx2as.gz": "203.0.113.0\t24\t64500\n",
		"networks.csv":      blocks(readDoc(t, "own-network.md"), "csv")[0],
		"results-1.json.gz": `{"type":"traceroute","prb_id":7,"dst_addr":"203.0.113.9","timestamp":1600000000,"result":[]}`,
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	network.WestDown.Store(true)
	var changedAt string
	servertest.Await(t, "the example path to be traced in event 1", func() bool {
		out, _ := try("changewatch history ams 203.0.113.1 | grep '^[0-9].*event 1'")
		changedAt, _, _ = strings.Cut(out, " ")
		return changedAt != ""
	})

	commands, _, _ := strings.Cut(readDoc(t, "cli.md"), "## The cluster")
	windows, names, _ := strings.Cut(readDoc(t, "alerts.md"), "## Naming hops")
	examples := strings.Join(blocks(commands+names+windows+readDoc(t, "files.md")+readDoc(t, "own-network.md")+readDoc(t, "tasks.md"), "sh"), "")
	examples = strings.NewReplacer("event 12", "event 1", "exposed-by 12", "exposed-by 1", "2027-01-04T15:04:05.120Z", changedAt, "2027-03-01", "2999-03-01",
		`curl -s "$URL"`, "cat results-1.json.gz").Replace(examples)
	ran := 0
	for line := range strings.Lines(examples) {
		if strings.HasPrefix(line, "changewatch watch") { // it never ends; event.txtar runs it
			continue
		}
		out, err := try(line)
		if ran++; err != nil {
			t.Errorf("%s%v: %s", line, err, out)
		}
	}
	if ran < 40 {
		t.Errorf("only %d examples were found", ran)
	}
}

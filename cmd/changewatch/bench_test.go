package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"changewatch.dev/changewatch/internal/lab/score"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

const tinyScenario = `
duration: 20s
budget: 100
network: {routers: 1000, vantage_points: 4, destinations: 300, noise: none}
start: {stale: 0}
events:
  - {id: link, at: 2s, kind: link_down, size: 200}
queries: {rate: 50}
`

// lab returns a command whose scenario and temporary files are in a directory of the test's own.
func lab(t *testing.T, subcommand, scenario string, args ...string) *exec.Cmd {
	if testing.Short() {
		t.Skip("a scenario plays in real time")
	}
	t.Parallel()
	dir := t.TempDir()
	file := filepath.Join(dir, "tiny.yaml")
	if err := os.WriteFile(file, []byte(scenario), 0o600); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), "changewatch", append([]string{subcommand, file}, args...)...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "TMPDIR="+dir)
	return cmd
}

// checkBench asserts nothing about speed, so a busy machine may make the simulator late.
// It may lose no packet, since the order of results is judged by its log.
func checkBench(t *testing.T, cmd *exec.Cmd) score.Result {
	var progress bytes.Buffer
	cmd.Stderr = &progress
	printed, exit := cmd.Output()
	var r score.Result
	if err := json.Unmarshal(printed, &r); err != nil {
		t.Fatalf("%v, and %v:\n%s", exit, err, &progress)
	}
	if (exit == nil) != (r.Err() == nil) {
		t.Errorf("the exit status is %v, but the result says %v", exit, r.Err())
	}
	r.Problems = slices.DeleteFunc(r.Problems, func(p string) bool { return strings.Contains(p, "fell behind: it lost 0 packets") })
	if r.Err() != nil || r.Events[0].Detect == nil || r.Checked.Acks == 0 || r.Checked.Reads == 0 || *r.ReissuedProbes != 0 {
		t.Fatalf("%s\n%s", printed, &progress)
	}
	return r
}

func TestBenchScoresItsOwnCluster(t *testing.T) {
	if r := checkBench(t, lab(t, "bench", tinyScenario, "--json")); r.DiskBytes == nil || *r.DiskBytes == 0 {
		t.Error("the servers' disks were not measured")
	}
}

func TestBenchDrivesAnEmptyClusterOfOthers(t *testing.T) {
	cmd := lab(t, "bench", tinyScenario, "--json")
	cmd.Args = append(cmd.Args, "--servers", servertest.Start(t, 1, server.Config{}).Addresses[0])
	if r := checkBench(t, cmd); r.DiskBytes == nil || *r.DiskBytes == 0 {
		t.Error("the server's disk was not read from its metrics")
	}

	again := exec.CommandContext(t.Context(), "changewatch", cmd.Args[1:]...)
	if printed, err := again.CombinedOutput(); err == nil || !bytes.Contains(printed, []byte("needs an empty one")) {
		t.Errorf("a cluster with data in it was not refused: %s", printed)
	}
}

func TestTwoPartsShareOneRun(t *testing.T) {
	server := servertest.Start(t, 1, server.Config{}).Addresses[0]
	first := lab(t, "bench", strings.Replace(tinyScenario, "size: 200", "size: 600, spread: wide", 1), "--json", "--servers", server)
	second := exec.CommandContext(t.Context(), "changewatch", slices.Concat(first.Args[1:], []string{"--part", "2/2"})...)
	first.Args, second.Env = append(first.Args, "--part", "1/2"), first.Env
	var parts sync.WaitGroup
	for i, cmd := range []*exec.Cmd{first, second} {
		parts.Go(func() { t.Run(strconv.Itoa(i+1), func(t *testing.T) { checkBench(t, cmd) }) })
	}
	parts.Wait()
}

func TestDemoFindsTheEventAndLeavesNothingRunning(t *testing.T) {
	for _, signal := range []os.Signal{os.Interrupt, os.Kill} {
		t.Run(signal.String(), func(t *testing.T) {
			if signal == os.Kill && runtime.GOOS != "linux" {
				t.Skip("only Linux ties a child's life to its parent's")
			}
			cmd := lab(t, "demo", strings.Replace(tinyScenario, "20s", "90s", 1)+"faults: [{at: 1s, kind: kill, target: leader}]", "--exit")
			out, err := cmd.StdoutPipe()
			if cmd.Stderr = cmd.Stdout; err != nil || cmd.Start() != nil {
				t.Fatal("the demo did not start")
			}
			servers := awaitEvent(t, out)
			if err := cmd.Process.Signal(signal); err != nil {
				t.Fatal(err)
			}
			err = cmd.Wait()
			if left, _ := os.ReadDir(cmd.Dir); signal == os.Interrupt && (err != nil || len(left) != 1) {
				t.Errorf("after Ctrl-C it ended with %v, and left %v", err, left)
			}
			for _, address := range servers {
				servertest.Await(t, address+" to be gone", func() bool {
					conn, err := net.Dial("tcp", address)
					return err != nil || conn.Close() != nil
				})
			}
		})
	}
}

// awaitEvent reads a demo's story until the cluster finds an event, and returns the servers that it named.
func awaitEvent(t *testing.T, out io.Reader) (servers []string) {
	var story bytes.Buffer
	for lines := bufio.NewScanner(io.TeeReader(out, &story)); lines.Scan(); {
		if _, list, ok := strings.Cut(lines.Text(), "CHANGEWATCH_SERVERS="); ok {
			servers = strings.Split(list, ",")
		}
		if strings.Contains(lines.Text(), " opens ") && len(servers) == 3 {
			return servers
		}
	}
	t.Fatalf("no event was found:\n%s", &story)
	return nil
}

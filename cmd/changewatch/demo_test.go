package main

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"testing"
)

func TestTheDemoLivesThroughAKilledServer(t *testing.T) {
	cmd := lab(t, "demo", tinyScenario)
	out, err := cmd.StdoutPipe()
	if cmd.Stderr = cmd.Stdout; err != nil || cmd.Start() != nil {
		t.Fatal("the demo did not start")
	}
	var story bytes.Buffer
	lines := bufio.NewScanner(io.TeeReader(out, &story))
	await := func(text string) string {
		for lines.Scan() {
			if strings.Contains(lines.Text(), text) {
				return lines.Text()
			}
		}
		t.Fatalf("the demo did not say %q:\n%s", text, &story)
		return ""
	}
	var pid int
	if _, err := fmt.Sscanf(await("kill -9"), " kill -9 %d", &pid); err != nil || pid <= 0 {
		t.Fatalf("it names no process:\n%s", &story)
	}
	if server, err := os.FindProcess(pid); err != nil || server.Kill() != nil {
		t.Fatalf("process %d is not there", pid)
	}
	await("server0 is back")
	if err := cmd.Process.Signal(os.Interrupt); err != nil || cmd.Wait() != nil {
		t.Errorf("it did not end well:\n%s", &story)
	}
}

func TestTheDemoRefusesAPortThatIsTaken(t *testing.T) {
	taken, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer taken.Close()
	port := fmt.Sprint(taken.Addr().(*net.TCPAddr).Port)
	if said, err := lab(t, "demo", tinyScenario, "--port", port).CombinedOutput(); err == nil || !bytes.Contains(said, []byte("--port "+port+" needs 3 free ports")) {
		t.Errorf("it ended with %v: %s", err, said)
	}
}

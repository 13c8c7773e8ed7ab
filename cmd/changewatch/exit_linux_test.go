package main

import (
	"context"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

func TestAnAnswerThatCannotBeWrittenIsAFailure(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer full.Close()
	for _, line := range []string{"exclusions add 192.0.2.0/24", "exclusions", "events", "status", "paths --count", "vantage-points"} {
		var said strings.Builder
		cmd := exec.CommandContext(t.Context(), "changewatch", append(strings.Fields(line), "--servers", c.Addresses[0])...)
		cmd.Stdout, cmd.Stderr = full, &said
		if err := cmd.Run(); err == nil || !strings.Contains(said.String(), "no space left") {
			t.Errorf("%s ends with %v, and says %q", line, err, &said)
		}
	}
}

func TestAnInterruptEndsACommandThatWaitsOnAPipe(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, "changewatch", "destinations", "add", "-", "--servers", "127.0.0.1:1")
	in, err := cmd.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	// More than a pipe holds, so that the command is reading, and has set its signals up, once this returns.
	if _, err := in.Write([]byte(strings.Repeat("192.0.2.1\n", 200_000))); err != nil {
		t.Fatal(err)
	}
	if err := cmd.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	if err := cmd.Wait(); err == nil || ctx.Err() != nil {
		t.Errorf("it ended with %v, and the test's patience with %v", err, ctx.Err())
	}
}

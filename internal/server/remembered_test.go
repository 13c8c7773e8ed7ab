package server_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober"
	"changewatch.dev/changewatch/internal/prober/packet"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/prober/spool"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// runningProber is a real one that has nothing to probe, with the policies that it was sent.
type runningProber struct {
	first, last, obeyed atomic.Pointer[probe.Policy]
	stop                func()
}

func runProber(t *testing.T, c *servertest.Cluster, vp route.VP, dir string) *runningProber {
	sink := must((&net.ListenConfig{}).ListenPacket(t.Context(), "udp", "127.0.0.1:0"))
	p, line := &runningProber{}, link.NewProber(slices.Clone(c.Addresses), link.New(nil, nil))
	o := prober.Options{VP: vp, Dir: dir, SpoolLimit: spool.DefaultLimit, Conn: must(packet.DialTunnel(sink.LocalAddr().String())), Log: slog.New(slog.DiscardHandler)}
	o.Sync = func(ctx context.Context, req *probe.SyncRequest) (*probe.SyncReply, error) {
		reply, err := line.Sync(ctx, req)
		if err == nil && reply.Policy != nil {
			p.first.CompareAndSwap(nil, reply.Policy)
			p.last.Store(reply.Policy)
		}
		if last := p.last.Load(); last != nil && req.PolicyVersion == last.Version {
			p.obeyed.Store(last)
		}
		return reply, err
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { must(0, errors.Join(prober.Run(ctx, o), o.Conn.Close(), sink.Close())) })
	p.stop = func() { cancel(); running.Wait() }
	t.Cleanup(p.stop)
	return p
}

func (p *runningProber) awaitExclusions(t *testing.T, n int) {
	t.Helper()
	servertest.Await(t, fmt.Sprint(n, " exclusions"), func() bool { return p.obeyed.Load() != nil && len(p.obeyed.Load().Excluded) == n })
}

func TestARestoredClusterExcludesWhatItsProbersRemember(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out a lease")
	}
	t.Parallel()
	c, backup := servertest.Start(t, 1, server.Config{Shards: 2}), new(bytes.Buffer)
	const kept, lifted, since = "192.0.2.0/24", "198.51.100.0/24", 12_000 // which take two pages
	must(c.Client.UpdateExclusions(t.Context(), &api.UpdateExclusionsRequest{Add: []string{kept, lifted}}))
	awayDir, presentDir := t.TempDir(), t.TempDir()
	away, present := runProber(t, c, "away", awayDir), runProber(t, c, "present", presentDir)
	away.awaitExclusions(t, 2)
	away.stop()
	must(c.Client.UpdateExclusions(t.Context(), &api.UpdateExclusionsRequest{Remove: []string{lifted}}))
	must(0, c.Client.TakeBackup(t.Context(), false, func(write func(io.Writer) error) error { return write(backup) }))
	later := &api.UpdateExclusionsRequest{}
	for i := range since {
		later.Add = append(later.Add, fmt.Sprintf("240.%d.%d.0/24", i>>8, i&255))
	}
	must(c.Client.UpdateExclusions(t.Context(), later))
	present.awaitExclusions(t, 1+since)
	present.stop()

	c.Stop(0)
	c = servertest.Plan(t, 1, server.Config{Shards: 2})
	must(0, server.Restore(c.Config(0), backup))
	c.Run(0)
	away, present = runProber(t, c, "away", awayDir), runProber(t, c, "present", presentDir)
	servertest.Await(t, "a policy", func() bool { return present.first.Load() != nil })
	if got := len(present.first.Load().Excluded); got != 1+since {
		t.Fatalf("its first policy has %d exclusions", got)
	}
	away.awaitExclusions(t, 1+since)
	if problems := must(c.Client.GetStatus(t.Context(), &api.GetStatusRequest{})).GetProblems(); !strings.Contains(fmt.Sprint(problems), "lacked 12000 of the exclusions") {
		t.Errorf("status says %q", problems)
	}
}

func TestARestoredClusterLeavesAPausedProberPaused(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits out a lease")
	}
	t.Parallel()
	c, backup, dir := servertest.Start(t, 1, server.Config{Shards: 1}), new(bytes.Buffer), t.TempDir()
	must(0, c.Client.TakeBackup(t.Context(), false, func(write func(io.Writer) error) error { return write(backup) }))
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
	p := runProber(t, c, "vp", dir)
	p.awaitExclusions(t, 0)
	p.stop()

	c.Stop(0)
	c = servertest.Plan(t, 1, server.Config{Shards: 1})
	must(0, server.Restore(c.Config(0), backup))
	c.Run(0)
	p = runProber(t, c, "vp", dir)
	servertest.Await(t, "a policy", func() bool { return p.first.Load() != nil })
	if !p.first.Load().Paused {
		t.Fatal("it probes again")
	}
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{}))
	servertest.Await(t, "the end of the pause", func() bool { return p.obeyed.Load() != nil && !p.obeyed.Load().Paused })
}

func TestAPauseComesBackThoughAStandbyCameFirst(t *testing.T) {
	c, backup, dir := servertest.Start(t, 1, server.Config{Shards: 1}), new(bytes.Buffer), t.TempDir()
	must(0, c.Client.TakeBackup(t.Context(), false, func(write func(io.Writer) error) error { return write(backup) }))
	must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
	p := runProber(t, c, "vp", dir)
	p.awaitExclusions(t, 0)
	p.stop()

	c.Stop(0)
	c = servertest.Plan(t, 1, server.Config{Shards: 1})
	must(0, server.Restore(c.Config(0), backup))
	c.Run(0)
	standby := runProber(t, c, "vp", t.TempDir())
	standby.awaitExclusions(t, 0)
	standby.stop()
	p = runProber(t, c, "vp", dir)
	if p.awaitExclusions(t, 0); !p.obeyed.Load().Paused {
		t.Error("it probes again")
	}
}

func TestAStandbyBringsBackNoPauseThatTheFirstProberSawLifted(t *testing.T) {
	t.Parallel()
	c, backup := servertest.Start(t, 1, server.Config{Shards: 1}), new(bytes.Buffer)
	must(0, c.Client.TakeBackup(t.Context(), false, func(write func(io.Writer) error) error { return write(backup) }))
	dirs := map[bool]string{true: t.TempDir(), false: t.TempDir()}
	obeyed := func(dir string) (paused bool) {
		p := runProber(t, c, "vp", dir)
		defer p.stop()
		p.awaitExclusions(t, 0)
		return p.obeyed.Load().Paused
	}
	for _, paused := range []bool{true, false} {
		must(c.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: paused}))
		obeyed(dirs[paused])
	}
	c.Stop(0)
	c = servertest.Plan(t, 1, server.Config{Shards: 1})
	must(0, server.Restore(c.Config(0), backup))
	if c.Run(0); obeyed(dirs[false]) || obeyed(dirs[true]) {
		t.Error("probing is paused")
	}
}

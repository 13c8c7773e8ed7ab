package server_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/lease"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/auth/gate"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/servertest"
	"changewatch.dev/changewatch/internal/store/shard"
)

func restoredFrom(t *testing.T, backup []byte) *servertest.Cluster {
	c := servertest.Plan(t, 1, server.Config{Shards: 1})
	must(0, server.Restore(c.Config(0), bytes.NewReader(backup)))
	c.Run(0)
	return c
}

// refusals returns what a cluster says to a write, a prober and a read.
func refusals(t *testing.T, c *servertest.Cluster) (write, sync, read error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	one := api.NewChangewatchClient(link.New(nil, nil), "http://"+c.Addresses[0])
	_, write = one.SetPaused(ctx, &api.SetPausedRequest{})
	_, sync = link.Sync.Call(ctx, link.New(nil, nil), c.Addresses[0], new(lease.NewHolder("late", probe.Process{Nonce: 9}, 0).Request(0)))
	_, read = one.ListExclusions(ctx, &api.ListExclusionsRequest{})
	return write, sync, read
}

func says(err error, text string) bool { return strings.Contains(fmt.Sprint(err), text) }

func awaitWrites(t *testing.T, c *servertest.Cluster) {
	servertest.Await(t, "a write to be taken", func() bool {
		_, err := c.Client.SetPaused(t.Context(), &api.SetPausedRequest{})
		return err == nil
	})
}

func TestARestoredClusterTakesNoWritesWhileItsSourceWorks(t *testing.T) {
	t.Parallel()
	old := servertest.Start(t, 1, server.Config{Shards: 1})
	restored := restoredFrom(t, backupOf(t, old))
	restored.AwaitReady()
	why := "still working, at " + old.Addresses[0]
	if write, sync, read := refusals(t, restored); !says(write, why) || !says(sync, why) || read != nil {
		t.Errorf("the copy says %v to a write, %v to a prober and %v to a read", write, sync, read)
	}
	if problems := fmt.Sprint(statusOf(t, restored).GetProblems()); !strings.Contains(problems, why) {
		t.Errorf("its problems are %s", problems)
	}
	must(old.Client.SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
	old.Stop(0)
	restored.Stop(0)
	restored.Run(0)
	awaitWrites(t, restored)
}

func TestADrillThatBeganOutOfReachDoesNotStopItsSource(t *testing.T) {
	t.Parallel()
	old := servertest.Start(t, 1, server.Config{Shards: 1})
	loyal := newIdleProber(old, "vp", 1, 0)
	loyal.callUntil(t, "a lease", func() bool { return true })
	backup := backupOf(t, old)
	old.Stop(0) // so that the drill finds nothing
	drill := restoredFrom(t, backup)
	drill.AwaitReady()
	used := time.Now()
	if write, sync, _ := refusals(t, drill); write != nil || sync != nil {
		t.Fatalf("alone, the drill says %v to a write and %v to a prober", write, sync)
	}
	drill.Stop(0)
	old.Run(0)
	loyal.callUntil(t, "an answer", func() bool { return true })
	away := time.Since(used)
	loyal.callUntil(t, "calls for most of the drill's time", func() bool { return time.Since(used) > 2*away+2*time.Second })
	drill.Run(0)
	drill.AwaitReady()
	// Until it has read its catalog it is a copy in any case, so the verdict is that of later rounds.
	for met := time.Now(); time.Since(met) < 3*time.Second; time.Sleep(100 * time.Millisecond) {
		if status := statusOf(t, old); strings.Contains(fmt.Sprint(status.GetProblems()), "replaced") {
			t.Fatalf("the source says %v", status.GetProblems())
		}
		loyal.callUntil(t, "an answer", func() bool { return true })
	}
	why := "still working, at " + old.Addresses[0]
	loyal.callUntil(t, "the drill to give way", func() bool { return strings.Contains(fmt.Sprint(statusOf(t, drill).GetProblems()), why) })
	if write, sync, read := refusals(t, drill); !says(write, why) || !says(sync, why) || read != nil {
		t.Errorf("the drill says %v to a write, %v to a prober and %v to a read", write, sync, read)
	}
	must(old.Client.SetPaused(t.Context(), &api.SetPausedRequest{}))
}

func TestSurvivorsServeNothingOnceTheyAreReplaced(t *testing.T) {
	t.Parallel()
	old := servertest.Start(t, 1, server.Config{Shards: 1})
	backup := backupOf(t, old)
	old.Stop(0)
	restored := restoredFrom(t, backup)
	newIdleProber(restored, "vp", 1, 0).callUntil(t, "a lease", func() bool { return true })
	restored.Stop(0) // its standing outlasts a restart
	restored.Run(0)
	old.Run(0)
	why := "replaced by a restore of its backup, at " + restored.Addresses[0]
	servertest.Await(t, "the survivor to give way", func() bool {
		status := statusOf(t, old)
		return !status.GetReady() && strings.Contains(fmt.Sprint(status.GetProblems()), why)
	})
	if write, sync, read := refusals(t, old); !says(write, why) || !says(sync, why) || !says(read, why) {
		t.Errorf("the survivor says %v to a write, %v to a prober and %v to a read", write, sync, read)
	}
	backupOf(t, old)
	restored.AwaitReady()
	must(restored.Client.SetPaused(t.Context(), &api.SetPausedRequest{}))

	// The restored cluster's silence changes nothing, and nor does a restart.
	servertest.Await(t, "the survivor's note", func() bool { _, err := os.Stat(noteOf(old)); return err == nil })
	restored.Stop(0)
	old.Stop(0)
	old.Run(0)
	if write, sync, read := refusals(t, old); !says(write, why) || !says(sync, why) || !says(read, noteOf(old)) {
		t.Errorf("alone, the survivor says %v to a write, %v to a prober and %v to a read", write, sync, read)
	}
	old.Stop(0)
	must(0, os.Remove(noteOf(old)))
	old.Run(0)
	awaitWrites(t, old)
}

func noteOf(c *servertest.Cluster) string { return filepath.Join(c.Config(0).Dir, "replaced") }

// served returns the calls of both services that a server does not refuse for some reason.
func served(t *testing.T, c *servertest.Cluster, why string) (names []string) {
	for _, file := range []protoreflect.FileDescriptor{api.File_changewatch_v1_service_proto, api.File_changewatch_v1_access_proto} {
		service := file.Services().Get(0)
		for i := range service.Methods().Len() {
			method := service.Methods().Get(i)
			call := connect.NewClient[emptypb.Empty, emptypb.Empty](http.DefaultClient, fmt.Sprintf("http://%s/%s/%s", c.Addresses[0], service.FullName(), method.Name()))
			ctx, cancel := context.WithCancel(t.Context())
			var err error
			if request := connect.NewRequest(&emptypb.Empty{}); method.IsStreamingServer() {
				stream := must(call.CallServerStream(ctx, request))
				stream.Receive()
				err = stream.Err()
			} else {
				_, err = call.CallUnary(ctx, request)
			}
			if cancel(); !says(err, why) {
				names = append(names, string(method.Name()))
			}
		}
	}
	return names
}

func TestAReplacedServerEndsItsStreamsAndClientsGoToTheLiveCluster(t *testing.T) {
	t.Parallel()
	old := servertest.Start(t, 1, server.Config{Shards: 1})
	backup := backupOf(t, old)
	old.Stop(0)
	restored := restoredFrom(t, backup)
	newIdleProber(restored, "vp", 1, 0).callUntil(t, "a lease", func() bool { return true })
	restored.Stop(0)
	old.Run(0)
	old.AwaitReady()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream := must(old.Client.WatchEvents(ctx, &api.WatchEventsRequest{}))
	if !stream.Receive() {
		t.Fatal(stream.Err())
	}
	restored.Run(0)
	for stream.Receive() {
	}
	const why = "replaced by a restore"
	if !says(stream.Err(), why) {
		t.Errorf("the stream ended with %v", stream.Err())
	}
	if names := served(t, old, why); !slices.Equal(names, []string{"GetStatus", "Backup"}) {
		t.Errorf("it serves %v", names)
	}
	must(old.Dial(old.Addresses[0], restored.Addresses[0]).SetPaused(ctx, &api.SetPausedRequest{Paused: true}))
	if !statusOf(t, restored).GetPaused() {
		t.Error("the live cluster lacks the write")
	}
}

// A restored cluster calls each second, and its call may take another.
func TestASurvivorTakesNoWriteAsItStarts(t *testing.T) {
	t.Parallel()
	old := servertest.Start(t, 3, server.Config{Shards: 1})
	for i := range old.Addresses {
		old.Stop(i)
	}
	started := time.Now()
	for i := range old.Addresses {
		old.Run(i)
	}
	if awaitWrites(t, old); time.Since(started) < 2*time.Second {
		t.Errorf("it took one after %v", time.Since(started))
	}
}

func TestASecondRestoreIsACopyBesideTheFirst(t *testing.T) {
	t.Parallel()
	live := servertest.Start(t, 1, server.Config{Shards: 1})
	backup := backupOf(t, live)
	live.Stop(0)
	live.Configure(0, func(cfg *server.Config) { cfg.Dir = t.TempDir() })
	must(0, server.Restore(live.Config(0), bytes.NewReader(backup)))
	live.Run(0)
	live.AwaitReady()
	drill := restoredFrom(t, backup)
	drill.AwaitReady()
	for _, name := range served(t, drill, "still working, at "+live.Addresses[0]) {
		if !gate.OnlyReads("/"+api.ChangewatchName+"/"+name) && !slices.Contains([]string{"GetStatus", "Backup", "ListCredentials"}, name) {
			t.Errorf("the copy serves %s", name)
		}
	}
	must(live.Dial(drill.Addresses[0], live.Addresses[0]).SetPaused(t.Context(), &api.SetPausedRequest{Paused: true}))
	if !statusOf(t, live).GetPaused() {
		t.Error("the live cluster lacks the write")
	}
}

// With one replica each, no server has every shard.
func TestADrillDoesNotReplaceASourceThatHasMoreProbersThoughItIsRestarting(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for probers to go unheard")
	}
	t.Parallel()
	old := servertest.Start(t, 3, server.Config{Shards: 3, Replicas: 1})
	backup := backupOf(t, old)
	restart := func(meanwhile func()) {
		for i := range old.Addresses {
			old.Stop(i)
		}
		meanwhile()
		for i := range old.Addresses {
			old.Run(i)
		}
	}
	drill := servertest.Plan(t, 1, server.Config{Shards: 3})
	must(0, server.Restore(drill.Config(0), bytes.NewReader(backup)))
	var used time.Time
	restart(func() {
		drill.Run(0)
		drill.AwaitReady()
		used = time.Now()
		newIdleProber(drill, "test", 1, 0).callUntil(t, "a lease", func() bool { return true })
		drill.Stop(0)
	})
	loyal := []*idleProber{newIdleProber(old, "a", 1, 0), newIdleProber(old, "b", 2, 0), newIdleProber(old, "c", 3, 0)}
	for away := time.Duration(0); away == 0 || time.Since(used) < 2*(away+shard.UnheardAfter)+15*time.Second; time.Sleep(100 * time.Millisecond) {
		for _, p := range loyal {
			p.callUntil(t, "a lease", func() bool { return true })
		}
		away = cmp.Or(away, time.Since(used))
	}
	restart(func() { time.Sleep(shard.UnheardAfter) })
	drill.Run(0)
	drill.AwaitReady()
	servertest.Await(t, "the drill to give way", func() bool { return strings.Contains(fmt.Sprint(statusOf(t, drill).GetProblems()), "still working") })
	awaitWrites(t, old)
}

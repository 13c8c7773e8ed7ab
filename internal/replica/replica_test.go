package replica_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/replica/store"
)

func started(t *testing.T, shards int, names ...string) *cluster {
	t.Parallel()
	c := newCluster(t, shards, names...)
	c.start(names...)
	c.write(3)
	return c
}

func TestOneServerSurvivesPowerLoss(t *testing.T) {
	c := started(t, 2, "a")
	c.write(40)
	after := c.copyDisk("a")
	c.must(c.stop("a"))
	c.disks["a"] = after
	c.start("a")
	c.check()
}

func TestFoundingWaitsForEveryServer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, "a", "b", "c")
	c.start("a", "b")
	a := c.servers()["a"]
	c.await("a waits for c alone", func() bool { return slices.Equal(a.Status().Waiting, []string{"c"}) })
	if status := a.Status(); status.Ready || len(status.Groups) != 3 {
		t.Errorf("the status is %+v", status)
	}
	c.start("c")
	c.settle()
}

func TestPipelinedProposalsCommitInOrder(t *testing.T) {
	c := started(t, 1, "a")
	g := c.servers()["a"].Group(replica.Shard(0))
	if _, err := g.Propose(g.Term()+1, []byte("x"), nil); !errors.Is(err, replica.ErrNotLeader) {
		t.Fatalf("a proposal for another term gave %v", err)
	}
	var proposals []*replica.Proposal
	for i := range 200 {
		p, err := g.Propose(g.Term(), fmt.Append(nil, i), nil)
		c.must(err)
		proposals = append(proposals, p)
	}
	for i, p := range proposals {
		if outcome, err := p.Wait(t.Context()); outcome != 4+i {
			t.Fatalf("proposal %d came out as %v, %v", i, outcome, err)
		}
	}
}

func TestOldAndEmptyDisksCatchUp(t *testing.T) {
	c := started(t, 3, "a", "b", "c")
	old := c.copyDisk("c")
	stop := c.load()
	for name, disk := range map[string]vfs.FS{"c": old, "b": vfs.NewMem()} {
		c.write(30)
		c.must(c.stop(name))
		c.write(30)
		c.disks[name] = disk
		c.start(name)
		c.settle()
	}
	stop()
	c.check()
	c.await("leaders are spread", func() bool {
		return !slices.ContainsFunc(c.servers()["a"].Status().Servers, func(s replica.ServerStatus) bool { return s.Leads == 0 })
	})
}

func TestRestartWaitsForTheMissingServerUntilTrusted(t *testing.T) {
	c := started(t, 1, "a", "b", "c")
	c.must(c.stop("c"))
	crashed := c.copyDisk("b")
	c.must(c.stop("b"))
	c.disks["b"] = crashed
	c.start("b")
	b := c.servers()["b"]
	c.await("b waits for c alone", func() bool { return slices.Equal(b.Status().Waiting, []string{"c"}) })
	if advice := b.Status().Advice; !strings.Contains(advice, "--trust-disk") {
		t.Errorf("the advice is %q", advice)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := b.Group(replica.Catalog).Read(ctx); err == nil {
		t.Fatal("b answered without knowing whether its disk is old")
	}
	b.Trust()
	c.change(func(n *replica.Node) error { return n.RemoveServer(t.Context(), "c") })
	c.settle()
	c.must(c.stop("b"))
	c.start("b") // and now a's word is enough
	c.write(1)
	c.check()
}

func TestACleanRestartDoesNotWaitForAServerThatWasDownAlready(t *testing.T) {
	c := started(t, 1, "a", "b", "c")
	c.write(3)
	c.settle()
	c.must(c.stop("c"))
	c.await("b sees that c alone is down", func() bool {
		return !slices.ContainsFunc(c.servers()["b"].Status().Servers, func(s replica.ServerStatus) bool { return s.Up == (s.Name == "c") })
	})
	c.write(3)
	c.must(c.stop("b"))
	c.start("b")
	c.write(3)
	c.check()
}

func TestALargeCatalogIsReadAtEveryServer(t *testing.T) {
	c := started(t, 1, "a", "b", "c", "d", "e", "f", "g")
	for range 20 {
		c.write(1)
		c.check()
	}
}

func TestServersComeAndGoUnderLoad(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, "a", "b", "c")
	c.replicas = 3
	c.start("a", "b", "c")
	c.write(20)
	stop := c.load()
	for _, name := range []string{"d", "e"} {
		c.listen(name)
		c.start(name)
		c.change(func(n *replica.Node) error { return n.AddServer(t.Context(), name, c.peers[name]) })
	}
	c.settle()
	c.change(func(n *replica.Node) error { return n.RemoveServer(t.Context(), "a") })
	c.await("a has left", func() bool { return len(c.servers()["b"].Status().Servers) == 4 })
	c.must(c.stop("a"))
	c.settle()
	stop()
	c.check()
	for _, s := range c.servers()["e"].Status().Servers {
		if s.Holds != 4 {
			t.Errorf("%s holds %d groups, not the catalog and 3 shards", s.Name, s.Holds)
		}
	}
	restoreAndCheck(c, backup(c, "e")) // which must fetch the shard that it lacks
}

func backup(c *cluster, name string) []byte {
	var file bytes.Buffer
	c.await("a backup succeeds", func() bool {
		file.Reset()
		return c.servers()[name].Backup(c.t.Context(), &file) == nil
	})
	return file.Bytes()
}

// restoreAndCheck restores to one of three new servers, and starts the others empty.
func restoreAndCheck(old *cluster, file []byte) {
	c := newCluster(old.t, old.shards, "x", "y", "z")
	c.acked, c.replicas = old.acked, 2
	c.words.Store(1e6)
	c.must(replica.Restore(c.config("y"), bytes.NewReader(file)))
	c.start("x", "y", "z")
	c.write(1)
	c.settle()
	c.check()
}

func TestASurvivorsDiskCanBeSalvaged(t *testing.T) {
	c := started(t, 2, "a")
	c.write(30)
	var file bytes.Buffer
	if err := replica.Salvage(replica.Config{Dir: "nowhere", FS: c.disks["a"]}, &file); err == nil {
		t.Error("a directory that does not exist was salvaged")
	}
	c.must(replica.Salvage(replica.Config{Dir: c.config("a").Dir, FS: c.copyDisk("a")}, &file))
	restoreAndCheck(c, file.Bytes())
}

func TestBadBackupsAreRefused(t *testing.T) {
	c := started(t, 1, "a")
	file := backup(c, "a")
	if err := replica.Restore(c.config("a"), bytes.NewReader(file)); err == nil || !strings.Contains(err.Error(), "not empty") {
		t.Errorf("restoring over data gave %v", err)
	}
	flipped := bytes.Clone(file)
	flipped[len(file)/2] ^= 1
	for name, bad := range map[string][]byte{"empty": nil, "text": []byte("hello, world"), "cut": file[:len(file)/2], "flipped": flipped} {
		if err := replica.Restore(newCluster(t, 1, "a").config("a"), bytes.NewReader(bad)); err == nil {
			t.Errorf("the %s backup was restored", name)
		}
	}
}

func TestFullDiskStopsTheServerAndLosesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "a")
	var full atomic.Bool
	disk := c.disks["a"]
	c.disks["a"] = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	c.start("a")
	c.write(20)
	full.Store(true)
	if c.try(replica.Catalog, "") {
		t.Fatal("an entry was acknowledged on a full disk")
	}
	if err := c.stop("a"); err == nil || !strings.Contains(err.Error(), "no space left") {
		t.Fatalf("the server stopped with %v", err)
	}
	c.disks["a"] = disk
	c.disks["a"] = c.copyDisk("a")
	c.start("a")
	c.check()
}

func TestDamagedFilesStopTheServer(t *testing.T) {
	for _, suffix := range []string{".log", ".sst"} {
		t.Run(suffix, func(t *testing.T) {
			c := started(t, 1, "a")
			c.await("entries commit", func() bool { return c.try(replica.Catalog, strings.Repeat("x", 200_000)) })
			c.write(5)
			c.must(c.stop("a"))
			if suffix == ".sst" { // opening moves the write-ahead log into a table
				c.start("a")
				c.must(c.stop("a"))
			}
			damage(c, "a", suffix)
			s, err := c.open("a")
			if err == nil {
				c.await("the server fails", func() bool { return s.Err() != nil })
				err = s.Close()
			}
			if !strings.Contains(err.Error(), "is damaged") {
				t.Errorf("the server stopped with %v", err)
			}
		})
	}
}

func damage(c *cluster, name, suffix string) {
	fs, dir := c.disks[name], c.config(name).Dir
	files, err := fs.List(dir)
	c.must(err)
	for _, file := range files {
		if strings.HasSuffix(file, suffix) {
			f, err := fs.OpenReadWrite(fs.PathJoin(dir, file), vfs.WriteCategoryUnspecified)
			c.must(err)
			_, err = f.WriteAt([]byte("rot"), 100)
			c.must(errors.Join(err, f.Close()))
		}
	}
}

func TestAnotherServersDataIsRefused(t *testing.T) {
	c := started(t, 1, "a")
	c.must(c.stop("a"))
	cfg := c.config("a")
	cfg.Name, cfg.Peers["b"] = "b", cfg.Peers["a"]
	if _, err := replica.Open(cfg); err == nil || !strings.Contains(err.Error(), `belongs to server "a"`) {
		t.Errorf("got %v", err)
	}
}

func TestTheSettingOfShardsDoesNotChangeACluster(t *testing.T) {
	c := started(t, 2, "a")
	c.write(3)
	for _, c.shards = range []int{1, 3} {
		c.must(c.stop("a"))
		c.start("a")
		c.settle()
		if c.check(); c.servers()["a"].Shards() != 2 {
			t.Errorf("started with %d, it has %d", c.shards, c.servers()["a"].Shards())
		}
	}
}

var writeSample = flag.Bool("write-sample", false, "write the samples of the current storage format into testdata")

// A sample is one server's data and a backup, after started(2 shards) and write(20).
func TestEveryStoredFormatOpens(t *testing.T) {
	c := started(t, 2, "a")
	c.write(20)
	if *writeSample {
		dir := fmt.Sprintf("testdata/format%d", store.Format)
		c.must(os.MkdirAll(dir, 0o750))
		c.must(os.WriteFile(dir+"/backup", backup(c, "a"), 0o600))
		c.must(os.WriteFile(dir+"/entries.json", marshal(c, c.acked), 0o600))
		c.must(c.stop("a"))
		_, err := vfs.Clone(c.disks["a"], vfs.Default, "data/a", dir+"/data")
		c.must(err)
	}
	for format := 1; format <= store.Format; format++ {
		dir := fmt.Sprintf("testdata/format%d", format)
		c := newCluster(t, 2, "a")
		unmarshal(c, dir+"/entries.json", &c.acked)
		_, err := vfs.Clone(vfs.Default, c.disks["a"], dir+"/data", "data/a")
		c.must(err)
		c.start("a")
		c.settle()
		c.check()
		file, err := os.ReadFile(dir + "/backup")
		c.must(err)
		restoreAndCheck(c, file)
	}
}

func marshal(c *cluster, v any) []byte {
	data, err := json.Marshal(v)
	c.must(err)
	return data
}

func unmarshal(c *cluster, path string, v any) {
	data, err := os.ReadFile(path)
	c.must(errors.Join(err, json.Unmarshal(data, v)))
}

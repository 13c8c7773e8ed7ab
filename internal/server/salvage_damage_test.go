package server_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
	"changewatch.dev/changewatch/internal/server/wire"
)

// harms replace a file, which has been removed, given its contents and a place in them.
var harms = map[string]func(path string, data []byte, at int) error{
	"flipped": func(path string, data []byte, at int) error { data[at] ^= 16; return os.WriteFile(path, data, 0o600) },
	"zeroed":  func(path string, data []byte, at int) error { clear(data[at:]); return os.WriteFile(path, data, 0o600) },
	"holed": func(path string, data []byte, at int) error {
		clear(data[at:min(at+512, len(data))])
		return os.WriteFile(path, data, 0o600)
	},
	"cut":        func(path string, data []byte, at int) error { return os.WriteFile(path, data[:at], 0o600) },
	"emptied":    func(path string, _ []byte, _ int) error { return os.WriteFile(path, nil, 0o600) },
	"missing":    func(string, []byte, int) error { return nil },
	"unreadable": func(path string, _ []byte, _ int) error { return os.Mkdir(path, 0o750) },
}

func whileHarmed(path, harm string, share float64, do func()) {
	whole := must(os.ReadFile(path))
	if len(whole) == 0 && harm != "missing" {
		return
	}
	must(0, errors.Join(os.Remove(path), harms[harm](path, bytes.Clone(whole), int(share*float64(len(whole))))))
	do()
	must(0, errors.Join(os.RemoveAll(path), os.WriteFile(path, whole, 0o600)))
}

// importNoise imports routes that do not compress.
func importNoise(t *testing.T, c *servertest.Cluster, vps, dests int) {
	rng, req := rand.New(rand.NewPCG(1, uint64(dests))), &api.ImportRequest{}
	for i := range vps * dests {
		addr := func(first byte, n int) route.Addr {
			return route.AddrOf(netip.AddrFrom4([4]byte{first, 0, byte(n >> 8), byte(n)}))
		}
		trace := route.Trace{At: route.TimeOf(time.Now().Add(-time.Minute))}
		for range 8 {
			trace.Route.Hops = append(trace.Route.Hops, addr(240, rng.IntN(1<<16)))
		}
		req.Records = append(req.Records, wire.Record(route.Record{VP: route.VP(fmt.Sprint("vp", i%vps)), Dest: addr(241, i/vps+1), Trace: trace}))
	}
	must(c.Client.Import(t.Context(), req))
}

// withTables restarts a lone server, which moves its log into tables.
func withTables(c *servertest.Cluster) {
	c.Stop(0)
	c.Run(0)
	c.AwaitReady()
}

func restoredPaths(t *testing.T, shards int, backup io.Reader) int {
	c := servertest.Plan(t, 1, server.Config{Shards: shards})
	must(0, server.Restore(c.Config(0), backup))
	c.Run(0)
	defer c.Stop(0)
	c.AwaitReady()
	return int(must(c.Client.CountPaths(t.Context(), &api.ListPathsRequest{})).GetPaths())
}

// sweepDamage does every harm to every file of a directory. One table may cost that many groups.
func sweepDamage(t *testing.T, dir string, groupsPerTable int, wantWhole func(backup io.Reader)) {
	whole, said, err := salvage(dir)
	if err != nil || strings.Contains(said, "WARN") {
		t.Fatalf("without damage it returned %v, and said: %s", err, said)
	}
	var remade []byte
	rng, outcomes := rand.New(rand.NewPCG(1, 2)), map[string]int{}
	for _, file := range slices.DeleteFunc(must(os.ReadDir(dir)), os.DirEntry.IsDir) {
		for _, harm := range slices.Sorted(maps.Keys(harms)) {
			whileHarmed(filepath.Join(dir, file.Name()), harm, rng.Float64(), func() {
				got, said, err := salvage(dir)
				outcome, kind := "part", filepath.Ext(file.Name())
				switch {
				case err != nil && !errors.Is(err, replica.ErrOnlyCatalog):
					outcome = "nothing"
				case bytes.Equal(got.Bytes(), whole.Bytes()):
					outcome = "all"
				case strings.Contains(said, "WARN"):
				case strings.Contains(said, "the log makes them all again"):
					if outcome = "all"; !bytes.Equal(got.Bytes(), remade) {
						remade = bytes.Clone(got.Bytes())
						wantWhole(got)
					}
				default:
					outcome = "a silent loss"
				}
				outcomes[outcome]++
				if outcome == "a silent loss" || outcome != "all" && kind != ".log" && kind != ".sst" || outcome == "nothing" && (kind == ".log" || groupsPerTable == 1) ||
					kind == ".sst" && strings.Count(said, "the backup lacks") > groupsPerTable {
					t.Errorf("%s %s gave %s: %v: %s", file.Name(), harm, outcome, err, said)
				}
			})
		}
	}
	t.Log(outcomes)
}

func TestNoDamageToOneFileIsSalvagedInSilence(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes hundreds of salvages")
	}
	t.Run("this format", func(t *testing.T) {
		t.Parallel()
		c := servertest.Start(t, 1, server.Config{Shards: 3})
		importNoise(t, c, 9, 20)
		withTables(c)
		importNoise(t, c, 9, 30)
		c.Stop(0)
		sweepDamage(t, c.Config(0).Dir, 1, func(backup io.Reader) {
			if paths := restoredPaths(t, 3, backup); paths != 9*30 {
				t.Errorf("the log made %d paths", paths)
			}
		})
	})
	eachReleased(t, func(t *testing.T, r *released) {
		sweepDamage(t, filepath.Join(r.dir, "server1"), r.config().Shards+1, func(backup io.Reader) { r.wantWhole(r.restored(backup, 0)) })
	})
}

func TestASalvageWithNoShardFails(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1, server.Config{Shards: 1})
	withTables(c)
	c.Stop(0)
	failed := false
	for _, table := range must(filepath.Glob(filepath.Join(c.Config(0).Dir, "*.sst"))) {
		whileHarmed(table, "emptied", 0, func() {
			file, said, err := salvage(c.Config(0).Dir)
			if strings.Contains(said, "lacks a shard") {
				failed = errors.Is(err, replica.ErrOnlyCatalog) && restoredPaths(t, 1, file) == 0
			}
		})
	}
	if !failed {
		t.Error("the loss of the only shard was no failure")
	}
}

func TestABadBlockOfHistoryCostsNoRouteAndIsTakenFromAnotherCopy(t *testing.T) {
	t.Parallel()
	old, backup := servertest.Start(t, 1, server.Config{Shards: 1}), new(bytes.Buffer)
	importNoise(t, old, 3, 499)
	importNoise(t, old, 3, 500)
	must(0, old.Client.TakeBackup(t.Context(), false, func(write func(io.Writer) error) error { return write(backup) }))
	c := servertest.Plan(t, 1, server.Config{Shards: 1}) // whose log does not go back to the beginning
	must(0, server.Restore(c.Config(0), backup))
	c.Run(0)
	c.Stop(0)
	dir, other := c.Config(0).Dir, t.TempDir()
	must(0, os.CopyFS(other, os.DirFS(dir)))
	whole, _, err := salvage(other)
	must(0, err)
	found := false
	for _, table := range must(filepath.Glob(filepath.Join(dir, "*.sst"))) {
		whileHarmed(table, "flipped", 0.5, func() {
			file, said, err := salvage(dir)
			if !strings.Contains(said, "the history of vp1 that was stored on") {
				return
			}
			found = true
			if paths := restoredPaths(t, 1, must(file, err)); paths != 1500 || strings.Count(said, "WARN") != 1 {
				t.Errorf("it kept %d paths, and said: %s", paths, said)
			}
			if file, said, err = salvage(dir, other); !bytes.Equal(must(file, err).Bytes(), whole.Bytes()) || said != "" {
				t.Errorf("with another copy the backup is not whole, or it said: %s", said)
			}
		})
	}
	if !found {
		t.Error("no table cost only some history")
	}
}

func TestASalvageJoinsTheLatestCopyOfEachShard(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 2, server.Config{Shards: 4, Replicas: 1})
	a, b, earlier := c.Config(0).Dir, c.Config(1).Dir, t.TempDir()
	for _, dests := range []int{10, 20} {
		importNoise(t, c, 16, dests)
		c.Stop(0)
		c.Stop(1)
		if dests == 10 {
			must(0, os.CopyFS(earlier, os.DirFS(a)))
			c.Run(0)
			c.Run(1)
			c.AwaitReady()
		}
	}
	for _, dirs := range [][]string{{earlier, a, b}, {b, a, earlier}} {
		file, said, err := salvage(dirs...)
		if paths := restoredPaths(t, 4, must(file, err)); paths != 16*20 || said != "" {
			t.Errorf("it kept %d paths, and said: %s", paths, said)
		}
	}
}

func TestASalvageOfSeveralBearsTheRuinOfOneButNoMistake(t *testing.T) {
	r := unpackReleased(t, releases[1])
	ruined, sound := filepath.Join(r.dir, "server1"), filepath.Join(r.dir, "server2")
	foreign := servertest.Start(t, 1, server.Config{Shards: 2})
	foreign.Stop(0)
	for dir, want := range map[string]string{foreign.Config(0).Dir: "different clusters", sound + "/": "named twice", r.dir: "holds no server's data"} {
		if _, _, err := salvage(sound, dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	for _, file := range must(filepath.Glob(filepath.Join(ruined, "*0*"))) {
		must(0, os.WriteFile(file, []byte("noise"), 0o600))
	}
	file, said, err := salvage(ruined, sound)
	if err != nil || !strings.Contains(said, "is left out") {
		t.Fatalf("it returned %v, and said: %s", err, said)
	}
	r.wantWhole(r.restored(file, 0))
}

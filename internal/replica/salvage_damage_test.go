package replica_test

import (
	"bytes"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"changewatch.dev/changewatch/internal/replica"
)

// bulk fills a shard with entries that do not compress, so that they take most of whichever file holds them.
func bulk(c *cluster, id replica.GroupID) {
	rng := rand.NewChaCha8([32]byte{})
	for range 20 {
		noise := make([]byte, 50_000)
		_, _ = rng.Read(noise)
		c.await("an entry commits", func() bool { return c.try(id, string(noise)) })
	}
}

func salvageHarmed(c *cluster, name, harm string) (file []byte, said string) {
	harmed := c.files()
	harms[harm](harmed, name)
	c.put(harmed)
	var out, log bytes.Buffer
	if err := replica.Salvage(replica.Config{Dir: c.config("a").Dir, FS: c.disks["a"], Log: slog.New(slog.NewTextHandler(&log, nil))}, &out); !errors.Is(err, replica.ErrOnlyCatalog) ||
		strings.Count(log.String(), "lacks a shard") != c.config("a").Shards {
		c.must(err)
	}
	if !maps.EqualFunc(c.files(), harmed, bytes.Equal) {
		c.t.Error("the directory was changed")
	}
	return out.Bytes(), log.String()
}

func largest(f files, suffix string) string {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(f)), func(name string) bool { return !strings.HasSuffix(name, suffix) })
	return slices.MaxFunc(names, func(a, b string) int { return len(f[a]) - len(f[b]) })
}

func TestALogIsSalvagedAsFarAsItsFirstBadRecord(t *testing.T) {
	c := started(t, 2, "a")
	before := maps.Clone(c.acked)
	bulk(c, replica.Shard(1))
	c.must(c.stop("a"))
	file, said := salvageHarmed(c, largest(c.files(), ".log"), "flipped early")
	if !strings.Contains(said, "is damaged") {
		t.Errorf("it said: %s", said)
	}
	c.acked = before
	restoreAndCheck(c, file)
}

func TestABadTableCostsOnlyTheShardThatItHolds(t *testing.T) {
	c := started(t, 2, "a")
	bulk(c, replica.Shard(1))
	c.must(c.stop("a"))
	c.start("a") // which moves the log into a table
	c.must(c.stop("a"))
	all := c.files()
	for name := range all { // its log may be there beside its rows, and either would do
		if len(all[name]) > 50_000 && name != largest(all, ".sst") {
			harms["flipped early"](all, name)
		}
	}
	c.put(all)
	file, said := salvageHarmed(c, largest(all, ".sst"), "flipped early")
	if strings.Count(said, "lacks a shard") != 1 || !strings.Contains(said, replica.Shard(1).String()) {
		t.Errorf("it said: %s", said)
	}
	delete(c.acked, replica.Shard(1))
	restoreAndCheck(c, file)
}

func TestTheLossOfAShardsWholeTableSparesTheCatalog(t *testing.T) {
	c := started(t, 1, "a")
	bulk(c, replica.Shard(0))
	c.must(c.stop("a"))
	c.start("a")
	c.must(c.stop("a"))
	file, _ := salvageHarmed(c, largest(c.files(), ".sst"), "zeroed")
	delete(c.acked, replica.Shard(0))
	restoreAndCheck(c, file)
}

func TestABadManifestOrOptionsFileCostsNothing(t *testing.T) {
	c := started(t, 1, "a")
	stopWithTables(c, false)
	good := c.files()
	whole, _ := salvageHarmed(c, "RECEIPTS", "missing")
	for _, name := range []string{good.newest("MANIFEST"), good.newest("SPARE"), good.newest("OPTIONS")} {
		for harm := range harms {
			c.put(good)
			if file, _ := salvageHarmed(c, name, harm); !bytes.Equal(file, whole) {
				t.Errorf("with %s %s, the backup differs", name, harm)
			}
		}
	}
	restoreAndCheck(c, whole)
}

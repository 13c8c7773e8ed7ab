package replica_test

import (
	"bytes"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/store/kv"
)

// brittle is a list with a bug.
type brittle struct{ list }

func (b *brittle) Apply(entry []byte, rows kv.Writer) (any, error) {
	if bytes.HasSuffix(entry, []byte("fatal")) {
		panic("a bug")
	}
	return b.list.Apply(entry, rows)
}

type replayer struct{}

func (replayer) Examine(_ replica.GroupID, c replica.Copy) error {
	return c.Replay(&brittle{list{applying: &sync.RWMutex{}}})
}
func (replayer) StandIn() []byte         { return nil }
func (replayer) Amend(_, _ int) [][]byte { return nil }

func TestASalvageKeepsAllThatCameBeforeAFatalEntry(t *testing.T) {
	c, id := newCluster(t, 1, "a"), replica.Shard(0)
	c.limits.CheckpointBytes, c.limits.CheckpointTicks = 1<<30, 1<<30
	c.start("a")
	c.write(3)
	sound := c.acked[id]
	c.await("the fatal entry commits", func() bool { return c.try(id, "fatal") })
	c.must(c.stop("a"))

	var backup bytes.Buffer
	cfg := c.config("a")
	cfg.Examiner = replayer{}
	c.must(replica.Salvage(cfg, &backup))
	c.disks["a"], c.acked[id] = vfs.NewCrashableMem(), sound
	c.must(replica.Restore(c.config("a"), &backup))
	c.start("a")
	c.settle()
	if c.check(); strings.Join(c.servers()["a"].lists[id].words, " ") != strings.Join(sound, " ") {
		t.Errorf("the shard has %v, and not just %v", c.servers()["a"].lists[id].words, sound)
	}
}

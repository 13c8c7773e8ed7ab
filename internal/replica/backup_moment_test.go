package replica_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"changewatch.dev/changewatch/internal/replica"
)

// slowFile has something happen before it takes its first byte.
type slowFile struct {
	data      bytes.Buffer
	meanwhile func()
}

func (f *slowFile) Write(p []byte) (int, error) {
	f.meanwhile()
	return f.data.Write(p)
}

func TestASlowBackupIsOfOneMoment(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 6, "a", "b")
	c.replicas = 1
	c.start("a", "b")
	c.settle()
	noise := make([]byte, 3<<20) // the shards that are fetched do not fit in one connection's window
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for i := range c.shards {
		c.await("an entry commits", func() bool { return c.try(replica.Shard(i), string(noise)) })
	}
	c.write(1)
	before := maps.Clone(c.acked)
	file := &slowFile{meanwhile: sync.OnceFunc(func() { c.write(1) })}
	c.must(c.servers()["a"].Backup(t.Context(), file))

	restored := newCluster(t, c.shards, "x")
	restored.acked = before
	restored.must(replica.Restore(restored.config("x"), &file.data))
	restored.start("x")
	restored.settle()
	restored.check()
	s := restored.servers()["x"]
	for id, words := range c.acked {
		s.Group(id).RLock()
		if slices.Contains(s.lists[id].words, words[len(words)-1]) {
			t.Errorf("%v has an entry from after the backup began to write", id)
		}
		s.Group(id).RUnlock()
	}
}

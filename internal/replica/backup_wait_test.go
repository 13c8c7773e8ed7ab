package replica_test

import (
	"bytes"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"changewatch.dev/changewatch/internal/replica"
)

func TestABackupOutlastsAHolderThatFails(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2, "a", "b")
	c.replicas = 1
	c.start("a", "b")
	c.write(3)
	c.settle()

	var asked atomic.Int32
	usual := *c.handlers["b"].Load()
	c.handlers["b"].Store(new(http.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, replica.Path+"backup") && asked.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		usual.ServeHTTP(w, r)
	}))))
	var file bytes.Buffer
	c.must(c.servers()["a"].Backup(t.Context(), &file))
	if asked.Load() < 2 {
		t.Fatal("the other server was not asked again")
	}
	restoreAndCheck(c, file.Bytes())
}

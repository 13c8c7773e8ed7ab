package upload

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/routepack"
	"changewatch.dev/changewatch/internal/route/routetest"
)

// cluster counts how often it is sent each destination.
type cluster struct {
	refusal error
	mu      sync.Mutex
	calls   int
	got     map[string]int
}

func (c *cluster) Import(_ context.Context, req *api.ImportRequest) (*api.ImportResponse, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls++; c.refusal != nil {
		return nil, c.refusal
	}
	for _, r := range req.GetRecords() {
		c.got[r.GetDestination()]++
	}
	return &api.ImportResponse{Stored: uint32(len(req.GetRecords()))}, nil
}

// atlasFile holds traces to n destinations, and then the given text.
func atlasFile(t *testing.T, n int, rest string) string {
	var text strings.Builder
	for i := range n {
		fmt.Fprintf(&text, `{"type":"traceroute","prb_id":7,"dst_addr":"2001:db8::%x","timestamp":1600000000,"result":[]}`+"\n", i+1)
	}
	path := filepath.Join(t.TempDir(), "atlas.jsonl")
	if err := os.WriteFile(path, []byte(text.String()+rest), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestEveryGoodTraceIsSentOnceWhateverElseIsWrong(t *testing.T) {
	const good = 2*recordsAtOnce + 1
	const unusable = `{"report":{"mtr":{"src":"bell\u0007","dst":"192.0.2.9"},"hubs":[]}} {"type":"ping","prb_id":7}`
	to, broken := &cluster{got: map[string]int{}}, atlasFile(t, 0, `{"type":`)
	total, err := New(to, "").Files(t.Context(), []string{broken, atlasFile(t, good, unusable)})
	if err == nil || !strings.HasPrefix(err.Error(), broken+": line 1") {
		t.Errorf("the error is %v", err)
	}
	if total.GetStored() != good || len(to.got) != good || fmt.Sprint(total.GetSkipped()) != "map[malformed:1 not_a_traceroute:1]" {
		t.Errorf("%d destinations were sent, and the total is %v", len(to.got), total)
	}
}

func TestARefusalEndsTheUpload(t *testing.T) {
	to := &cluster{refusal: errors.New("no quorum")}
	total, err := New(to, "").Files(t.Context(), []string{atlasFile(t, 30*recordsAtOnce, ""), "never opened"})
	if !errors.Is(err, to.refusal) || errors.Is(err, os.ErrNotExist) || total.GetStored() != 0 || to.calls >= 30 {
		t.Errorf("after %d calls the total is %v, and the error %v", to.calls, total, err)
	}
}

func TestABulkFileMayBeCompressed(t *testing.T) {
	packs := routepack.NewEncoder("vp", false)
	packs.Add(routetest.Hop('Z'), routetest.Route("AZ"), 1)
	var file bytes.Buffer
	w, path := gzip.NewWriter(&file), filepath.Join(t.TempDir(), "routes.gz")
	_, err := w.Write(packs.Packs()[0])
	if err := errors.Join(err, w.Close(), os.WriteFile(path, file.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	to := &cluster{}
	if _, err := New(to, "").Files(t.Context(), []string{path}); err != nil || to.calls != 1 {
		t.Errorf("%d calls, and %v", to.calls, err)
	}
}

package limit

import (
	"bytes"
	"compress/gzip"
	"context"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
)

type counting struct {
	api.UnimplementedChangewatchHandler
}

func (counting) CountPaths(context.Context, *api.ListPathsRequest) (*api.CountPathsResponse, error) {
	return &api.CountPathsResponse{}, nil
}

func TestACompressedRequestHasTheLimitOfAnyOther(t *testing.T) {
	l := New()
	_, handler := api.NewChangewatchHandler(counting{}, l.Option())
	web := httptest.NewServer(l.Guard(handler))
	defer web.Close()
	noise, random := make([]byte, 128<<10), rand.New(rand.NewPCG(1, 1))
	for i := range noise {
		noise[i] = byte('0' + random.IntN(64))
	}
	for _, protocol := range []connect.ClientOption{connect.WithClientOptions(), connect.WithGRPCWeb(), connect.WithHTTPGet()} {
		c := api.NewChangewatchClient(web.Client(), web.URL, protocol, connect.WithSendGzip(), connect.WithHTTPGetMaxURLSize(8<<10, true))
		for _, start := range []string{"", string(noise)} {
			for size, fits := range map[int]bool{MaxRequest / 2: true, 2 * MaxRequest: false} {
				if _, err := c.CountPaths(t.Context(), &api.ListPathsRequest{Through: start + strings.Repeat("a", size)}); (err == nil) != fits {
					t.Errorf("%d bytes: %v", len(start)+size, err)
				}
			}
		}
	}
}

func TestRequestsAreAdmittedByTheirBytes(t *testing.T) {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write(make([]byte, MaxRequest))
	_ = packer.Close()
	const callers = maxBulk
	for name, c := range map[string]struct {
		path, encoding string
		body           []byte
		length         int64
		atOnce         int32
	}{
		"the largest uploads":            {api.ChangewatchImportProcedure, "", make([]byte, MaxBulkRequest), MaxBulkRequest, 1},
		"usual uploads":                  {api.ChangewatchImportProcedure, "", make([]byte, 2<<20), 2 << 20, callers},
		"long calls of no stated length": {api.ChangewatchCountPathsProcedure, "", make([]byte, MaxRequest), -1, requestsInHand / MaxRequest},
		"calls of no stated length":      {api.ChangewatchCountPathsProcedure, "", make([]byte, 100), -1, callers},
		"compressed calls":               {api.ChangewatchCountPathsProcedure, "gzip", packed.Bytes(), int64(packed.Len()), requestsInHand / MaxRequest},
	} {
		synctest.Test(t, func(t *testing.T) {
			callers := min(callers, c.atOnce+2)
			var served atomic.Int32
			var calls sync.WaitGroup
			finish := make(chan struct{})
			handler := New().Guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				served.Add(1)
				<-finish
				sum := crc32.NewIEEE()
				if n, err := io.Copy(sum, r.Body); sum.Sum32() != crc32.ChecksumIEEE(c.body) || err != nil {
					t.Errorf("%s: %d bytes came: %v", name, n, err)
				}
			}))
			for range callers {
				r := httptest.NewRequest(http.MethodPost, c.path, bytes.NewReader(c.body))
				r.ContentLength = c.length
				r.Header.Set("Content-Encoding", c.encoding)
				calls.Go(func() { handler.ServeHTTP(httptest.NewRecorder(), r) })
			}
			synctest.Wait()
			atOnce := served.Load()
			close(finish)
			if calls.Wait(); atOnce != c.atOnce || served.Load() != callers {
				t.Errorf("%s: %d were served at once, and %d in all; want %d and %d", name, atOnce, served.Load(), c.atOnce, callers)
			}
		})
	}
}

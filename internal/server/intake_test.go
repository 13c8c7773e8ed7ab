package server

import (
	"bytes"
	"compress/gzip"
	"context"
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
	l := newLimits()
	_, handler := api.NewChangewatchHandler(counting{}, l.option())
	web := httptest.NewServer(l.guard(handler))
	defer web.Close()
	noise, random := make([]byte, 2*peekBytes), rand.New(rand.NewPCG(1, 1))
	for i := range noise {
		noise[i] = byte('0' + random.IntN(64))
	}
	for _, protocol := range []connect.ClientOption{connect.WithClientOptions(), connect.WithGRPCWeb(), connect.WithHTTPGet()} {
		c := api.NewChangewatchClient(web.Client(), web.URL, protocol, connect.WithSendGzip(), connect.WithHTTPGetMaxURLSize(8<<10, true))
		for _, start := range []string{"", string(noise)} {
			for size, fits := range map[int]bool{maxRequest / 2: true, 2 * maxRequest: false} {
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
	_, _ = packer.Write(make([]byte, maxRequest))
	_ = packer.Close()
	const callers = maxBulk
	for name, c := range map[string]struct {
		path, encoding string
		body           []byte
		length         int64
		atOnce         int32
	}{
		"the largest uploads":            {api.ChangewatchImportProcedure, "", nil, maxBulkRequest, 1},
		"usual uploads":                  {api.ChangewatchImportProcedure, "", nil, 2 << 20, callers},
		"long calls of no stated length": {api.ChangewatchCountPathsProcedure, "", make([]byte, peekBytes+1), -1, requestsInHand / maxRequest},
		"calls of no stated length":      {api.ChangewatchCountPathsProcedure, "", make([]byte, 100), -1, callers},
		"compressed calls":               {api.ChangewatchCountPathsProcedure, "gzip", packed.Bytes(), int64(packed.Len()), requestsInHand / maxRequest},
	} {
		synctest.Test(t, func(t *testing.T) {
			var served atomic.Int32
			var calls sync.WaitGroup
			finish := make(chan struct{})
			handler := newLimits().guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				served.Add(1)
				<-finish
				if body, err := io.ReadAll(r.Body); !bytes.Equal(body, c.body) || err != nil {
					t.Errorf("%s: %d bytes came: %v", name, len(body), err)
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

// trickle starts a request that sends some bytes, and then waits for the test to end.
func trickle(t *testing.T, handler http.Handler, procedure string, sent int, length int64) {
	body, sender := io.Pipe()
	t.Cleanup(func() {
		sender.CloseWithError(io.ErrUnexpectedEOF)
		synctest.Wait()
	})
	r := httptest.NewRequest(http.MethodPost, procedure, body)
	r.ContentLength = length
	go handler.ServeHTTP(httptest.NewRecorder(), r)
	go func() { _, _ = sender.Write(make([]byte, sent)) }()
	synctest.Wait()
}

func TestSlowUploadsHoldBackNoExclusions(t *testing.T) {
	for name, c := range map[string]struct {
		procedure  string
		slow, sent int
		length     int64
		served     bool
	}{
		"of no stated length":          {api.ChangewatchUpdateExclusionsProcedure, 2 * maxBulk, peekBytes + 1, -1, true},
		"of the greatest length":       {api.ChangewatchUpdateExclusionsProcedure, 2 * maxBulk, peekBytes + 1, maxBulkRequest, true},
		"that have filled their room":  {api.ChangewatchUpdateExclusionsProcedure, 4, maxBulkRequest, -1, false},
		"imports, which do take turns": {api.ChangewatchImportProcedure, 1, peekBytes + 1, -1, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			handler := newLimits().guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
			for range c.slow {
				trickle(t, handler, c.procedure, c.sent, c.length)
			}
			call := func(procedure string, size int) bool {
				w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, procedure, bytes.NewReader(make([]byte, size)))
				r.ProtoMajor = 2 // which gives up before the slow ones are dropped
				handler.ServeHTTP(w, r)
				return w.Code == http.StatusOK
			}
			if long, pause := call(c.procedure, 2*tinyRequest), call(api.ChangewatchSetPausedProcedure, 2); long != c.served || !pause {
				t.Errorf("beside uploads %s, a long one was served: %v, and a pause: %v", name, long, pause)
			}
		})
	}
}

package limit

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"changewatch.dev/changewatch/api"
)

// piped is the connection of a request whose body is a pipe.
type piped struct {
	*httptest.ResponseRecorder
	body *io.PipeReader
}

func (p piped) SetReadDeadline(time.Time) error { return p.body.CloseWithError(os.ErrDeadlineExceeded) }

// trickle starts a request that sends some bytes, and then one twice a second. finish ends it, and returns its status.
func trickle(handler http.Handler, procedure string, sent []byte, length int64) (finish func() int) {
	body, sender := io.Pipe()
	w, r := piped{httptest.NewRecorder(), body}, httptest.NewRequest(http.MethodPost, procedure, body)
	r.ContentLength = length
	go handler.ServeHTTP(w, r)
	go func() {
		for _, err := sender.Write(sent); err == nil; _, err = sender.Write([]byte{0}) {
			time.Sleep(time.Second / 2)
		}
	}()
	synctest.Wait()
	return func() int {
		_ = sender.Close()
		synctest.Wait()
		return w.Code
	}
}

func TestSlowUploadsHoldBackNoOther(t *testing.T) {
	const exclusions, imports, some = api.ChangewatchUpdateExclusionsProcedure, api.ChangewatchImportProcedure, 65 << 10
	zeros := make([]byte, MaxBulkRequest)
	for name, c := range map[string]struct {
		procedure  string
		slow, sent int
		length     int64
		giveWay    bool
	}{
		"of no stated length":         {exclusions, 2 * maxBulk, some, -1, false},
		"of the greatest length":      {exclusions, 2 * maxBulk, some, MaxBulkRequest, false},
		"that have filled their room": {exclusions, 4, MaxBulkRequest - 100, -1, true},
		"of routes":                   {imports, 1, some, -1, false},
		"that have every slot":        {imports, maxBulk, some, -1, true},
		"of many calls":               {api.ChangewatchListPathsProcedure, 150, some, -1, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			handler := New().Guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
			var slow []func() int
			for range c.slow {
				slow = append(slow, trickle(handler, c.procedure, zeros[:c.sent], c.length))
			}
			time.Sleep(2 * lateAfter)
			call := func(procedure string, size int) bool {
				w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, procedure, bytes.NewReader(zeros[:size]))
				r.ProtoMajor = 2 // which gives up soon
				handler.ServeHTTP(w, r)
				return w.Code == http.StatusOK
			}
			if long, pause := call(c.procedure, 2*tinyRequest), call(api.ChangewatchSetPausedProcedure, 2); !long || !pause {
				t.Errorf("beside uploads %s, a long one was served: %v, and a pause: %v", name, long, pause)
			}
			gaveWay := false
			for _, finish := range slow {
				gaveWay = finish() != http.StatusOK || gaveWay
			}
			if time.Sleep(time.Second); gaveWay != c.giveWay {
				t.Errorf("uploads %s were dropped: %v", name, gaveWay)
			}
		})
	}
}

func TestARefusedSyncDropsNoUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New()
		finish := trickle(l.Guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})), api.ChangewatchImportProcedure, []byte{0}, -1)
		time.Sleep(2 * lateAfter)
		syncs := l.classOf(api.ChangewatchSyncDestinationsProcedure)
		if first, second, status := syncs.enter(), syncs.enter(), finish(); !first || second || status != http.StatusOK {
			t.Errorf("the syncs entered: %v, %v; the upload ended with %d", first, second, status)
		}
		time.Sleep(time.Second)
	})
}

package limit

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
)

func frame(flags byte, message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{flags}, uint32(len(message))), message...)
}

func deflated(message []byte) []byte {
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write(message)
	_ = packer.Close()
	return packed.Bytes()
}

func TestNoMessageReachesTheHandlerUnmeasured(t *testing.T) {
	first := frame(0, nil)
	two := slices.Concat(first, frame(1, deflated(make([]byte, MaxRequest))))
	hidden := frame(1, deflated(make([]byte, MaxBulkRequest+1)))
	for _, procedure := range []string{api.ChangewatchImportProcedure, api.ChangewatchUpdateExclusionsProcedure, api.ChangewatchGetRouteProcedure} {
		for name, body := range map[string][]byte{"a second message": two, "a message too long": hidden} {
			r := upload("application/grpc", body)
			r.URL.Path = procedure
			r.Header.Set("Content-Encoding", "identity")
			New().Guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				if got, err := io.ReadAll(r.Body); len(got) > len(first) || err == nil {
					t.Errorf("%s: %s was let in", procedure, name)
				}
			})).ServeHTTP(httptest.NewRecorder(), r)
		}
	}
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAnUploadWeighsAtLeastWhatItTakesOnceDecoded(t *testing.T) {
	const n = 100_000
	labelled := &api.Destination{Labels: map[string]string{"a": "b"}}
	for procedure, req := range map[string]proto.Message{
		api.ChangewatchUpdateDestinationsProcedure: &api.UpdateDestinationsRequest{Add: slices.Repeat([]*api.Destination{labelled}, n)},
		api.ChangewatchImportProcedure:             &api.ImportRequest{Records: slices.Repeat([]*api.Record{{Route: &api.Route{}}}, n)},
	} {
		for kind, codec := range map[string]struct {
			encode func(proto.Message) ([]byte, error)
			decode func([]byte, proto.Message) error
		}{"application/proto": {proto.Marshal, proto.Unmarshal}, "application/json": {protojson.Marshal, protojson.Unmarshal}} {
			body, _ := codec.encode(req)
			r, decoded, before := upload(kind, nil), req.ProtoReflect().New().Interface(), liveHeap()
			if err := codec.decode(body, decoded); err != nil {
				t.Fatal(err)
			}
			r.URL.Path = procedure
			if takes, weight := liveHeap()-before, weigh(r, pieces{body}, MaxBulkRequest); weight < takes {
				t.Errorf("%s as %s weighs %d and takes %d", procedure, kind, weight, takes)
			}
			runtime.KeepAlive(decoded)
		}
	}
}

type countedReader struct {
	io.Reader
	read *atomic.Int64
}

func (r countedReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	r.read.Add(int64(n))
	return n, err
}

func TestRequestsThatWaitForRoomHoldFewBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callers = 1000
		var read atomic.Int64
		var calls sync.WaitGroup
		finish, body := make(chan struct{}), strings.Repeat("a", 128<<10)
		handler := New().Guard(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			<-finish
			if got, err := io.ReadAll(r.Body); string(got) != body || err != nil {
				t.Errorf("%d bytes came: %v", len(got), err)
			}
		}))
		for range callers {
			r := httptest.NewRequest(http.MethodPost, api.ChangewatchCountPathsProcedure, countedReader{strings.NewReader(body), &read})
			calls.Go(func() { handler.ServeHTTP(httptest.NewRecorder(), r) })
			time.Sleep(time.Millisecond) // which keeps within the limit on calls a second
		}
		if n := read.Load(); n > 2*requestsInHand+callers*2*tinyRequest {
			t.Errorf("%d MiB are held", n>>20)
		}
		close(finish)
		calls.Wait()
	})
}

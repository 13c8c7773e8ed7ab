package limit

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
)

func upload(kind string, body []byte) *http.Request {
	r := httptest.NewRequest(http.MethodPost, api.ChangewatchImportProcedure, bytes.NewReader(body))
	r.Header.Set("Content-Type", kind)
	r.Header.Set("Grpc-Encoding", map[string]string{"application/grpc": "gzip"}[kind])
	return r
}

// field spells one that holds a message.
func field(number protowire.Number, inner []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), inner)
}

func TestAnUploadOfTooManyEntriesIsNotDecoded(t *testing.T) {
	const many = maxWeight/objectWeight + 1
	empties := bytes.Repeat(field(1, nil), many)
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	_, _ = packer.Write(empties)
	_ = packer.Close()
	for name, r := range map[string]*http.Request{
		"records":    upload("application/proto", empties),
		"details":    upload("application/proto", field(1, field(3, bytes.Repeat(field(5, nil), many)))),
		"JSON":       upload("application/json", []byte(`{"records":[{}`+strings.Repeat(",{}", many)+"]}")),
		"compressed": upload("application/grpc", append(binary.BigEndian.AppendUint32([]byte{1}, uint32(packed.Len())), packed.Bytes()...)),
	} {
		w := httptest.NewRecorder()
		New().Guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { t.Errorf("%s: it was let in", name) })).ServeHTTP(w, r)
		if said := w.Body.String() + w.Result().Trailer.Get("Grpc-Message"); !strings.Contains(said, "too many entries") {
			t.Errorf("%s: it was told %q", name, said)
		}
	}
}

func TestTheLargestUploadOfRealRecordsIsNotTooHeavy(t *testing.T) {
	r := &api.Route{}
	for range 15 {
		r.Hops, r.Details = append(r.Hops, "10.1.2.3"), append(r.Details, &api.Hop{RttMs: 1.5})
	}
	body, err := proto.Marshal(&api.ImportRequest{Records: []*api.Record{{VantagePoint: "a", Destination: "10.1.2.3", Route: r}}})
	if weight := weigh(upload("application/proto", nil), pieces{body}, MaxBulkRequest) * int64(MaxBulkRequest/len(body)); weight > maxWeight || err != nil {
		t.Errorf("it weighs %d: %v", weight, err)
	}
}

func TestUploadsAreAdmittedByTheirWeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var served atomic.Int32
		var calls sync.WaitGroup
		finish, third := make(chan struct{}), bytes.Repeat(field(1, nil), maxWeight/objectWeight/3)
		handler := New().Guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
			served.Add(1)
			<-finish
		}))
		for range 5 {
			calls.Go(func() { handler.ServeHTTP(httptest.NewRecorder(), upload("application/proto", third)) })
		}
		synctest.Wait()
		atOnce := served.Load()
		close(finish)
		if calls.Wait(); atOnce != 3 || served.Load() != 5 {
			t.Errorf("%d were served at once, and %d in all", atOnce, served.Load())
		}
	})
}

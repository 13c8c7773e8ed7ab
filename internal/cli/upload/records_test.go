package upload

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/wire"
)

// strict refuses a whole call for one bad record or for its size, as a server does.
type strict struct{ limit int }

func (s strict) Import(_ context.Context, req *api.ImportRequest) (*api.ImportResponse, error) {
	for _, r := range req.GetRecords() {
		if _, err := wire.ParseRecord(r); err != nil {
			return nil, err
		}
	}
	if size := proto.Size(req); size > s.limit {
		return nil, fmt.Errorf("a call of %d bytes", size)
	}
	return &api.ImportResponse{Stored: uint32(len(req.GetRecords()))}, nil
}

func exported(hops string) string {
	return `{"changewatch":1,"vantage_point":"ams","destination":"192.0.2.9","route":{"measured_at":"2024-01-01T00:00:00Z","stop":"gap","hops":[` + hops + "]}}\n"
}

func TestABadRecordOfOurOwnCostsOnlyItself(t *testing.T) {
	good := exported(`{"address":"192.0.2.1"}`)
	for _, bad := range []string{`{"address":"192.0.2.1","rtt_ms":-1}`, `{"address":"*"}`, `{"address":"router"}`, `{"address":7}`} {
		total, err := New(strict{1 << 20}, "").Files(t.Context(), []string{atlasFile(t, 0, good+exported(bad)+good)})
		if err != nil || total.GetStored() != 2 || total.GetSkipped()["malformed"] != 1 {
			t.Errorf("around %s the total is %v, and the error %v", bad, total, err)
		}
	}
}

func TestLargeRecordsGoInSmallerCalls(t *testing.T) {
	hop := `{"address":"2001:db8:1111:2222:3333:4444:5555:6666"}`
	file := atlasFile(t, 0, strings.Repeat(exported(strings.Repeat(hop+",", 59)+hop), recordsAtOnce))
	if total, err := New(strict{3 << 20}, "").Files(t.Context(), []string{file}); err != nil || total.GetStored() != recordsAtOnce {
		t.Errorf("the total is %v, and the error %v", total, err)
	}
}

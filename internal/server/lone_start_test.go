package server_test

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/servertest"
)

// backAfter returns a lone server that has just started after a time off, and a way to call it that tells it no time.
func backAfter(t *testing.T, off time.Duration) (call func(method string, req, res proto.Message)) {
	t.Parallel()
	c := servertest.Plan(t, 1, server.Config{Shards: 1})
	c.Configure(0, offBy(-off))
	c.Run(0)
	c.AwaitReady()
	must(c.Dial(c.Addresses[0]).SetPaused(t.Context(), &api.SetPausedRequest{}))
	c.Stop(0)
	c.Configure(0, offBy(0))
	c.Run(0)
	return func(method string, req, res proto.Message) {
		servertest.Await(t, "an answer", func() bool {
			url := "http://" + c.Addresses[0] + "/" + api.ChangewatchName + "/" + method
			post := must(http.NewRequestWithContext(t.Context(), http.MethodPost, url, bytes.NewReader(must(protojson.Marshal(req)))))
			post.Header.Set("Content-Type", "application/json")
			answer, err := http.DefaultClient.Do(post)
			if err != nil {
				return false
			}
			defer answer.Body.Close()
			return answer.StatusCode == http.StatusOK && protojson.Unmarshal(must(io.ReadAll(answer.Body)), res) == nil
		})
	}
}

func TestALoneServerThatWasOffGivesNoAnswerAtItsOldTime(t *testing.T) {
	var res api.ListExclusionsResponse
	backAfter(t, tenDays)("ListExclusions", &api.ListExclusionsRequest{}, &res)
	if age := time.Since(res.GetAsOf().AsTime()); age > time.Hour {
		t.Errorf("the answer is %v old", age)
	}
}

func TestALoneServerThatWasOffBrieflyStoresAFreshTrace(t *testing.T) {
	var res api.ImportResponse
	call := backAfter(t, 5*time.Second)
	call("Import", &api.ImportRequest{Records: []*api.Record{record("vp", time.Now().Add(-time.Second), "192.0.2.1")}}, &res)
	if res.GetStored() != 1 {
		t.Errorf("skipped: %v", res.GetSkipped())
	}
}

package server

import (
	"net"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/internal/quality"
	"changewatch.dev/changewatch/internal/server/query"
)

// A server that comes back with an empty or old disk is still taken for the leader of shards that it has yet to hear of.
func TestAPeerMayAskAgainAboutAShardThatIsUnknownHere(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, err := Open(Config{Dir: t.TempDir(), Listener: listener, Shards: 1})
	if err != nil {
		t.Fatal(err)
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = s.Run(t.Context()) })

	refusals := map[string]error{}
	_, refusals["a read"] = s.Answer(t.Context(), &query.Call{Op: "route", Parts: []query.Part{{Shard: 1}}})
	_, refusals["a write"] = s.commitShardHere(t.Context(), &shardEntry{Shard: 1})
	_, refusals["an edit"] = s.awaitEditHere(t.Context(), &awaitedEdit{Shard: 1})
	_, refusals["the meter"] = s.readMeterHere(t.Context(), &quality.Question{Shard: 1})
	for call, err := range refusals {
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("%s: %v", call, err)
		}
	}
}

package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server"
	"changewatch.dev/changewatch/internal/server/link"
	"changewatch.dev/changewatch/internal/server/servertest"
	"changewatch.dev/changewatch/internal/store/shard"
)

func TestASurvivorKeepsNeitherAProberNorAnotherClustersResults(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a leader to be adrift")
	}
	t.Parallel()
	lost := servertest.Start(t, 2, server.Config{Shards: 2, Replicas: 1})
	survivor, vp := lost.Addresses[0], route.VP("vp")
	held := slices.IndexFunc(must(lost.Client.GetStatus(t.Context(), &api.GetStatusRequest{})).GetShards(), func(s *api.Shard) bool { return s.GetReplicas()[0] == survivor })
	for i := 0; shard.Of(vp, 2) != held; i++ {
		vp = route.VP(fmt.Sprint("vp", i))
	}
	p := newIdleProber(lost, vp, 1, 0)
	p.callUntil(t, "a lease", func() bool { return true })
	first, direct := p.Epoch(), link.NewProber([]string{survivor}, link.New(nil, nil))
	offer := func(batches ...probe.Batch) *probe.SyncReply {
		req := p.Request(time.Since(p.began))
		req.Batches = batches
		reply, _ := direct.Sync(t.Context(), &req)
		return reply
	}
	lost.Stop(1)
	seq := uint64(0)
	servertest.Await(t, "the survivor to save its own results, and give no lease", func() bool {
		seq++
		reply := offer(probe.Batch{Epoch: first, Seq: seq})
		return reply != nil && reply.Epoch == 0 && len(reply.Acked) == 1
	})

	next := servertest.Start(t, 1, server.Config{Shards: 2})
	p.line = link.NewProber([]string{survivor, next.Addresses[0]}, link.New(nil, nil))
	p.callUntil(t, "the next cluster's lease", func() bool { return p.Epoch() > first })
	for range 2 {
		if reply := offer(probe.Batch{Epoch: p.Epoch(), Seq: 1}); reply != nil {
			t.Errorf("the survivor answered %+v", reply)
		}
	}
}

package server

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const drawingTakes = 4 * time.Second

// slowSuccessor is ready as a leader is: if it has an atlas, or knows of no probers.
type slowSuccessor struct {
	probing     *atomic.Bool
	drawn, said atomic.Bool
}

func (s *slowSuccessor) prepare(context.Context) {
	if s.probing.Load() && !s.drawn.Load() {
		time.Sleep(drawingTakes)
		s.drawn.Store(true)
	}
}

func (s *slowSuccessor) sayIfReady() { s.said.Store(s.drawn.Load() || !s.probing.Load()) }

func TestARestartedServerAsksForNoShardWhoseAtlasIsStillToBeDrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var probing atomic.Bool
		shards := []*slowSuccessor{{probing: &probing}, {probing: &probing}, {probing: &probing}}
		go keepReady(t.Context(), func() []*slowSuccessor { return shards })
		expect := func(ready int) {
			t.Helper()
			for i, s := range shards {
				if s.said.Load() != (i < ready) {
					t.Errorf("shard %d says %v, when the first %d are ready", i, s.said.Load(), ready)
				}
			}
		}
		time.Sleep(time.Second + standbyEvery/2)
		expect(len(shards))
		probing.Store(true)
		time.Sleep(2 * standbyEvery)
		for drawn := range len(shards) + 1 {
			expect(drawn)
			time.Sleep(drawingTakes)
		}
	})
}

package plan

import (
	"math/rand/v2"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
)

// press has 16 shards aim all they may at one router for a minute, and counts the probes and replies of its second half.
func press(ration int, loss float64) (probes, replies int) {
	const shards, step, hop = 16, 10 * time.Millisecond, 1
	rng := rand.New(rand.NewPCG(1, 1))
	throttles := make([]throttle, shards)
	for i := range throttles {
		throttles[i] = throttle{limit: float32(DefaultHopCap) / shards, adapt: true}
	}
	left := 0
	for at := time.Duration(0); at < time.Minute; at += step {
		if at%time.Second == 0 {
			left = ration
		}
		if at == time.Minute/2 {
			probes, replies = 0, 0
		}
		now := route.Time(0).Add(at)
		for _, i := range rng.Perm(shards) {
			if t := &throttles[i]; t.free(now, hop, pressing) {
				t.bucket(now, hop).debt++
				answered := left > 0 && rng.Float64() >= loss
				t.learn(now, hop, answered)
				if probes, left = probes+1, left-1; answered {
					replies++
				}
			}
		}
	}
	return probes, replies
}

func TestShardsTogetherFindARoutersRation(t *testing.T) {
	for _, ration := range []int{10, 30, 100, 300} {
		if probes, replies := press(ration, 0.01); 100*replies < 80*probes || 100*replies < 70*30*ration {
			t.Errorf("a router that answers %d a second got %d probes in 30 s and answered %d", ration, probes, replies)
		}
	}
}

func TestLossAloneLeavesMostOfTheCap(t *testing.T) {
	if probes, _ := press(DefaultHopCap*2, 0.04); probes < 30*DefaultHopCap*3/4 {
		t.Errorf("only %d probes went out in 30 s", probes)
	}
}

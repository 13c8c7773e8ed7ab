package pace_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/plan/pace"
	"changewatch.dev/changewatch/internal/route"
)

const (
	dawn   = route.Time(1_000_000)
	router = 1
	limit  = 500
)

// press has 16 shards aim all they may at one router for a minute, and counts the probes and replies of its second half.
func press(ration int, loss float64) (probes, replies int) {
	const shards, step = 16, 10 * time.Millisecond
	rng, pacers, left := rand.New(rand.NewPCG(1, 1)), make([]pace.Pacer, shards), 0
	for at := time.Duration(0); at < time.Minute; at += step {
		if at%time.Second == 0 {
			left = ration
		}
		if at == time.Minute/2 {
			probes, replies = 0, 0
		}
		for _, i := range rng.Perm(shards) {
			p, now := &pacers[i], dawn.Add(at)
			if !p.Free(now, router, pace.Pressing) {
				continue
			}
			p.Book(now, router, 1, float64(limit)/shards)
			if probes, left = probes+1, left-1; left >= 0 && rng.Float64() >= loss {
				replies++
				p.Answered(now, router)
			} else {
				p.Silent(now, router)
			}
		}
	}
	return probes, replies
}

func TestShardsTogetherFindARoutersRation(t *testing.T) {
	for _, ration := range []int{30, 100, 300} {
		if probes, replies := press(ration, 0.01); 100*replies < 70*probes || 100*replies < 70*30*ration {
			t.Errorf("a router that answers %d a second got %d probes in 30 s and answered %d", ration, probes, replies)
		}
	}
}

func TestLossAloneLeavesMostOfTheRate(t *testing.T) {
	if probes, _ := press(2*limit, 0.04); probes < 30*limit*3/4 || probes > 30*limit+16 {
		t.Errorf("%d probes went out in 30 s, at a rate of %d", probes, limit)
	}
}

func TestUrgentWorkFindsRoomWhereIdleWorkDoesNot(t *testing.T) {
	var p pace.Pacer
	for p.Free(dawn, router, pace.Idle) {
		p.Book(dawn, router, 1, 100)
	}
	if !p.Free(dawn, router, pace.Urgent) || !p.Free(dawn, router+1, pace.Idle) || !p.Free(dawn.Add(time.Second), router, pace.Idle) {
		t.Error("idle work has taken the room of urgent work, of another router, or of the next second")
	}
}

func TestARationIsLiftedOnceTheRouterRecovers(t *testing.T) {
	var p pace.Pacer
	p.Book(dawn, router, 1, 30)
	for range 8 {
		p.Silent(dawn, router)
	}
	if !p.Rations(router) {
		t.Fatal("silence set no ration")
	}
	for now := dawn; now < dawn.Add(time.Minute); now += 10 {
		if p.Free(now, router, pace.Idle) {
			p.Book(now, router, 1, 30)
			p.Answered(now, router)
		}
	}
	if p.Rations(router) {
		t.Error("the ration stands after a minute of replies")
	}
}

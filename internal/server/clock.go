package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/link"
	"changewatch.dev/changewatch/internal/route"
)

// clockWait is how long a starting server waits for its peers to tell the time.
const clockWait = 300 * time.Millisecond

const askWallClock link.Method[struct{}, route.Time] = PeerPath + "v1/WallClock"

func (s *Server) wallClockHere(context.Context, *struct{}) (*route.Time, error) {
	return new(route.TimeOf(s.cfg.WallClock())), nil
}

// startingTime is the wall clock, held back to the median of the servers' wall clocks if it is ahead of that.
// Starting behind is put right by the first entry of any log. Starting ahead would move the cluster's clock for good.
func startingTime(cfg Config, peers *link.Net) route.Time {
	ctx, cancel := context.WithTimeout(context.Background(), clockWait)
	defer cancel()
	ahead := []time.Duration{0}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, peer := range cfg.Peers {
		if peer == cfg.Advertise {
			continue
		}
		asking.Go(func() {
			if theirs, err := askWallClock.Call(ctx, peers, peer, &struct{}{}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				ahead = append(ahead, route.TimeOf(cfg.WallClock()).Sub(*theirs))
			}
		})
	}
	asking.Wait()
	slices.Sort(ahead)
	wall := route.TimeOf(cfg.WallClock())
	// A lead this small may be no more than the time that the answers took.
	if lead := ahead[len(ahead)/2]; lead > clockWait {
		cfg.Log.Warn("this server's wall clock is ahead of its peers', so it goes by theirs", "ahead", lead)
		return wall.Add(-lead)
	}
	return wall
}

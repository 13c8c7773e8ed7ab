//go:build ignore

// This compares three ways to learn what share of an event's paths left or joined each hop.
//
//	go run journal/event-sample/main.go HOST:PORT EVENT
package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
)

func main() {
	c, err := client.New(os.Args[1:2], client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	id, _ := strconv.ParseUint(os.Args[2], 10, 64)
	exact, total, took := shares(c, id, 0, math.MaxInt)
	fmt.Printf("every path: %d read in %v\n", total, took)
	for _, way := range []struct {
		name  string
		oneIn uint32
		most  int
	}{{"first page", 0, 2000}, {"hash, 500", uint32(total / 500), math.MaxInt}, {"hash, 2000", uint32(total / 2000), math.MaxInt}, {"hash, 8000", uint32(total / 8000), math.MaxInt}} {
		got, n, took := shares(c, id, way.oneIn, way.most)
		worst := 0.0
		for key := range exact {
			worst = max(worst, math.Abs(got[key]-exact[key]))
		}
		fmt.Printf("%s: %d read in %v, worst error %.1f points\n", way.name, n, took, 100*worst)
	}
}

func shares(c *client.Client, id uint64, oneIn uint32, most int) (map[string]float64, int, time.Duration) {
	began, counts, n := time.Now(), map[string]float64{}, 0
	req := &api.ListPathsRequest{
		EventId: id, Routes: true, OneIn: oneIn, PageSize: uint32(min(most, 4000)),
		States: []api.PathState{api.PathState_PATH_STATE_CHANGED, api.PathState_PATH_STATE_INFERRED_CHANGED},
	}
	for page, err := range c.Paths(context.Background(), req) {
		if err != nil {
			log.Fatal(err)
		}
		for _, p := range page.Paths {
			n++
			before, after := p.GetOldRoute().GetHops(), p.GetNewRoute().GetHops()
			for side, routes := range map[string][2][]string{"left ": {before, after}, "joined ": {after, before}} {
				for _, hop := range routes[0] {
					if hop != "*" && len(after) > 0 && !slices.Contains(routes[1], hop) {
						counts[side+hop]++
					}
				}
			}
		}
		if n >= most {
			break
		}
	}
	for key := range counts {
		counts[key] /= float64(n)
	}
	return counts, n, time.Since(began).Round(time.Millisecond)
}

//go:build ignore

// This times the questions about a core hop on a running cluster, and checks the answers against each other.
// It reads CHANGEWATCH_SERVERS and CHANGEWATCH_TOKEN.
//
//	go run journal/scaling/main.go HOP      # before the event: count and stream the paths through a hop
//	go run journal/scaling/main.go EVENT    # during it: the same for its changed paths, with old and new routes
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
)

func main() {
	ctx := context.Background()
	c := must(client.New(strings.Split(os.Getenv("CHANGEWATCH_SERVERS"), ","), client.Options{Token: os.Getenv("CHANGEWATCH_TOKEN")}))
	req := &api.ListPathsRequest{Through: os.Args[1]}
	if id, err := strconv.ParseUint(os.Args[1], 10, 64); err == nil {
		req = &api.ListPathsRequest{EventId: id, States: []api.PathState{api.PathState_PATH_STATE_CHANGED, api.PathState_PATH_STATE_INFERRED_CHANGED}}
	}
	var took []time.Duration
	var counted uint32
	for range 50 {
		began := time.Now()
		counted = uint32(must(c.CountPaths(ctx, req)).GetPaths())
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	fmt.Printf("counted %d paths: median %v, slowest %v\n", counted, took[len(took)/2], took[len(took)-1])

	req.Routes = true
	began, paths, olds, news := time.Now(), 0, 0, 0
	for page, err := range c.Paths(ctx, req) {
		for _, p := range must(page, err).GetPaths() {
			paths++
			olds += min(len(p.GetOldRoute().GetHops())+len(p.GetRoute().GetHops()), 1)
			news += min(len(p.GetNewRoute().GetHops()), 1)
		}
	}
	fmt.Printf("streamed %d paths, %d with an old route and %d with a new one, in %v\n", paths, olds, news, time.Since(began))
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

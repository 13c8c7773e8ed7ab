//go:build ignore

// This times pages, and then a stream, of the oldest event of a million paths or more, with old and new routes.
// It reads CHANGEWATCH_SERVERS and CHANGEWATCH_TOKEN.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
)

func main() {
	ctx := context.Background()
	c := must(client.New(strings.Split(os.Getenv("CHANGEWATCH_SERVERS"), ","), client.Options{Token: os.Getenv("CHANGEWATCH_TOKEN")}))
	events := must(c.ListEvents(ctx, &api.ListEventsRequest{MinPaths: 1e6})).GetEvents()
	e := events[len(events)-1]
	reported := []api.PathState{api.PathState_PATH_STATE_CHANGED, api.PathState_PATH_STATE_INFERRED_CHANGED}
	req := &api.ListPathsRequest{EventId: e.GetId(), States: reported, Routes: true, PageSize: 100}
	var took []time.Duration
	for range 300 {
		began := time.Now()
		req.PageToken = must(c.ListPaths(ctx, req)).GetNextPageToken()
		took = append(took, time.Since(began))
	}
	first := took[0]
	slices.Sort(took)
	fmt.Printf("event %d, %v: the first page took %v, the median %v, the p99 %v\n", e.GetId(), e.GetStatus(), first, took[150], took[296])

	req.PageSize, req.PageToken, req.Compact = 0, "", true
	began, paths, news := time.Now(), 0, 0
	for page, err := range c.Paths(ctx, req) {
		for _, p := range must(page, err).GetPaths() {
			if paths++; p.GetNewRoute() != nil {
				news++
			}
		}
	}
	fmt.Printf("streamed %d paths, %d with a new route, in %v\n", paths, news, time.Since(began))
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

package stage

import (
	"context"
	"fmt"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/speaker"
	"changewatch.dev/changewatch/internal/route/bestpath"
)

// routers are the scenario's feeds, and where the servers listen for them.
type routers struct {
	listeners []string
	speakers  *speaker.Routers
}

func (s *Stage) hasFeeds() bool {
	which := s.cfg.Scenario.Network.Feeds
	return which == scenario.OwnFeeds || which == scenario.HomeFeeds
}

// listenToRouters returns the arguments that the next server needs for that.
func (s *Stage) listenToRouters() ([]string, error) {
	if !s.hasFeeds() {
		return nil, nil
	}
	address, err := s.rig.FreeAddress()
	s.routers.listeners = append(s.routers.listeners, address)
	return []string{"--bmp-listen", address, "--bmp-sources", speaker.Sources}, err
}

// connectRouters labels each vantage point with its first router, and returns when all have sent their tables.
func (s *Stage) connectRouters(ctx context.Context) error {
	feeds := s.Net.Feeds()
	if feeds == nil {
		return nil
	}
	for _, router := range feeds.Speakers {
		for _, vp := range router.VPs {
			req := &api.SetVantagePointsRequest{Names: []string{string(s.Net.VPs[vp].Name)}, Labels: map[string]string{bestpath.Label: router.ID.String()}}
			if _, err := s.Client.SetVantagePoints(ctx, req); err != nil {
				return fmt.Errorf("naming the router of %s: %w", req.Names[0], err)
			}
		}
	}
	s.Sayf("%d routers send their tables by BMP, and have %d updates to come", len(feeds.Speakers), len(feeds.Updates))
	began := time.Now()
	var err error
	if s.routers.speakers, err = speaker.Connect(ctx, feeds, -s.cfg.Scenario.Start.Warmup, s.cfg.BMPFrom, s.routers.listeners); err != nil {
		return err
	}
	s.Sayf("the tables took %.1f s", time.Since(began).Seconds())
	return nil
}

func (r *routers) start(zero time.Time) {
	if r.speakers != nil {
		r.speakers.Start(zero)
	}
}

func (r *routers) close() {
	if r.speakers != nil {
		r.speakers.Close()
	}
}

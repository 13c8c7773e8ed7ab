package stage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/lab/network"
)

const (
	// startLabel is the label through which the first part tells the others when to start, by the cluster's clock.
	startLabel = "bench_starts"
	// loadedLabel marks the first vantage point of a part that has imported its routes.
	loadedLabel = "bench_loaded"
	// startNotice leaves every part time to see it.
	startNotice = 5 * time.Second
	// partsPatience bounds the wait for the other parts, which people start by hand.
	partsPatience = 15 * time.Minute
)

// build makes the network, and keeps the stage's part of it.
func (s *Stage) build() error {
	whole, err := network.Build(s.cfg.Scenario)
	if err != nil {
		return err
	}
	if s.Net, err = whole.Part(s.cfg.Part); err != nil {
		return err
	}
	s.Others = map[string]bool{}
	for _, vp := range whole.VPs {
		if _, own := s.Net.VPOf(vp.V4); !own {
			s.Others[string(vp.Name)] = true
		}
	}
	return nil
}

// checkEmpty refuses a cluster that has any vantage point but the other parts'.
func (s *Stage) checkEmpty(ctx context.Context) error {
	list, err := s.Client.ListVantagePoints(ctx, &api.ListVantagePointsRequest{})
	for _, vp := range list.GetVantagePoints() {
		if !s.Others[vp.Name] {
			return fmt.Errorf("the cluster has the vantage point %s already: a scenario needs an empty one, since it fills it with made-up routes", vp.Name)
		}
	}
	return err
}

// awaitLoads returns once every part has imported its routes. Imports give way to probing, so an early part's probers would starve them.
func (s *Stage) awaitLoads(ctx context.Context) error {
	if len(s.Others) == 0 {
		return nil
	}
	s.Sayf("waiting for the other parts to load")
	loaded := &api.SetVantagePointsRequest{Names: []string{string(s.Net.VPs[0].Name)}, Labels: map[string]string{loadedLabel: "yes"}}
	if _, err := s.Client.SetVantagePoints(ctx, loaded); err != nil {
		return err
	}
	return s.await(ctx, "the other parts' routes", partsPatience, func(ctx context.Context) error {
		list, err := s.Client.ListVantagePoints(ctx, &api.ListVantagePointsRequest{})
		done := slices.DeleteFunc(list.GetVantagePoints(), func(vp *api.VantagePoint) bool { return vp.Labels[loadedLabel] == "" })
		if len(done) == s.cfg.Part.Of {
			return nil
		}
		Sleep(ctx, startNotice/2) // the list is long
		return errors.Join(err, fmt.Errorf("%d of %d parts have loaded", len(done), s.cfg.Part.Of))
	})
}

// meetOthers returns at the same moment in every part, give or take the time of one call.
func (s *Stage) meetOthers(ctx context.Context) error {
	if len(s.Others) == 0 {
		return nil
	}
	s.Sayf("waiting for the other parts")
	var left time.Duration
	err := s.await(ctx, "the other parts", partsPatience, func(ctx context.Context) error {
		list, err := s.Client.ListVantagePoints(ctx, &api.ListVantagePointsRequest{})
		if err != nil {
			return err
		}
		online := 0
		for _, vp := range list.VantagePoints {
			if start, err := time.Parse(time.RFC3339, vp.Labels[startLabel]); err == nil {
				left = start.Sub(list.AsOf.AsTime())
				return nil
			} else if vp.Online {
				online++
			}
		}
		all := len(s.Net.VPs) + len(s.Others)
		if online == all && s.cfg.Part.N == 1 {
			_, err = s.Client.SetVantagePoints(ctx, &api.SetVantagePointsRequest{
				Names:  []string{string(s.Net.VPs[0].Name)},
				Labels: map[string]string{startLabel: list.AsOf.AsTime().Add(startNotice).Format(time.RFC3339Nano)},
			})
		}
		Sleep(ctx, startNotice/10) // the list is long
		return errors.Join(err, fmt.Errorf("%d of %d vantage points are online", online, all))
	})
	if err == nil && left < 0 {
		return fmt.Errorf("the other parts started %v ago, without this one", -left)
	}
	Sleep(ctx, left)
	return err
}

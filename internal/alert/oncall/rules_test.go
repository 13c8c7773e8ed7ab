package oncall

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route/cutoff"
)

// distant is a scene whose reads wait for other servers.
type distant struct{ *scene }

const roundTrip = 60 * time.Millisecond

func (s distant) CutOff(ctx context.Context, f *api.PathFilter, oneIn uint32) (cutoff.Set, error) {
	time.Sleep(roundTrip)
	return s.scene.CutOff(ctx, f, oneIn)
}

func (s distant) ListEvents(ctx context.Context, req *api.ListEventsRequest) (*api.ListEventsResponse, error) {
	time.Sleep(roundTrip)
	return s.scene.ListEvents(ctx, req)
}

func TestALookDoesNotWaitForEachRuleInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rules []alert.Rule
		for i := range 500 {
			rules = append(rules, alert.Rule{Name: fmt.Sprint("cut", i), MinUnreachable: 1}, alert.Rule{Name: fmt.Sprint("moved", i), MinPaths: 1})
		}
		s, began := newScene(t, rules...), time.Now()
		s.watcher.Host = distant{s}
		if s.run(time.Second); time.Since(began) > 50*roundTrip {
			t.Errorf("it took %d round trips", time.Since(began)/roundTrip)
		}
	})
}

// unsteady is a scene in which one vantage point's paths cannot be read.
type unsteady struct{ *scene }

func (s unsteady) CutOff(ctx context.Context, f *api.PathFilter, oneIn uint32) (cutoff.Set, error) {
	if f.GetVantagePoint() == "fra" {
		return cutoff.Set{}, host.Refuse(connect.CodeUnavailable, "its shard is electing a leader")
	}
	return s.scene.CutOff(ctx, f, oneIn)
}

func TestOneRulesFailedReadHoldsUpNoOtherAndClosesNothing(t *testing.T) {
	s := newScene(t, alert.Rule{Name: "far", VantagePoint: "fra", MinUnreachable: 5}, alert.Rule{Name: "near", VantagePoint: "ams", MinUnreachable: 1})
	s.refuse("fra", 10)
	s.run(time.Minute)
	s.watcher.Host = unsteady{s}
	s.vanish(1, 6)
	s.run(pastHold)
	s.expect("opened opened")
}

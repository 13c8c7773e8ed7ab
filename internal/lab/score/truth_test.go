package score

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/store/event"
	"changewatch.dev/changewatch/internal/store/ledger"
)

func TestPathsThatEnterOrLeaveAreLeftOut(t *testing.T) {
	set := func(dests ...uint32) network.Paths { return network.Paths{roaring.BitmapOf(dests...)} }
	// 1 stays, 2 leaves and comes back, 3 enters, 4 enters and leaves, and 9 is stale.
	truth := newTruth(set(1, 2, 9), []network.Revision{
		{At: 10 * time.Second, Affected: set(1, 3, 4, 9)},
		{At: 50 * time.Second, Affected: set(1, 2, 3, 9)},
	}, set(9), time.Hour)
	for second, want := range map[time.Duration][]uint32{9: {1, 2}, 10: {1}, 50: {1}, 129: {1}, 130: {1, 3}, 169: {1, 3}, 170: {1, 2, 3}} {
		if got := truth.at(second * time.Second).owed[0].ToArray(); !slices.Equal(got, want) {
			t.Errorf("at %d s, %v are owed, want %v", second, got, want)
		}
	}
	if truth.at(9 * time.Second).ever[0].Contains(3) {
		t.Error("a path is left out before it has entered")
	}
}

// A failed link leads paths out of a black hole, and others into it.
var overlap = sync.OnceValues(func() (*network.Network, error) {
	return build(`
seed: 105
duration: 170s
network: {routers: 600, vantage_points: 10, destinations: 1000, noise: none}
start: {stale: 0}
events:
  - {id: hole, at: 10s, kind: blackhole, size: 600}
  - {id: link, at: 30s, kind: link_down, size: 1500, converge: 2s, near: hole}
`)
})

// reporter is a product that only reports paths, in one event.
type reporter struct {
	*player
	reports func(now time.Duration) network.Paths
}

func (r reporter) News(context.Context) (events []Event, accounts []Account, _ error) {
	if r.now < r.o.At+delay {
		return nil, nil, nil
	}
	for vp, paths := range r.reports(r.now) {
		accounts = append(accounts, Account{1, 1, vp, States{ledger.InferredChanged: paths}})
	}
	return []Event{{ID: 1, Round: 1, Status: event.Open}}, accounts, nil
}

func TestTheTruthFollowsOtherEvents(t *testing.T) {
	net, err := overlap()
	if err != nil {
		t.Fatal(err)
	}
	hole, link := net.Occurrences[0], net.Occurrences[1]
	first, later := hole.Affected, net.Revisions()[0][0].Affected
	var both network.Paths
	for vp := range first {
		both = append(both, roaring.Or(first[vp], later[vp]))
	}
	if n := both.Count(); 20*first.Count() > 19*n || 20*later.Count() > 19*n {
		t.Fatalf("too few paths enter or leave: %d, then %d, and %d in all", first.Count(), later.Count(), n)
	}
	s := New(Config{}, net, nil)
	if !slices.ContainsFunc(s.occurrences[0].sample, func(p sampled) bool { return !first.Has(p.VP, int(p.Dest)) && !p.old.Equal(p.new.Route) }) {
		t.Error("no path that enters has its routes checked")
	}
	noticed, due := delay.Seconds(), link.Converged()+Checkpoint
	for _, c := range []struct {
		name    string
		follows time.Duration
		reach   float64
		frozen  bool
	}{
		{"follows at once", link.Converged(), noticed, false},
		{"follows just in time", due, noticed, false},
		{"follows too late", due + PollEvery, (due + PollEvery - hole.At).Seconds(), false},
		{"reports paths before they enter", 0, (link.Converged() - hole.At).Seconds(), false},
		{"never follows", time.Hour, 0, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			p := newPlayer(net, cheats{})
			r, _ := p.play(t, reporter{p, func(now time.Duration) network.Paths {
				if now < c.follows {
					return first
				}
				return later
			}}, true)
			if e := r.Events[0]; (c.reach > 0 || e.Reach != nil) && !is(e.Reach, c.reach) || is(e.ReachFrozen, noticed) != c.frozen {
				t.Errorf("reach_s is %s and reach_frozen_s %s", seconds(e.Reach), seconds(e.ReachFrozen))
			}
		})
	}
}

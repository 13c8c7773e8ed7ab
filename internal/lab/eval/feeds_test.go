package eval

import (
	"io"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/score"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/route/bestpath"
	"changewatch.dev/changewatch/internal/store/ledger"
	"changewatch.dev/changewatch/internal/store/routeset"
)

const fed = `
duration: 60s
budget: 20
network: {routers: 6000, vantage_points: 12, destinations: 20000, ipv6: 0.2, feeds: own, noise: {churn: 0}}
`

const newPeering = fed + `events: [{id: a, at: 5s, kind: new_peering, size: 1500, converge: 10s}]`

// playFed runs a scenario whose updates have been tampered with.
func playFed(t *testing.T, text string, upsets []Upset, tamper func(*network.Feeds)) *Run {
	t.Helper()
	net, err := network.Build(parse(t, text))
	if err != nil {
		t.Fatal(err)
	}
	run, err := Play(t.Context(), net, Config{Shards: 2, Progress: io.Discard, Upsets: upsets, tamper: tamper})
	if err != nil {
		t.Fatal(err)
	}
	if err := run.Result.Err(); err != nil {
		t.Errorf("the run failed, since %v:\n%s", err, show(run.Result))
	}
	return run
}

func reachedBy(r *score.Result, seconds float64) bool {
	return r.Events[0].Reach != nil && *r.Events[0].Reach <= seconds
}

func TestFeedsFindANewPeeringAsItConvergesAndSaySo(t *testing.T) {
	t.Parallel()
	run := playFed(t, newPeering, nil, nil)
	if !reachedBy(run.Result, 30) {
		t.Errorf("with feeds:\n%s", show(run.Result))
	}
	byBGP := 0
	for _, m := range run.cluster.members {
		for _, l := range m.state.Events() {
			for _, vp := range m.state.VPs() {
				for d := range routeset.Dests(l.Account(vp).Paths(ledger.InferredChanged)) {
					if strings.Contains(strings.Join(m.leader.Planner().Why(vp, d), " "), "BGP is the evidence") {
						byBGP++
					}
				}
			}
		}
	}
	if byBGP == 0 {
		t.Error("no answer gives BGP as its evidence")
	}
}

func TestANewLeaderFetchesWhatRoutersHaveSaid(t *testing.T) {
	t.Parallel()
	var elections []Upset
	for vp := range 12 {
		elections = append(elections, Upset{Kind: Election, VP: vp, At: 4 * time.Second, For: 20 * time.Second})
	}
	if run := playFed(t, newPeering, elections, nil); !reachedBy(run.Result, 45) {
		t.Errorf("with no leader while the routers spoke:\n%s", show(run.Result))
	}
}

// lie has each router say at a time that a part of its table has taken another way.
func lie(f *network.Feeds, at time.Duration, change func(bestpath.Way) bestpath.Way) {
	for i, s := range f.Speakers {
		f.Table(i, 0, true, func(prefixes []netip.Prefix, w bestpath.Way) {
			if !s.Down && len(w.Path) > 1 && w.Path[len(w.Path)-1]%4 == 0 {
				f.Updates = append(f.Updates, network.Update{Speaker: i, Prefixes: prefixes, Way: w}, network.Update{At: at, Speaker: i, Prefixes: prefixes, Way: change(w)})
			}
		})
	}
	slices.SortStableFunc(f.Updates, func(a, b network.Update) int { return int(a.At - b.At) })
}

func TestUpdatesThatMoveNoPacketOpenNoEvent(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(bestpath.Way) bestpath.Way{
		"withdrawn": func(bestpath.Way) bestpath.Way { return bestpath.Way{Withdrawn: true} },
		"explored":  func(w bestpath.Way) bestpath.Way { return bestpath.Way{Path: []route.ASN{7, w.Path[len(w.Path)-1]}} },
	} {
		run := playFed(t, fed+`events: [{id: a, at: 59900ms, kind: link_down, size: 100}]`, nil, func(f *network.Feeds) { lie(f, 5*time.Second, change) })
		if run.Result.ReportedEvents > 0 {
			t.Errorf("%s:\n%s", name, show(run.Result))
		}
	}
}

func TestARouterThatLiesDuringAnEventAddsNoPathToIt(t *testing.T) {
	t.Parallel()
	run := playFed(t, newPeering, nil, func(f *network.Feeds) {
		var peering []route.ASN
		for _, u := range f.Updates {
			peering = u.Way.Path[:max(len(u.Way.Path)-1, 0)]
		}
		lie(f, 30*time.Second, func(w bestpath.Way) bestpath.Way {
			return bestpath.Way{Path: append(slices.Clone(peering), w.Path[len(w.Path)-1])}
		})
	})
	if e := run.Result.Events[0]; e.Precision120 == nil || *e.Precision120 < 0.99 || e.Reach95 == nil {
		t.Error(show(run.Result))
	}
}

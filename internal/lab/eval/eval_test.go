package eval

import (
	"io"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/rival"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/score"
)

const tiny = `
duration: 90s
budget: 40
network: {routers: 3000, vantage_points: 12, destinations: 2000, ipv6: 0.2, noise: {icmp_rate: 10, churn: 5}}
events:
  - {id: link, at: 5s, kind: link_down, size: 1000, spread: wide, converge: 1s, undo_after: 55s}
`

func parse(t *testing.T, text string) scenario.Scenario {
	s, err := scenario.Parse([]byte(text), "test.yaml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// scores returns a run's scores without the times that depend on the machine.
func scores(t *testing.T, s scenario.Scenario, name string) *score.Result {
	strategy, err := rival.Named(name)
	if err != nil {
		t.Fatal(err)
	}
	net, err := network.Build(s)
	if err != nil {
		t.Fatal(err)
	}
	run, err := Play(t.Context(), net, Config{Strategy: strategy, Shards: 4, Progress: io.Discard})
	if err != nil {
		t.Fatal(err)
	}
	run.Result.Load, run.Result.Wall = 0, 0
	return run.Result
}

func show(r *score.Result) string {
	var table strings.Builder
	_ = r.WriteTable(&table)
	return table.String()
}

func TestEveryStrategyKeepsThePromisesAndScoresTheSameOnAnyCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, strategy := range rival.Names {
		runtime.GOMAXPROCS(1)
		one := scores(t, parse(t, tiny), strategy)
		runtime.GOMAXPROCS(7)
		if many := scores(t, parse(t, tiny), strategy); !reflect.DeepEqual(one, many) {
			t.Errorf("on one core:\n%s\non seven:\n%s", show(one), show(many))
		}
		var known []score.WrongAnswer
		if strategy != "changewatch" {
			// A rival takes a link's other direction or family for another event, and may never open that one.
			known = []score.WrongAnswer{"wrong_current", "false_complete", "false_stays"}
		}
		if err := one.ErrBut(known...); err != nil {
			t.Errorf("the run failed, since %v:\n%s", err, show(one))
		}
		if one.Probes == 0 || (strategy == "changewatch" || strategy == "zones") && one.Events[0].Detect == nil {
			t.Errorf("nothing happened that could have differed:\n%s", show(one))
		}
	}
}

func TestOnlyCutsOutIdleTime(t *testing.T) {
	s := parse(t, `
duration: 2000s
events:
  - {id: a, at: 100s, undo_after: 100s}
  - {id: b, at: 300s, undo_after: 100s}
  - {id: c, at: 330s, undo_after: 10s, near: b}
  - {id: d, at: 1000s, undo_after: 50s}
`)
	cut, err := Only(s, []string{"d", "c"})
	if err != nil {
		t.Fatal(err)
	}
	starts := map[string]time.Duration{}
	for _, e := range cut.Events {
		starts[e.ID] = e.At / time.Second
	}
	if want := map[string]time.Duration{"b": 20, "c": 50, "d": 185}; !reflect.DeepEqual(starts, want) || cut.Duration != 280*time.Second {
		t.Errorf("the events start at %v of %v, not at %v of 280 s", starts, cut.Duration, want)
	}
	if s.Events[1].At != 300*time.Second {
		t.Error("the original scenario was changed")
	}
	if _, err := Only(s, []string{"e"}); err == nil {
		t.Error("an unknown event was accepted")
	}
}

package plan

import (
	"fmt"
	"slices"
	"strings"
)

// Strategies lists the planner's strategies, the default first. The others are rivals to measure it against.
var Strategies = []string{"changewatch", "zones", "dtrack", "sweep"}

// ideas is a set of the parts of the method. A strategy is a choice of them.
type ideas uint32

const (
	checkFirst  ideas = 1 << iota // watch with single probes rather than traces
	watchLinks                    // spread the watch over links rather than paths
	remap                         // measure only the changed stretch of a route
	fanOut                        // probe the paths that cross a zone
	learnRates                    // rank them by measured hit rate, and trace surprises to learn new zones
	infer                         // report groups whose samples moved
	tomography                    // pool the samples of all paths through a link that none has kept
	neighbours                    // weigh the nearest samples in the route tree
	origins                       // weigh samples with the same origin AS
	follow                        // pass verdicts on origins and destinations between vantage points
	predict                       // predict routes from siblings' detours
	recheck                       // probe again what was measured while routing converged
	backOff                       // slow down at hops that ration their replies
	corrections                   // take a stale import for a correction without triage
	callRoll                      // ask each lead on paths drawn evenly from all that crossed it
	surveys                       // try each origin that has moved from every vantage point
	everything  = 1<<iota - 1
)

// Ideas names the parts that Config.Off can switch off, in the order of their bits.
var Ideas = []string{
	"check-first", "watch-links", "remap", "fan-out", "learn-rates", "infer", "tomography", "neighbours",
	"origins", "follow", "predict", "recheck", "back-off", "corrections", "roll-call", "survey",
}

func ideasOf(strategy string, off []string) (ideas, error) {
	const shared = backOff | corrections
	set, ok := map[string]ideas{
		"":            everything,
		"changewatch": everything,
		"zones":       shared | checkFirst | watchLinks | fanOut | recheck,
		"dtrack":      shared | checkFirst | watchLinks | remap,
		"sweep":       shared,
	}[strategy]
	if !ok {
		return 0, fmt.Errorf("unknown strategy %q: choose from %s", strategy, strings.Join(Strategies, ", "))
	}
	for _, name := range off {
		i := slices.Index(Ideas, name)
		if i < 0 {
			return 0, fmt.Errorf("unknown idea %q: choose from %s", name, strings.Join(Ideas, ", "))
		}
		set &^= 1 << i
	}
	return set, nil
}

func (p *Planner) uses(i ideas) bool { return p.ideas&i != 0 }

package igp

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/event"
)

// moved returns how many paths the open events have as surely moved.
func (c *court) moved() (paths int) {
	for s, n := range c.steps {
		if c.holds(s) >= 1 {
			paths += n
		}
	}
	return paths
}

func (c *court) holds(s route.Step) (share float32) {
	for _, e := range c.book.All() {
		if e.Status.Live() {
			share = max(share, e.Loss.Crossings.Share(s))
		}
	}
	return share
}

func TestLinksThatLeaveTogetherAreWeighedTogether(t *testing.T) {
	c := newCourt(core, Steps{step("a", "z"): 100})
	c.becomes(topology("ap aq yz ax=30 xz=30"))
	c.after(time.Minute)
	same(t, "paths that surely moved", c.moved(), "100")
}

func TestARepairHandsOnThePathsThatAnotherLinkKeepsAway(t *testing.T) {
	const rest = "ax=30 xz=30 ay=40 yz=40"
	c := newCourt("ap pq qz "+rest, Steps{step("a", "z"): 100})
	for _, links := range []string{"pq qz ", "pq ", ""} {
		c.becomes(topology(links+rest, "p", "q"))
		same(t, "while they fail", c.after(20*time.Minute), "[1.1 open link 100]")
	}
	c.detours = Detours{}
	c.becomes(topology("ap "+rest, "q"))
	same(t, "once the first is mended", c.after(time.Second), "[1.1 undone link 100 2.1 open link 100]")
}

func TestAnOldLossMovesNoNewStepAndNoneThatAMetricSendsItsWay(t *testing.T) {
	const rest = "ap bq qz ax=30 xz=30"
	c := newCourt("pz aq=15 "+rest, Steps{step("a", "z"): 100})
	c.becomes(topology("pz " + rest))
	c.after(time.Minute)
	c.steps[step("a", "b")] = 5
	c.becomes(topology("pz=90 " + rest))
	same(t, "events", c.after(time.Minute), "[]")
}

func TestAFlapIsOneEventWhateverItsStepsAre(t *testing.T) {
	const rest = "pz py aq=20 qz qy"
	c := newCourt("ap "+rest, nil)
	rounds := []Steps{{step("a", "z"): 100}, {step("a", "z"): 99, step("a", "y"): 1}, {step("a", "y"): 100}, {step("a", "y"): 100}}
	for _, c.steps = range rounds {
		c.becomes(topology(rest))
		c.after(20 * time.Second)
		c.becomes(topology("ap " + rest))
		c.after(5 * time.Second)
	}
	same(t, "events", c.after(0), "[1.4 undone link 100]")
	for i, steps := range rounds {
		had := crossingsOf(c.book.All()[0].Loss, i+1)
		same(t, fmt.Sprint("steps and paths of round ", i+1), fmt.Sprint(len(had), steps.taking(had)), fmt.Sprint(len(steps), 100))
	}
}

// The judge compares distances alone: a step has surely moved if its way is longer than with every link.
func TestEveryStepOnADetourIsInAnOpenEvent(t *testing.T) {
	const routers = "abcdefg"
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 0))
		var all []string
		steps := Steps{}
		for i := range routers {
			for j := range i {
				if j == i-1 || r.IntN(5) < 2 {
					all = append(all, fmt.Sprintf("%c%c=%d", routers[j], routers[i], 10+10*r.IntN(3)))
				}
				steps[step(routers[i:i+1], routers[j:j+1])] = 1
			}
		}
		c, down := newCourt(strings.Join(all, " "), steps), map[string]bool{}
		whole, story := mapOf(c.Topology), fmt.Sprint(all)
		for turn := range 26 {
			for range 1 + r.IntN(3) {
				link := all[r.IntN(len(all))]
				if down[link] || 2*(len(down)+1) > len(all) {
					delete(down, link)
				} else {
					down[link] = true
				}
			}
			if turn == 25 {
				clear(down)
			}
			up := slices.DeleteFunc(slices.Clone(all), func(l string) bool { return down[l] })
			c.becomes(topology(strings.Join(up, " "), strings.Split(routers, "")...))
			held, wait := map[route.Step]bool{}, []time.Duration{time.Second, 3 * time.Second, 6 * time.Second, 35 * time.Second}[r.IntN(4)]
			for s := range steps {
				held[s] = c.holds(s) >= 1
			}
			events, now := c.after(wait), mapOf(c.Topology)
			story += fmt.Sprint("\n", down, wait, events)
			for s := range steps {
				from, to := whole.routerOf[s.From], whole.routerOf[s.To]
				_, _, was := whole.tableOf(from, goal{router: to})
				_, _, is := now.tableOf(from, goal{router: to})
				if is > was && is != unreachable && whole.way(s).concealed && (wait > doubtedFor && c.holds(s) < 1 || held[s] && c.holds(s) == 0) {
					t.Fatalf("seed %d: no event has %v, which is on a detour: %s", seed, s, story)
				}
			}
		}
		if c.after(time.Second); slices.ContainsFunc(c.book.All(), func(e *event.Event) bool { return e.Status != event.Undone }) {
			t.Fatalf("seed %d: an event outlasts the repairs: %s", seed, story)
		}
	}
}

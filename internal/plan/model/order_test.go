package model_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"changewatch.dev/changewatch/internal/seeded"
)

const drawnPaths = 60

// drawFacts returns the facts of a noisy network, in which a link, its detour, a black hole and a policy come and go.
func drawFacts(rng *rand.Rand) (lines []string) {
	var link, detour, hole, policy bool
	for at := 1; at < 200; at += 2 {
		if rng.IntN(10) == 0 {
			cause := [...]*bool{&link, &link, &detour, &hole, &policy}[rng.IntN(5)]
			*cause = !*cause
		}
		for range rng.IntN(6) {
			n, hops := 1+rng.IntN(drawnPaths), "a b c d e"
			switch {
			case hole && n%3 == 0:
				hops = "a dark"
			case policy && n%4 == 0:
				hops = "a p * q r e"
			case link && detour:
				hops = "a b u v w d e"
			case link:
				hops = "a b x y d e"
			case rng.IntN(20) == 0:
				hops = "a b c z e"
			}
			ttl := 1 + rng.IntN(5)
			reply := strings.Fields(strings.Replace(hops, "dark", "* * * *", 1))[ttl-1]
			kinds := [...]string{fmt.Sprint("trace ", n, " ", hops), fmt.Sprint("import ", n, " ", hops), fmt.Sprint("check ", n, " ttl ", ttl, " ", reply)}
			lines = append(lines, fmt.Sprint(at, " ", kinds[min(rng.IntN(5), 2)]))
		}
	}
	return lines
}

// drawNonsense returns facts that no network would give: hops repeat, P is private, and TTLs run past the end.
func drawNonsense(rng *rand.Rand) (lines []string) {
	hop := func() string { return string("abcdexyP*"[rng.IntN(9)]) }
	for range 150 {
		at, n, hops := 1+rng.IntN(40), 1+rng.IntN(12), ""
		for range rng.IntN(7) {
			hops += hop() + " "
		}
		hops += [...]string{"", "", "", "a dark", "x dark"}[rng.IntN(5)]
		kinds := [...]string{fmt.Sprint(" trace ", n, " ", hops), fmt.Sprint(" check ", n, " ttl ", rng.IntN(9), " ", hop())}
		lines = append(lines, fmt.Sprint(at, kinds[min(rng.IntN(3), 1)]))
	}
	return lines
}

func TestNoAnswerDependsOnTheOrderOfFactsOrOnElections(t *testing.T) {
	t.Run("plausible", func(t *testing.T) { checkOrder(t, drawFacts) })
	if !testing.Short() {
		t.Run("nonsense", func(t *testing.T) { checkOrder(t, drawNonsense) })
	}
}

func checkOrder(t *testing.T, draw func(*rand.Rand) []string) {
	t.Parallel()
	withSwitches := 0
	seeded.Check(t, func(t *rapid.T) {
		rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		facts, orderly, shuffled := draw(rng), newWorld(), newWorld()
		for _, w := range []*world{orderly, shuffled} {
			w.do(fmt.Sprint("0 stored 1-", drawnPaths, " a b c d e"))
		}
		for i, j := range rng.Perm(len(facts)) {
			orderly.do(facts[i])
			shuffled.do(facts[j])
			if rng.IntN(25) == 0 {
				shuffled.Exchange(shuffled.now, shuffled.Shards[rng.IntN(shards)])
			}
			if rng.IntN(300) == 0 {
				shuffled.do("0 elect")
			}
		}
		orderly.settle()
		shuffled.settle()
		want := orderly.Board.All()
		if got := shuffled.Board.All(); !reflect.DeepEqual(got, want) {
			t.Fatalf("the boards differ: the same suspects %t, switches %t, kins %t",
				reflect.DeepEqual(got.Suspects, want.Suspects), reflect.DeepEqual(got.Switches, want.Switches), reflect.DeepEqual(got.Kins, want.Kins))
		}
		withSwitches += min(len(want.Switches), 1)
		for n := uint32(1); n <= drawnPaths; n++ {
			at := timeOf(fmt.Sprint(rng.IntN(200)))
			if got, want := shuffled.where(shuffled.follower, n, at), orderly.where(orderly.Board, n, at); got != want {
				t.Fatalf("path %d is on %s, and was on %s with the facts in order", n, got, want)
			}
		}
	})
	if withSwitches == 0 {
		t.Error("no case had a switch")
	}
}

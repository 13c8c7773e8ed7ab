// Gate shows that a change to the planner changes none of its decisions. See docs/scoring.md.
//
//	go run ./internal/lab/gate [-full] [-j N] [OLD [NEW]]
//
// It builds itself at both commits, has each build play the same cases, and compares all that the planners and the pool put out.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"os/signal"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	full   = flag.Bool("full", false, "play the full set of cases, and not only the quick one")
	jobs   = flag.Int("j", runtime.GOMAXPROCS(0), "how many cases to play at once")
	played = flag.Int("play", -1, "compare nothing: play this case, and print a hash for each second")
	shown  = flag.Int("show", math.MinInt, "with -play, print all that was put out in this second")
)

func main() {
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, "usage: gate [flags] [OLD [NEW]]\nNEW is the working tree unless a commit is named. OLD is HEAD, or its parent if nothing is uncommitted.")
		flag.PrintDefaults()
	}
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context) error {
	if *played >= 0 {
		return playOne(ctx, caseOf(*played))
	}
	if flag.NArg() > 2 || *jobs < 1 {
		return errors.New("name at most two commits, after the flags, and at least one job")
	}
	scratch, err := os.MkdirTemp("", "changewatch-gate-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	old, err := build(ctx, cmp.Or(flag.Arg(0), parent(ctx)), scratch+"/old")
	if err != nil {
		return err
	}
	next, err := build(ctx, flag.Arg(1), scratch+"/new")
	if err != nil {
		return err
	}
	cases := quickCases
	if *full {
		cases = fullCases
	}
	fmt.Printf("comparing %s with %s\n", next.name, old.name)
	if err := compare(ctx, old, next, cases, *jobs); err != nil {
		return err
	}
	fmt.Printf("equal in all %d cases\n", cases)
	return nil
}

func playOne(ctx context.Context, c trial) error {
	if *shown != math.MinInt {
		c.scenario.Duration = min(c.scenario.Duration, max(time.Duration(*shown+1)*time.Second, 0))
	}
	t, err := record(ctx, c, *shown)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(t)
}

// player is one version of the planner.
type player interface {
	// play returns a case's transcript, with the outputs of one second unless that is math.MinInt.
	play(ctx context.Context, number, second int) (*transcript, error)
}

// compare returns an error that describes the first difference that it comes upon.
func compare(ctx context.Context, old, next player, cases, jobs int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(jobs)
	for number := range cases {
		group.Go(func() error {
			a, b, err := playBoth(ctx, old, next, number, math.MinInt)
			if err != nil {
				return err
			}
			second, differ := firstDifferentSecond(a, b)
			if !differ {
				return nil
			}
			if a, b, err = playBoth(ctx, old, next, number, second); err != nil {
				return err
			}
			return fmt.Errorf("case %d differs in second %d: %s", number, second, firstDifference(a.Outputs, b.Outputs))
		})
	}
	return group.Wait()
}

func playBoth(ctx context.Context, old, next player, number, second int) (a, b *transcript, err error) {
	if a, err = old.play(ctx, number, second); err == nil {
		b, err = next.play(ctx, number, second)
	}
	return a, b, err
}

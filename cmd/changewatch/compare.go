package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"changewatch.dev/changewatch/internal/lab/builds"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/score"
	"changewatch.dev/changewatch/internal/lab/summary"
)

func init() {
	command("compare", "Lab", "Score two builds on the same drawn scenarios, and show what differs.", &compareCmd{})
}

type compareCmd struct {
	Old   string        `arg:"" help:"One build of this program."`
	New   string        `arg:"" help:"Another."`
	Shape int           `default:"60" enum:"30,60,400" help:"Draw scenarios with this many vantage points: 30, 60 or 400."`
	From  scenario.Seed `default:"2000" help:"Take the seeds of that shape from this one on."`
	Runs  int           `default:"50" help:"How many scenarios. Each has about 7 occurrences."`
	Jobs  int           `short:"j" default:"1" help:"How many run at once. Each takes 2, 4 or 26 GiB, by its shape."`
	Cache string        `type:"path" placeholder:"DIR" help:"Keep results here, and not in the user's cache directory."`
	JSON  bool          `help:"Print one JSON object instead of a table."`
}

// Validate is called by kong.
func (c *compareCmd) Validate() error {
	if c.Runs < 1 || c.Runs > 100_000 || c.Jobs < 1 {
		return errors.New("--runs must be from 1 to 100000, and --jobs at least 1")
	}
	return nil
}

func (c *compareCmd) Run(ctx context.Context) error {
	if c.Cache == "" {
		dir, err := os.UserCacheDir()
		if err != nil {
			return fmt.Errorf("give --cache: %w", err)
		}
		c.Cache = filepath.Join(dir, "changewatch", "results")
	}
	var both [2]*builds.Build
	for i, program := range []string{c.Old, c.New} {
		b, err := builds.Open(program, c.Cache)
		if err != nil {
			return err
		}
		defer b.Close()
		both[i] = b
		fmt.Fprintf(os.Stderr, "the results of %s are kept in %s\n", program, b.Results())
	}
	// One run that breaks down must not cost the scores of the others.
	pairs, failed := c.play(ctx, both)
	var before, after []*score.Result
	for pair := range slices.Chunk(pairs, 2) {
		if !slices.Contains(pair, nil) {
			before, after = append(before, pair[0]), append(after, pair[1])
		}
	}
	if len(before) == 0 {
		return failed
	}
	comparison, err := summary.Compare(before, after)
	if err != nil {
		return errors.Join(err, failed)
	}
	return errors.Join(score.Output{JSON: c.JSON}.Print(os.Stdout, comparison), failed)
}

// play returns the old and the new result of each seed in turn. That of a run which broke down is nil.
func (c *compareCmd) play(ctx context.Context, both [2]*builds.Build) ([]*score.Result, error) {
	seeds := scenario.SeedsOfShape(c.Shape, uint64(c.From), c.Runs)
	results, errs := make([]*score.Result, 2*len(seeds)), make([]error, 2*len(seeds))
	var running sync.WaitGroup
	var done atomic.Int64
	slots := make(chan struct{}, c.Jobs)
	for i := range results {
		slots <- struct{}{}
		running.Go(func() {
			defer func() { <-slots }()
			var err error
			if results[i], err = both[i%2].Score(ctx, seeds[i/2], max(runtime.GOMAXPROCS(0)/c.Jobs, 1)); err != nil {
				errs[i] = fmt.Errorf("%s, seed %d: %w", []string{c.Old, c.New}[i%2], seeds[i/2], err)
				return
			}
			fmt.Fprintf(os.Stderr, "%d of %d runs\n", done.Add(1), len(results))
		})
	}
	running.Wait()
	return results, cmp.Or(ctx.Err(), errors.Join(errs...))
}

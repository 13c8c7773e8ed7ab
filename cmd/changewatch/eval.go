package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/lab/eval"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/score"
	"changewatch.dev/changewatch/internal/lab/summary"
	"changewatch.dev/changewatch/internal/server/heap"
)

func init() {
	command("eval", "Lab", "Score a strategy on scenarios, in one process and in virtual time.", &evalCmd{})
}

// heapPerPath is about what a run takes at its peak, in bytes. Beyond mostHuge, a small machine might refuse to reserve it.
const heapPerPath, mostHuge = 160, 14 << 30

// leastSlack is how many bytes of garbage a small run may gather before it is collected.
const leastSlack = 400 << 20

type evalCmd struct {
	Files    []string       `arg:"" optional:"" help:"Scenarios to run, and .json files of saved results to count with them."`
	Seed     scenario.Seeds `placeholder:"N,N-M" help:"Run each scenario with these seeds in place of its own."`
	Draw     scenario.Seeds `placeholder:"N,N-M" help:"Also run the scenarios that draw makes from these seeds."`
	Strategy strategyFlag   `default:"changewatch" help:"changewatch, zones, dtrack or sweep."`
	Only     []string       `placeholder:"ID" help:"Keep only these events, and cut out the idle time."`
	Duration time.Duration  `placeholder:"TIME" help:"End after this long, if that is sooner."`
	Feeds    scenario.Feeds `enum:",none,own,home" default:"" placeholder:"WHICH" help:"Replace the scenario's BGP feeds: none, own or home."`
	Shards   int            `default:"16" help:"How many shards share the vantage points."`
	HopCap   int            `placeholder:"N" help:"Replace the cap on probes a second at one hop."`
	score.Output
	CPUProfile string `name:"cpuprofile" placeholder:"FILE" help:"Write a CPU profile."`
}

// Validate is called by kong.
func (c *evalCmd) Validate() error {
	switch {
	case len(c.Files)+len(c.Draw) == 0:
		return errors.New("name a scenario file, or give --draw")
	case c.Duration < 0:
		return fmt.Errorf("--duration is %v, and must be positive", c.Duration)
	}
	return nil
}

func (c *evalCmd) Run(ctx context.Context) error {
	scenarios, results, err := c.read()
	if err != nil {
		return err
	}
	if len(scenarios) != 1 && c.Plot+c.Paths+c.Progress != "" {
		return fmt.Errorf("--plot, --paths and --progress are for one run, and there are %d", len(scenarios))
	}
	paths := 0
	for _, s := range scenarios {
		paths = max(paths, s.Network.VantagePoints*s.Network.Destinations)
	}
	// Most of a large heap is tables without pointers, so collecting often costs little and saves gigabytes.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(min(max(100*leastSlack/max(paths*heapPerPath, 1), 50), 300))
	}
	heap.Advise(min(paths*heapPerPath+leastSlack, mostHuge))
	if c.CPUProfile != "" {
		file, err := os.Create(c.CPUProfile)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := pprof.StartCPUProfile(file); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	// One run that breaks down must not cost the scores of the others.
	var errs []error
	for i, s := range scenarios {
		if len(scenarios) > 1 {
			fmt.Fprintf(os.Stderr, "\nrun %d of %d\n", i+1, len(scenarios))
		}
		result, err := c.play(ctx, s)
		if result != nil {
			results = append(results, result)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%s, seed %d: %w", s.Name, s.Seed, err))
		}
		if ctx.Err() != nil {
			break
		}
	}
	switch {
	case len(results) == 1 && len(scenarios) == 1:
		errs = append(errs, c.Print(os.Stdout, results[0]))
	case len(results) > 0:
		errs = append(errs, c.Print(os.Stdout, summary.Of(results)))
	}
	return errors.Join(errs...)
}

func (c *evalCmd) play(ctx context.Context, s scenario.Scenario) (*score.Result, error) {
	began := time.Now()
	net, err := network.Build(s)
	if err != nil {
		return nil, err
	}
	introduce(os.Stderr, net)
	fmt.Fprintf(os.Stderr, "built the network in %.1f s\n", time.Since(began).Seconds())
	run, err := eval.Play(ctx, net, eval.Config{Strategy: c.Strategy.Strategy, Shards: c.Shards, HopCap: c.HopCap, Purposes: c.Explain, Progress: os.Stderr})
	if err != nil {
		return nil, err
	}
	run.Result.Wall = time.Since(began).Seconds()
	return run.Result, c.Save(ctx, run.Scorer, os.Stderr, run.Notes)
}

// read returns the scenarios to run and the saved results, so that a bad file is found before any run.
func (c *evalCmd) read() (scenarios []scenario.Scenario, saved []*score.Result, err error) {
	for _, name := range c.Files {
		if filepath.Ext(name) == ".json" {
			text, err := os.ReadFile(name)
			if err != nil {
				return nil, nil, err
			}
			runs, err := summary.Read(bytes.NewReader(text))
			if err != nil {
				return nil, nil, fmt.Errorf("%s: %w", name, err)
			}
			saved = append(saved, runs...)
			continue
		}
		s, err := scenario.Load(name)
		if err != nil {
			return nil, nil, err
		}
		if len(c.Seed) == 0 {
			scenarios = append(scenarios, s)
		}
		for _, s.Seed = range c.Seed {
			scenarios = append(scenarios, s)
		}
	}
	for _, seed := range c.Draw {
		s, err := scenario.Parse(scenario.Draw(seed), "")
		if err != nil {
			return nil, nil, err
		}
		scenarios = append(scenarios, s)
	}
	for i, s := range scenarios {
		if scenarios[i], err = c.shorten(s); err != nil {
			return nil, nil, err
		}
	}
	return scenarios, saved, nil
}

func (c *evalCmd) shorten(s scenario.Scenario) (_ scenario.Scenario, err error) {
	if len(c.Only) > 0 {
		if s, err = eval.Only(s, c.Only); err != nil {
			return s, err
		}
	}
	s.Network.Feeds = cmp.Or(c.Feeds, s.Network.Feeds)
	if c.Duration > 0 {
		s.Duration = min(s.Duration, c.Duration)
		s.Events = slices.DeleteFunc(slices.Clone(s.Events), func(e scenario.Event) bool { return e.At >= s.Duration })
	}
	return s, nil
}

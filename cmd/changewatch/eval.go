package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"time"

	"changewatch.dev/changewatch/internal/lab/eval"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/score"
)

func init() {
	command("eval", "Lab", "Score a strategy on a scenario, in one process and in virtual time.", &evalCmd{})
}

type evalCmd struct {
	Scenario string         `arg:"" help:"A scenario file."`
	Seed     *scenario.Seed `placeholder:"N" help:"Replace the scenario's seed."`
	Strategy string         `default:"changewatch" enum:"changewatch,zones,dtrack,sweep" help:"One of ${enum}."`
	Without  []string       `placeholder:"IDEA" help:"Switch off these ideas of the planner."`
	Only     []string       `placeholder:"ID" help:"Keep only these events, and cut out the idle time."`
	Duration time.Duration  `placeholder:"TIME" help:"End after this long, if that is sooner."`
	Shards   int            `default:"16" help:"How many shards share the vantage points."`
	HopCap   int            `placeholder:"N" help:"Replace the cap on probes a second at one hop."`
	score.Output
	CPUProfile string `name:"cpuprofile" placeholder:"FILE" help:"Write a CPU profile."`
}

func (c *evalCmd) Run(ctx context.Context) error {
	s, err := c.scenario()
	if err != nil {
		return err
	}
	// Most of the heap is tables without pointers, so collecting often costs little and saves gigabytes.
	debug.SetGCPercent(50)
	began := time.Now()
	net, err := network.Build(s)
	if err != nil {
		return err
	}
	introduce(os.Stderr, net)
	fmt.Fprintf(os.Stderr, "built the network in %.1f s\n", time.Since(began).Seconds())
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
	run, err := eval.Play(ctx, net, eval.Config{Strategy: c.Strategy, Without: c.Without, Shards: c.Shards, HopCap: c.HopCap, Purposes: c.Explain, Progress: os.Stderr})
	if err != nil {
		return err
	}
	run.Result.Wall = time.Since(began).Seconds()
	return errors.Join(c.Save(ctx, run.Scorer, os.Stderr, run.Notes), c.Print(os.Stdout, run.Result))
}

func (c *evalCmd) scenario() (scenario.Scenario, error) {
	s, err := scenario.Load(c.Scenario)
	if err != nil {
		return s, err
	}
	if c.Seed != nil {
		s.Seed = uint64(*c.Seed)
	}
	if len(c.Only) > 0 {
		if s, err = eval.Only(s, c.Only); err != nil {
			return s, err
		}
	}
	if c.Duration < 0 {
		return s, fmt.Errorf("--duration is %v, and must be positive", c.Duration)
	}
	if c.Duration > 0 {
		s.Duration = min(s.Duration, c.Duration)
		s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return e.At >= s.Duration })
	}
	return s, nil
}

package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"changewatch.dev/changewatch/internal/lab/scenario"
	"changewatch.dev/changewatch/internal/lab/stage"
)

// stageFlags are the flags of the commands that start a cluster of their own.
type stageFlags struct {
	Seed     *scenario.Seed `placeholder:"N" help:"Use this seed instead of the scenario's."`
	Strategy string         `xor:"servers" placeholder:"NAME" help:"changewatch (the default), zones, dtrack or sweep."`
	Shards   int            `xor:"shards" placeholder:"N" help:"How many shards the cluster has, if not 16."`
	Keep     string         `type:"path" placeholder:"DIR" help:"Leave every process's log and data in this new directory."`
}

// with runs a scenario in a directory that lasts only as long, unless it is to be kept.
func (f stageFlags) with(file string, run func(stage.Config) error) (err error) {
	cfg := stage.Config{File: file, Dir: f.Keep, Progress: os.Stderr}
	if cfg.Scenario, err = scenario.Load(file); err != nil {
		return err
	}
	if f.Seed != nil {
		cfg.Scenario.Seed = uint64(*f.Seed)
	}
	if f.Strategy != "" {
		cfg.ServerArgs = []string{"--strategy", f.Strategy}
	}
	if f.Shards != 0 {
		cfg.ServerArgs = append(cfg.ServerArgs, "--shards", strconv.Itoa(f.Shards))
	}
	if cfg.Binary, err = os.Executable(); err != nil {
		return err
	}
	if f.Keep != "" {
		if err := os.Mkdir(f.Keep, 0o755); err != nil {
			return fmt.Errorf("--keep: %w", err)
		}
		return run(cfg)
	}
	if cfg.Dir, err = os.MkdirTemp("", "changewatch-"); err != nil {
		return err
	}
	return errors.Join(run(cfg), os.RemoveAll(cfg.Dir))
}

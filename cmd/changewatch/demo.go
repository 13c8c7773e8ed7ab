package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"changewatch.dev/changewatch/internal/lab/demo"
	"changewatch.dev/changewatch/internal/lab/stage"
)

func init() {
	command("demo", "Lab", "Watch a real cluster find an event in a simulated network.", &demoCmd{})
}

type demoCmd struct {
	File string `arg:"" optional:"" name:"scenario" help:"A scenario to play instead of the built-in one."`
	Exit bool   `help:"End when the scenario does."`
	Port uint16 `placeholder:"N" help:"Serve on this port of 127.0.0.1 and the next ones, one for each server. Otherwise free ones are picked."`
	stageFlags
}

func (c *demoCmd) Run(ctx context.Context) error {
	if c.File != "" {
		return c.play(ctx, c.File)
	}
	// The simulator is a process of its own, and reads its scenario from a file.
	dir, err := os.MkdirTemp("", "changewatch-")
	if err != nil {
		return err
	}
	file := filepath.Join(dir, "demo.yaml")
	if err = os.WriteFile(file, demo.Scenario, 0o644); err == nil {
		err = c.play(ctx, file)
	}
	return errors.Join(err, os.RemoveAll(dir))
}

func (c *demoCmd) play(ctx context.Context, file string) error {
	return c.with(file, func(cfg stage.Config) error {
		cfg.Progress = os.Stdout
		return demo.Run(ctx, cfg, demo.Options{Program: cfg.Binary, Exit: c.Exit, Port: c.Port})
	})
}

package main

import (
	"os"

	"changewatch.dev/changewatch/internal/lab/scenario"
)

func init() {
	command("draw", "Lab", "Print a scenario of six overlapping events, drawn from a seed.", &drawCmd{})
}

type drawCmd struct {
	Seed scenario.Seed `arg:"" help:"Any 64-bit value."`
}

func (c *drawCmd) Run() error {
	_, err := os.Stdout.Write(scenario.Draw(uint64(c.Seed)))
	return err
}

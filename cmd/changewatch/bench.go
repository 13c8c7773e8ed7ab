package main

import (
	"context"
	"errors"
	"os"

	"changewatch.dev/changewatch/internal/lab/bench"
	"changewatch.dev/changewatch/internal/lab/network"
	"changewatch.dev/changewatch/internal/lab/score"
	"changewatch.dev/changewatch/internal/lab/stage"
)

func init() { command("bench", "Lab", "Run a scenario on a real cluster, and score it.", &benchCmd{}) }

type benchCmd struct {
	File    string       `arg:"" help:"The scenario."`
	Servers []string     `xor:"servers,shards" placeholder:"HOST:PORT" help:"Use this running, empty cluster. Faults on its servers are then up to you."`
	Part    network.Part `placeholder:"N/OF" help:"Run only this share of the vantage points, such as 2/10. Start the other parts on other machines, with the same --servers."`
	credentials
	stageFlags
	score.Output
}

// Validate is called by kong.
func (c *benchCmd) Validate() error {
	if !c.Part.Whole() && len(c.Servers) == 0 {
		return errors.New("--part needs --servers, the cluster that all the parts share")
	}
	return nil
}

func (c *benchCmd) Run(ctx context.Context) error {
	return c.with(c.File, func(cfg stage.Config) (err error) {
		if cfg.Servers, cfg.Part = c.Servers, c.Part; len(c.Servers) > 0 {
			if cfg.Token, err = c.token(c.Servers); err != nil {
				return err
			}
		}
		result, err := bench.Run(ctx, cfg, c.Output)
		if err != nil {
			return err
		}
		return c.Print(os.Stdout, result)
	})
}

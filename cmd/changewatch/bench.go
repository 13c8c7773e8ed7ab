package main

import (
	"context"
	"errors"
	"net/netip"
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
	BMP     []string     `name:"bmp" placeholder:"HOST:PORT" help:"Where those servers listen for BMP, if the scenario has feeds."`
	BMPFrom []netip.Addr `name:"bmp-from" placeholder:"ADDRESS" help:"This machine's addresses for the routers to connect from, if not loopback. A server takes 16 from each."`
	credentials
	stageFlags
	score.Output
}

// Validate is called by kong.
func (c *benchCmd) Validate() error {
	if !c.Part.Whole() && len(c.Servers) == 0 {
		return errors.New("--part needs --servers, the cluster that all the parts share")
	}
	if len(c.BMP)+len(c.BMPFrom) > 0 && len(c.Servers) == 0 {
		return errors.New("--bmp and --bmp-from go with --servers")
	}
	return nil
}

func (c *benchCmd) Run(ctx context.Context) error {
	return c.with(c.File, func(cfg stage.Config) (err error) {
		cfg.BMP, cfg.BMPFrom = c.BMP, c.BMPFrom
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

package main

import (
	"context"

	"changewatch.dev/changewatch/api"
)

func init() {
	command("pause", "Operate", "Stop probing, everywhere or at the named vantage points.", &pauseCmd{paused: true})
	command("resume", "Operate", "Probe again, everywhere or at the named vantage points.", &pauseCmd{})
}

type pauseCmd struct {
	remote
	VPs []string `arg:"" optional:"" name:"vp" sep:"none" help:"Vantage points."`
	vpSelector
	paused bool
}

func (c *pauseCmd) Run(ctx context.Context) error {
	text := say("Resumed.")
	if c.paused {
		text = say("Paused.")
	}
	return answer(ctx, &c.remote, c.api.SetPaused, &api.SetPausedRequest{Paused: c.paused, VantagePoints: c.VPs, VantagePointLabels: c.VPLabel}, text)
}

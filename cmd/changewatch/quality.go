package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() {
	command("quality", "Ask", "Show delay and loss by link or label: the last minute's worst, or one's history.", &qualityCmd{})
}

type qualityCmd struct {
	remote
	By    string `default:"link" enum:"link,label" help:"Rank by link or label."`
	Hop   string `xor:"one" aliases:"router,port" help:"The history of a link, by an address or interface at either end; or of a router's links."`
	Label string `xor:"one" help:"The history of the destinations with this label." placeholder:"KEY=VALUE"`
	period
	Top uint32 `help:"How many to rank." default:"20"`
}

func (c *qualityCmd) Run(ctx context.Context) error {
	req := &api.GetQualityRequest{Hop: c.Hop, Label: c.Label, ByLabel: c.By == "label", Since: c.Since.stamp, Until: c.Until.stamp, Top: c.Top}
	return answer(ctx, &c.remote, c.api.GetQuality, req, show.Quality)
}

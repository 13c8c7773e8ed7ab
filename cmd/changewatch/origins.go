package main

import (
	"context"

	"changewatch.dev/changewatch/internal/server/listsync"
)

func init() {
	command("origins", "Operate", "Load the table that names the AS of each address.", &originsCmd{})
}

type originsCmd struct {
	remote
	File string `arg:"" help:"A CAIDA, pyasn or MaxMind prefix-to-AS table; - for standard input. It replaces the last one."`
}

func (c *originsCmd) Run(ctx context.Context) error {
	req, err := listsync.Origins(c.File)
	if err != nil {
		return err
	}
	return answer(ctx, &c.remote, c.api.SetOrigins, req, say("Prefixes loaded: %d.", len(req.GetOrigins())))
}

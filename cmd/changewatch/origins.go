package main

import (
	"context"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/lists"
)

func init() {
	command("origins", "Operate", "Load the table that names the AS of each address.", &originsCmd{})
}

type originsCmd struct {
	remote
	File string `arg:"" help:"A CAIDA, pyasn or MaxMind prefix-to-AS table; - for standard input. It replaces the last one."`
}

func (c *originsCmd) Run(ctx context.Context) error {
	table, err := lists.Origins(c.File)
	if err != nil {
		return err
	}
	req := &api.SetOriginsRequest{}
	for prefix, origin := range table.All() {
		req.Origins = append(req.Origins, &api.Origin{Prefix: prefix.String(), Asn: uint32(origin)})
	}
	return answer(ctx, &c.remote, c.api.SetOrigins, req, say("Prefixes loaded: %d.", table.Len()))
}

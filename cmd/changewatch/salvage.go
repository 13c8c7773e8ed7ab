package main

import (
	"io"
	"log/slog"

	"changewatch.dev/changewatch/internal/server"
)

func init() {
	command("salvage", "Operate", "Make a backup from one stopped server's directory, when most servers are lost for good.", &salvageCmd{})
}

type salvageCmd struct {
	Data string `required:"" placeholder:"DIR" help:"The stopped server's data directory. The backup lacks whatever only other servers had."`
	File string `arg:"" help:"The file to write; - for standard output."`
}

func (c *salvageCmd) Run() error {
	return writeFile(c.File, func(w io.Writer) error { return server.Salvage(c.Data, slog.Default(), w) })
}

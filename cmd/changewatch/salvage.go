package main

import (
	"cmp"
	"errors"
	"io"
	"log/slog"

	"changewatch.dev/changewatch/internal/replica"
	"changewatch.dev/changewatch/internal/server"
)

func init() {
	command("salvage", "Operate", "Make a backup from stopped servers' directories, when most servers are lost for good.", &salvageCmd{})
}

type salvageCmd struct {
	Data []string `required:"" sep:"none" placeholder:"DIR" help:"A stopped server's data directory. Repeat it for each that is left: the backup lacks whatever only other servers had."`
	File string   `arg:"" help:"The file to write; - for standard output."`
}

func (c *salvageCmd) Run() error {
	var shortfall error
	err := writeFile(c.File, func(w io.Writer) error {
		err := server.Salvage(c.Data, slog.Default(), w)
		if errors.Is(err, replica.ErrOnlyCatalog) { // a failure, but the file is worth keeping
			shortfall, err = err, nil
		}
		return err
	})
	return cmp.Or(err, shortfall)
}

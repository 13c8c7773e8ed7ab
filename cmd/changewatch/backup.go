package main

import (
	"bufio"
	"context"
	"fmt"
	"io"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/formats/input"
	"changewatch.dev/changewatch/internal/server"
)

func init() {
	command("backup", "Operate", "Write all of a running cluster's data to a file.", &backupCmd{})
	command("restore", "Operate", "Fill a server's empty directory from a backup, to found a new cluster.", &restoreCmd{})
}

type backupCmd struct {
	remote
	File string `arg:"" help:"The file to write; - for standard output."`
}

func (c *backupCmd) Run(ctx context.Context) error {
	return writeFile(c.File, func(w io.Writer) error {
		stream, err := c.api.Backup(ctx, &api.BackupRequest{})
		if err != nil {
			return err
		}
		defer stream.Close()
		for stream.Receive() {
			if _, err := w.Write(stream.Msg().GetData()); err != nil {
				return err
			}
		}
		return stream.Err()
	})
}

type restoreCmd struct {
	clusterFlags
	File string `arg:"" help:"The backup; - for standard input."`
}

func (c *restoreCmd) Run() error {
	file, name, err := input.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := server.Restore(c.config(), bufio.NewReader(file)); err != nil {
		return fmt.Errorf("restoring %s: %w", name, err)
	}
	fmt.Println("Restored. Start the server with the same flags; the other peers may start empty.")
	return nil
}

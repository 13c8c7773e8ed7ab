package main

import (
	"bufio"
	"context"
	"fmt"
	"io"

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
	return c.api.TakeBackup(ctx, replaceable(c.File), func(write func(io.Writer) error) error { return writeFile(c.File, write) })
}

type restoreCmd struct {
	clusterFlags
	// This spares enrolling every prober again. It is off since a backup cannot know what was revoked later, so give it only if
	// you know. See journal/bugs/k015-restore-revives-credentials.md.
	KeepCredentials bool   `help:"Leave the backup's tokens and enrolled probers in force, even any that were revoked after it was made."`
	File            string `arg:"" help:"The backup; - for standard input."`
}

func (c *restoreCmd) Run() error {
	file, name, err := input.Open(c.File)
	if err != nil {
		return err
	}
	defer file.Close()
	cfg := c.config()
	cfg.KeepCredentials = c.KeepCredentials
	if err := server.Restore(cfg, bufio.NewReader(file)); err != nil {
		return fmt.Errorf("restoring %s: %w", name, err)
	}
	fmt.Println("Restored. Start the server with the same flags; the other peers must start empty.")
	fmt.Println("First stop any server that is left of the lost cluster: if this one finds it working, it only answers reads. Probing goes on within 10 s, with the backup's destinations. " +
		"Exclusions, pauses and lower budgets made since come back only if a prober remembers them: check `changewatch status`.")
	if c.ClusterKey != "" && !c.KeepCredentials {
		fmt.Println("Earlier tokens and enrolments have ended. Make an admin token with `changewatch tokens create NAME --role admin --cluster-key FILE`, and restart the probers with a new join token.")
	}
	return nil
}

package main

import (
	"context"
	"fmt"
	"os"

	"changewatch.dev/changewatch/internal/lab/netns"
)

func init() {
	command("netlab", "Lab", "Check a cluster against Linux routers and scamper, in network namespaces. Needs root.", &netlabCmd{})
}

type netlabCmd struct {
	Keep bool `help:"Keep the logs and captures even if all is well."`
}

func (c *netlabCmd) Run(ctx context.Context) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "changewatch-netlab-")
	if err != nil {
		return err
	}
	err = netns.Run(ctx, binary, dir, os.Stdout)
	if err == nil && !c.Keep {
		return os.RemoveAll(dir)
	}
	if empty := os.Remove(dir) == nil; !empty {
		fmt.Println("Logs and captures are in", dir)
	}
	return err
}

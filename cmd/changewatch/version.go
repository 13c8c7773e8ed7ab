package main

import (
	"fmt"
	"runtime"

	"github.com/alecthomas/kong"

	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server"
)

func init() {
	version := fmt.Sprintf("changewatch %s (protocol %d, %s, %s/%s)", server.Version(), probe.Version, runtime.Version(), runtime.GOOS, runtime.GOARCH)
	commands = append(commands, kong.Vars{"version": version}, kong.Embed(&struct {
		Version kong.VersionFlag `help:"Print the version."`
	}{}))
}

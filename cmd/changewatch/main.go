// Changewatch finds every network path that a routing event moved.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands collects the subcommands. Each file of this package adds its own.
var commands []kong.Option

// command registers cmd, a kong command with a Run method that may take a context.Context.
func command(name, group, help string, cmd any) {
	commands = append(commands, kong.DynamicCommand(name, help, group, cmd))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cli := kong.Parse(&struct{}{}, append(commands,
		kong.Name("changewatch"),
		kong.Description("Changewatch finds every network path that a routing event moved."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	cli.FatalIfErrorf(cli.Run())
}

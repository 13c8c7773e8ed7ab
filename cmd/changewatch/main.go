// Changewatch finds every network path that a routing event moved.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"connectrpc.com/connect"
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
	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	cli := kong.Parse(&struct{}{}, append(commands,
		kong.Name("changewatch"),
		kong.Description("Changewatch finds every network path that a routing event moved. To see it at work, run: changewatch demo"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	err := cli.Run()
	if errors.Is(err, syscall.ECONNREFUSED) && connect.CodeOf(err) == connect.CodeUnavailable {
		err = fmt.Errorf("%w; start a server there, or name yours in --servers or CHANGEWATCH_SERVERS", err)
	}
	cli.FatalIfErrorf(err)
}

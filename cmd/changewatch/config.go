package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/alecthomas/kong"

	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/prober/probe"
	"changewatch.dev/changewatch/internal/server/config"
	"changewatch.dev/changewatch/internal/server/listsync"
	"changewatch.dev/changewatch/internal/server/logs"
	"changewatch.dev/changewatch/internal/store/watchlist"
)

func init() { command("config", "Operate", "Check a configuration file.", &configCmd{}) }

// settings lets a command take its flags from a file and the environment.
type settings struct {
	Config string `config:"-" env:"CHANGEWATCH_CONFIG" placeholder:"FILE" help:"A YAML file of settings. Flags come first, then CHANGEWATCH_NAME_OF_FLAG, then this."`

	file *config.File
}

func loadConfig(path string) (*config.File, error) {
	return config.Load(path, config.FlagsOf(&serverCmd{}), config.FlagsOf(&proberCmd{}))
}

// resolve is for a command's BeforeResolve, which kong calls once the command line is read.
func (s *settings) resolve(ctx *kong.Context, section func(*config.File) config.Section) (err error) {
	for _, flag := range ctx.Flags() {
		if flag.Name == "config" {
			s.file, err = loadConfig(ctx.FlagValue(flag).(string))
		}
	}
	if err == nil {
		ctx.AddResolver(section(s.file).Resolver())
	}
	return err
}

type logFlags struct {
	LogLevel  slog.Level `group:"Log" default:"info" placeholder:"LEVEL" help:"debug, info (the default), warn or error."`
	LogFormat string     `group:"Log" default:"text" enum:"text,json" help:"text or json."`
}

// log returns the process's logger, which libraries then use too.
func (f logFlags) log() *slog.Logger {
	slog.SetDefault(logs.New(os.Stderr, f.LogLevel, f.LogFormat == "json"))
	return slog.Default()
}

type configCmd struct {
	Check checkConfigCmd `cmd:"" help:"Read a file and all that it names, as a server or prober would, and start nothing."`
}

type checkConfigCmd struct {
	File string `arg:"" env:"CHANGEWATCH_CONFIG" help:"The file."`
}

func (c *checkConfigCmd) Run() error {
	file, err := loadConfig(c.File)
	if err != nil {
		return err
	}
	lists, err := file.ReadAll()
	if err != nil {
		return err
	}
	server := &serverCmd{}
	if len(file.Server) > 0 {
		if err = c.parse(server); err == nil {
			err = server.serverConfig().Check()
		}
		if err != nil {
			return fmt.Errorf("%s: server: %w", c.File, err)
		}
	}
	if prober := (&proberCmd{}); len(file.Prober) > 0 {
		if err = c.parse(prober); err == nil {
			_, err = prober.source()
		}
		if err != nil {
			return fmt.Errorf("%s: prober: %w", c.File, err)
		}
	}
	for _, list := range lists {
		fmt.Printf("%s: %d\n", list.Kind, list.Size)
		for _, warning := range list.Warnings {
			fmt.Fprintln(os.Stderr, "Warning:", warning)
		}
	}
	if file.Lists.Watchlist != "" {
		tellReserved(file.Lists.Watchlist, lists, cmp.Or(server.Budget, probe.DefaultBudget))
	}
	for _, rule := range file.Alerts.Rules {
		if slices.ContainsFunc(lists, func(l listsync.List) bool { return l.Lacks(rule.Labels) }) {
			fmt.Fprintf(os.Stderr, "Warning: no row of %s has the labels of alert rule %q.\n", file.Lists.Destinations, rule.Name)
		}
	}
	fmt.Printf("%s is good.\n", c.File)
	return nil
}

// tellReserved says what the watchlist costs for the listed destinations. Only the cluster can refuse it, since it may have others, and other budgets.
func tellReserved(path string, lists []listsync.List, budget int) {
	dests, probes := listsync.Reserved(lists)
	share := probes / float64(budget)
	cost := fmt.Sprintf("intervals of %s in `lists` reserve %.1f probes a second, which is %.1f%% of a budget of %d", show.Count(dests, "destination"), probes, 100*share, budget)
	if share > watchlist.MostShare {
		fmt.Fprintf(os.Stderr, "Warning: %s: the %s, and only %.0f%% can be reserved. The cluster refuses it unless its budgets are higher.\n", path, cost, 100*watchlist.MostShare)
		return
	}
	fmt.Printf("The %s.\n", cost)
}

func (c *checkConfigCmd) parse(command any) error {
	_, err := kong.Must(command).Parse([]string{"--config=" + c.File})
	return err
}

package main

import (
	"fmt"
	"log/slog"
	"os"
	"slices"

	"github.com/alecthomas/kong"

	"changewatch.dev/changewatch/internal/server/config"
	"changewatch.dev/changewatch/internal/server/listsync"
	"changewatch.dev/changewatch/internal/server/logs"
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
	if server := (&serverCmd{}); len(file.Server) > 0 {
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
	for _, rule := range file.Alerts.Rules {
		if slices.ContainsFunc(lists, func(l listsync.List) bool { return l.Lacks(rule.Labels) }) {
			fmt.Fprintf(os.Stderr, "Warning: no row of %s has the labels of alert rule %q.\n", file.Lists.Destinations, rule.Name)
		}
	}
	fmt.Printf("%s is good.\n", c.File)
	return nil
}

func (c *checkConfigCmd) parse(command any) error {
	_, err := kong.Must(command).Parse([]string{"--config=" + c.File})
	return err
}

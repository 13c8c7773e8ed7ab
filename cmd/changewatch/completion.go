package main

import (
	"fmt"

	"github.com/alecthomas/kong"
	"github.com/willabides/kongplete"
)

func init() {
	command("completion", "Operate", "Print what makes a shell complete commands and flags.", &completionCmd{})
	// The shell runs the program with COMP_LINE set, and then this prints the choices and exits.
	commands = append(commands, kong.PostBuild(func(k *kong.Kong) error {
		kongplete.Complete(k)
		return nil
	}))
}

type completionCmd struct {
	Shell string `arg:"" enum:"bash,zsh,fish" help:"bash, zsh or fish."`
}

// Each falls back on the names of files.
var completions = map[string]string{
	"bash": "complete -o default -C changewatch changewatch",
	"zsh": `(( $+functions[compdef] )) || { autoload -U compinit && compinit -i }
autoload -U +X bashcompinit && bashcompinit
complete -o default -C changewatch changewatch`,
	"fish": "complete -c changewatch -a '(COMP_LINE=(commandline -cp) changewatch)'",
}

func (c *completionCmd) Run() error {
	_, err := fmt.Println(completions[c.Shell])
	return err
}

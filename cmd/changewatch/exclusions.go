package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/listsync"
)

func init() {
	command("exclusions", "Operate", "List, add and remove the networks that must get no probe.",
		&exclusionsCmd{Remove: editExclusionsCmd{remove: true}})
}

type exclusionsCmd struct {
	List   listExclusionsCmd `cmd:"" default:"withargs" help:"List the exclusions."`
	Add    editExclusionsCmd `cmd:"" help:"Exclude addresses or prefixes, at once."`
	Remove editExclusionsCmd `cmd:"" help:"Remove exclusions, named as the list shows them."`
}

type listExclusionsCmd struct{ remote }

func (c *listExclusionsCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.ListExclusions, &api.ListExclusionsRequest{}, printExclusions)
}

func printExclusions(w io.Writer, list *api.ListExclusionsResponse) {
	for _, prefix := range list.GetPrefixes() {
		fmt.Fprintln(w, prefix)
	}
}

type editExclusionsCmd struct {
	remote
	Prefixes []string `arg:"" optional:"" name:"prefix" help:"Addresses or prefixes."`
	File     string   `help:"A file of them, one a line or as CSV; - for standard input."`
	remove   bool
}

func (c *editExclusionsCmd) Run(ctx context.Context) error {
	if c.File == "" && len(c.Prefixes) == 0 {
		return errors.New("name some prefixes, or a --file")
	}
	if c.File != "" {
		list, err := listsync.Exclusions(c.File)
		if err != nil {
			return err
		}
		c.Prefixes = append(c.Prefixes, list.GetAdd()...)
	}
	req := &api.UpdateExclusionsRequest{Add: c.Prefixes}
	if c.remove {
		req = &api.UpdateExclusionsRequest{Remove: c.Prefixes}
	}
	return answer(ctx, &c.remote, c.api.UpdateExclusions, req, say("Saved."))
}

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"

	"github.com/gaissmai/bart"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/server/listsync"
	"changewatch.dev/changewatch/internal/server/wire"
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
	list, err := c.api.Exclusions(ctx)
	if err != nil {
		return err
	}
	return report(&c.remote, list, printExclusions)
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
	if c.remove {
		return c.lift(ctx)
	}
	return answer(ctx, &c.remote, c.api.UpdateExclusions, &api.UpdateExclusionsRequest{Add: c.Prefixes}, say("Saved."))
}

// lift removes all the prefixes or none. The API takes one that is not listed, so that a call can be sent again.
func (c *editExclusionsCmd) lift(ctx context.Context) error {
	list, err := c.api.Exclusions(ctx)
	if err != nil {
		return err
	}
	var listed, left bart.Lite
	for _, text := range list.GetPrefixes() {
		prefix, _ := wire.ParsePrefix(text)
		listed.Insert(prefix)
		left.Insert(prefix)
	}
	prefixes := make([]netip.Prefix, len(c.Prefixes))
	for i, text := range c.Prefixes {
		if prefixes[i], err = wire.ParsePrefix(text); err != nil {
			return err
		}
		if wider, covered := listed.LookupPrefixLPM(prefixes[i]); !covered {
			return fmt.Errorf("%s is not among the exclusions, so nothing was removed", text)
		} else if wider != prefixes[i] {
			return fmt.Errorf("%s is not listed itself, but as part of %s, so nothing was removed", text, wider)
		}
		left.Delete(prefixes[i])
	}
	done := "Saved."
	for _, prefix := range prefixes {
		if wider, covered := left.LookupPrefixLPM(prefix); covered {
			done += fmt.Sprintf("\n%s is still excluded, as part of %s.", prefix, wider)
		}
	}
	return answer(ctx, &c.remote, c.api.UpdateExclusions, &api.UpdateExclusionsRequest{Remove: c.Prefixes}, say("%s", done))
}

package main

import (
	"context"

	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/server/listsync"
)

func init() {
	command("inventory", "Operate", "Load or search the table that names your routers' addresses.", &inventoryCmd{})
}

type inventoryCmd struct {
	List listInventoryCmd `cmd:"" default:"withargs" help:"List the named addresses."`
	Load loadInventoryCmd `cmd:"" help:"Replace the table."`
}

type listInventoryCmd struct {
	remote
	Search string `help:"Only those whose router, interface or site holds this."`
}

func (c *listInventoryCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.Inventory, c.Search, show.Inventory)
}

type loadInventoryCmd struct {
	remote
	File string `arg:"" help:"A CSV of address, router, interface and site; - for standard input."`
}

func (c *loadInventoryCmd) Run(ctx context.Context) error {
	req, err := listsync.Inventory(c.File)
	if err != nil {
		return err
	}
	return answer(ctx, &c.remote, c.api.SetInventory, req, say("Addresses named: %d.", len(req.GetInterfaces())))
}

package main

import (
	"context"
	"errors"

	"changewatch.dev/changewatch/api"
)

func init() {
	command("hint", "Operate", "Say that a link, hop, AS or prefix may have changed, to have it probed at once.", &hintCmd{})
}

type hintCmd struct {
	remote
	Link   []string `xor:"subject" required:"" help:"The two ends of a link." placeholder:"HOP,HOP"`
	Hop    string   `xor:"subject" required:"" help:"A hop's address, or a router or interface of the inventory."`
	AS     asNumber `xor:"subject" required:"" name:"as" help:"An AS number."`
	Prefix string   `xor:"subject" required:"" help:"A range of destinations."`
}

func (c *hintCmd) Run(ctx context.Context) error {
	req := &api.HintRequest{Hops: c.Link, Asn: uint32(c.AS), Prefix: c.Prefix}
	if c.Link != nil && len(c.Link) != 2 {
		return errors.New("--link takes two addresses or names with a comma between")
	}
	if c.Hop != "" {
		req.Hops = []string{c.Hop}
	}
	return answer(ctx, &c.remote, c.api.Hint, req, say("Probing it now. An event opens only if the probes agree."))
}

package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() {
	command("tokens", "Operate", "List, make and revoke tokens.", &tokensCmd{})
}

type tokensCmd struct {
	List   listTokensCmd  `cmd:"" default:"withargs" help:"List the tokens."`
	Create createTokenCmd `cmd:"" help:"Make a token. It is shown only this once."`
	Revoke revokeTokenCmd `cmd:"" help:"Revoke a token. Probers that it enrolled stay."`
}

type listTokensCmd struct{ remote }

func (c *listTokensCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.ListCredentials, &api.ListCredentialsRequest{}, show.Tokens)
}

type createTokenCmd struct {
	remote
	Name     string        `arg:"" help:"Who or what it is for."`
	Role     string        `default:"read" enum:"read,operator,admin,join" help:"read; operator, to also trace, hint and plan maintenance; admin; or join, to enrol probers."`
	Lifetime time.Duration `help:"How long it lasts, such as 720h. By default an hour for a join token, and for ever for others."`
	VP       []string      `name:"vp" help:"Let a join token enrol only these vantage points, and replace their probers."`
	// This lets a wiped prober enrol again unattended. It is off since a leaked one works until it is revoked, so use it only where
	// probers lose their directories, as pods do. See journal/independent-check.md.
	Standing bool   `help:"Make a join token for one --vp that does not expire, so that its prober can come back after losing its directory."`
	Output   string `short:"o" default:"-" placeholder:"FILE" help:"Write it to a file that only you can read."`
}

func (c *createTokenCmd) Run(ctx context.Context) error {
	roles, err := enums[api.Role]("--role", []string{c.Role})
	if err != nil {
		return err
	}
	req := &api.CreateTokenRequest{Name: c.Name, Role: roles[0], Lifetime: durationpb.New(c.Lifetime), VantagePoints: c.VP, Standing: c.Standing, RequestId: rand.Text()}
	// The file is opened first, so that no token is made that cannot be kept.
	made := false
	err = writeFile(c.Output, func(w io.Writer) error {
		res, err := c.api.CreateToken(ctx, req)
		if err != nil {
			return err
		}
		if made = true; c.JSON {
			return show.JSON(w, res)
		}
		if expires := res.GetToken().GetExpiresAt(); expires != nil {
			fmt.Fprintf(os.Stderr, "It expires at %s.\n", show.When(expires))
		}
		_, err = fmt.Fprintln(w, res.GetSecret())
		return err
	})
	if err == nil || !made {
		return err
	}
	if _, failed := c.api.RevokeToken(ctx, &api.RevokeRequest{Name: c.Name}); failed != nil {
		return fmt.Errorf("%w, and the token %q is still valid, so revoke it: %w", err, c.Name, failed)
	}
	return fmt.Errorf("%w, so the token has been revoked", err)
}

type revokeTokenCmd struct {
	remote
	Name string `arg:"" help:"Its name, as the list shows it."`
}

func (c *revokeTokenCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.RevokeToken, &api.RevokeRequest{Name: c.Name}, say("Revoked."))
}

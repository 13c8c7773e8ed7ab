package main

import (
	"context"
	"fmt"
	"io"
	"os"

	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/show"
)

// remote holds the flags of every command that is a client of the public API.
type remote struct {
	Servers []string `help:"Servers to ask." placeholder:"HOST:PORT" default:"127.0.0.1:7400" env:"CHANGEWATCH_SERVERS" aliases:"server" group:"Connection"`
	credentials
	JSON bool `help:"Print JSON."`

	api *client.Client
}

// AfterApply is called by kong once the flags are read.
func (r *remote) AfterApply() error {
	token, err := r.token(r.Servers)
	if err == nil {
		r.api, err = client.New(r.Servers, client.Options{Token: token})
	}
	return err
}

// answer makes one call and prints its answer, with text unless JSON was asked for.
func answer[Req any, Res proto.Message](ctx context.Context, r *remote, call func(context.Context, Req) (Res, error), req Req, text func(io.Writer, Res)) error {
	res, err := call(ctx, req)
	if err != nil {
		return err
	}
	return report(r, res, text)
}

func report[Res proto.Message](r *remote, res Res, text func(io.Writer, Res)) error {
	if r.JSON {
		return show.JSON(os.Stdout, res)
	}
	text(os.Stdout, res)
	return nil
}

// say is the text for a call that only confirms.
func say(format string, args ...any) func(io.Writer, *api.Ack) {
	return func(w io.Writer, _ *api.Ack) { fmt.Fprintf(w, format+"\n", args...) }
}

package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"google.golang.org/protobuf/proto"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/client"
	"changewatch.dev/changewatch/internal/cli/show"
)

// tidyWithin is how long an interrupted client has to end by itself.
const tidyWithin = 3 * time.Second

// remote holds the flags of every command that is a client of the public API.
type remote struct {
	Servers []string `help:"Servers to ask." placeholder:"HOST:PORT" default:"127.0.0.1:7400" env:"CHANGEWATCH_SERVERS" aliases:"server" group:"Connection"`
	credentials
	JSON bool `help:"Print JSON."`

	api *client.Client
}

// AfterApply is called by kong once the flags are read.
func (r *remote) AfterApply(ctx context.Context, line *kong.Context) error {
	// A read or write of a pipe does not end with the context.
	context.AfterFunc(ctx, func() {
		time.Sleep(tidyWithin)
		line.Fatalf("interrupted")
	})
	if err := noEmptyValue(line); err != nil {
		return err
	}
	token, err := r.token(r.Servers)
	if err == nil {
		r.api, err = client.New(r.Servers, client.Options{Token: token, Memory: memoryDir()})
	}
	return err
}

// memoryDir returns "" for a user who has no home.
func memoryDir() string {
	cache, err := os.UserCacheDir()
	if err != nil {
		return ""
	}
	return filepath.Join(cache, "changewatch", "clusters")
}

// noEmptyValue refuses what an unset shell variable leaves behind. An empty filter would match everything.
// It also refuses a value that a later one would replace.
func noEmptyValue(line *kong.Context) error {
	given := map[*kong.Flag]int{}
	for _, step := range line.Path {
		if step.Flag == nil || step.Resolved || step.Flag.Group != nil || step.Flag.IsBool() {
			continue
		}
		value := reflect.ValueOf(line.FlagValue(step.Flag))
		texts, _ := value.Interface().([]string)
		if pairs, ok := value.Interface().(map[string]string); ok {
			texts = slices.Collect(maps.Values(pairs))
		}
		if k := value.Kind(); (k == reflect.String || k == reflect.Slice || k == reflect.Map) && value.Len() == 0 || slices.Contains(texts, "") && !step.Flag.Tag.Has("removes") {
			return fmt.Errorf("--%s is empty: give it a value, or leave it out", step.Flag.Name)
		}
		if given[step.Flag]++; given[step.Flag] > max(1, len(texts)) && !step.Flag.IsSlice() {
			return fmt.Errorf("--%s is given twice, and only one value can count: run the command once for each", step.Flag.Name)
		}
	}
	return nil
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
	out := bufio.NewWriter(os.Stdout) // which keeps the first error
	text(out, res)
	return out.Flush()
}

// say is the text for a call that only confirms.
func say(format string, args ...any) func(io.Writer, *api.Ack) {
	return func(w io.Writer, _ *api.Ack) { fmt.Fprintf(w, format+"\n", args...) }
}

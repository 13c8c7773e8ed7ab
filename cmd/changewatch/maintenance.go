package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() {
	command("maintenance", "Operate", "Plan work whose events should wake no one.", &maintenanceCmd{})
}

type maintenanceCmd struct {
	List  listWindowsCmd `cmd:"" default:"withargs" help:"List the windows."`
	Add   addWindowCmd   `cmd:"" help:"Plan a window, or change one of the same name."`
	End   endWindowCmd   `cmd:"" help:"End a window now, or cancel one that has not begun."`
	Paths unreturnedCmd  `cmd:"" help:"List the paths that a window's events moved and that are not known to be back."`
}

type listWindowsCmd struct{ remote }

func (c *listWindowsCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.ListWindows, &api.ListWindowsRequest{}, show.Windows)
}

type addWindowCmd struct {
	remote
	Name             string        `arg:"" help:"A name for it, such as that of the ticket."`
	Start            moment        `help:"When it begins, in RFC 3339. By default, now." placeholder:"TIME"`
	End              moment        `help:"When it ends." placeholder:"TIME" xor:"end" required:""`
	For              time.Duration `help:"How long it lasts, such as 2h." xor:"end" required:""`
	Hop              []string      `help:"Addresses, prefixes, or routers or interfaces of the inventory, that the work is on."`
	AS               []asNumber    `name:"as" help:"ASes that the work is in."`
	VP               []string      `name:"vp" help:"Vantage points that the work is at."`
	AllowUnreachable bool          `help:"The work will cut paths off, and that should wake no one either."`
	vpSelector
}

func (c *addWindowCmd) Run(ctx context.Context) (err error) {
	if c.VP, err = c.and(ctx, &c.remote, c.VP); err != nil {
		return err
	}
	req := &api.SetWindowRequest{Window: &api.Window{Name: c.Name, Start: c.Start.stamp, End: c.End.stamp, Hops: c.Hop, VantagePoints: c.VP, AllowUnreachable: c.AllowUnreachable}}
	if c.End.stamp == nil {
		req.Length = durationpb.New(c.For)
	}
	for _, as := range c.AS {
		req.Window.Asns = append(req.Window.Asns, uint32(as))
	}
	return answer(ctx, &c.remote, c.api.SetWindow, req, say("Saved."))
}

type endWindowCmd struct {
	remote
	Name string `arg:"" help:"The window's name."`
}

func (c *endWindowCmd) Run(ctx context.Context) error {
	return answer(ctx, &c.remote, c.api.EndWindow, &api.EndWindowRequest{Name: c.Name}, say("Ended."))
}

type unreturnedCmd struct {
	remote
	Name   string `arg:"" help:"The window's name."`
	Routes bool   `help:"Show each path's route before the window, and its latest."`
}

func (c *unreturnedCmd) Run(ctx context.Context) error {
	return c.listUnreturned(ctx, &api.ListUnreturnedRequest{Window: c.Name, Routes: c.Routes})
}

func (r *remote) listUnreturned(ctx context.Context, req *api.ListUnreturnedRequest) error {
	req.PageSize = 10_000
	out := bufio.NewWriter(os.Stdout)
	for listed := 0; ; {
		page, err := r.api.ListUnreturned(ctx, req)
		if err != nil {
			return err
		}
		for _, p := range page.GetPaths() {
			if listed++; !r.JSON {
				show.Unreturned(out, p)
			} else if err := show.Line(out, page.GetAsOf(), p); err != nil {
				return err
			}
		}
		if err := out.Flush(); err != nil {
			return err
		}
		if req.PageToken = page.GetNextPageToken(); req.GetPageToken() == "" {
			fmt.Fprintf(os.Stderr, "Paths not back: %s. As of %s.\n", show.Number(listed), show.When(page.GetAsOf()))
			return nil
		}
	}
}

package main

import (
	"context"
	"fmt"
	"io"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
)

func init() {
	command("report", "Ask", "Add up a week's events, or any span's, by link, neighbour or label.", &reportCmd{})
}

type reportCmd struct {
	remote
	period
	By  string `default:"link" enum:"link,neighbour,label" help:"link, neighbour or label."`
	Key string `help:"With --by label: only the labels of this name, such as customer."`
	Hop string `aliases:"router,port" help:"Only the events that were, or may have been, at this router, port or address."`
	pathFilter
	Background bool   `help:"Also count everyday changes at the edge, as a report on one --prefix, --as or --label does."`
	Top        uint32 `help:"How many rows to list." default:"20"`
}

func (c *reportCmd) Run(ctx context.Context) error {
	by, err := enums[api.Grouping]("--by", []string{c.By})
	if err != nil {
		return err
	}
	req := &api.GetSummaryRequest{
		Since: c.Since.stamp, Until: c.Until.stamp, By: by[0], LabelKey: c.Key, Filter: c.message(), Background: c.Background || c.picksDestinations(), Top: c.Top,
		OrAtAsn: c.message().GetAsn() != 0 && c.Hop == "", Hop: c.Hop,
	}
	return answer(ctx, &c.remote, c.api.GetSummary, req, func(w io.Writer, res *api.GetSummaryResponse) {
		if show.Summary(w, res); !req.GetBackground() {
			fmt.Fprintln(w, "Background changes are left out: --background counts them.")
		}
		if req.GetOrAtAsn() {
			fmt.Fprintln(w, "An event that was surely in that AS, or at its border, counts with all its paths. Any other counts with those to that AS.")
		}
	})
}

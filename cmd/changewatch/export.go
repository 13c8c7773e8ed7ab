package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/cli/show"
	"changewatch.dev/changewatch/internal/formats/export"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
)

func init() {
	command("export", "Files", "Write routes, history, events or an event's paths to a file.", &exportCmd{})
}

type exportCmd struct {
	Routes  exportRoutesCmd  `cmd:"" help:"Each path's route, now or at a past time."`
	History exportHistoryCmd `cmd:"" help:"Every route that each path has had."`
	Event   exportEventCmd   `cmd:"" help:"An event's paths, with their old and new routes."`
	Events  exportEventsCmd  `cmd:"" help:"Events, with a row for each round."`
}

type exportFlags struct {
	remote
	Output string `short:"o" default:"-" help:"The file to write; standard output by default." placeholder:"FILE"`
	Format string `help:"jsonl, csv, parquet, or for routes, bulk. By default, what the file's name ends in."`
}

var formatByEnding = map[string]export.Format{
	"": export.JSONLines, ".jsonl": export.JSONLines, ".ndjson": export.JSONLines, ".json": export.JSONLines,
	".csv": export.CSV, ".parquet": export.Parquet, ".bulk": export.Bulk,
}

// exportRows writes whatever fill puts into a writer of the chosen format.
func exportRows[T any](f exportFlags, open func(io.Writer, export.Format) (export.Writer[T], error), fill func(export.Writer[T]) error) error {
	ending := filepath.Ext(f.Output)
	format := cmp.Or(export.Format(strings.ToLower(f.Format)), formatByEnding[strings.ToLower(ending)])
	if format == "" {
		return fmt.Errorf("no format is written as %s: end the name in .jsonl, .csv or .parquet, or give --format", ending)
	}
	return writeFile(f.Output, func(w io.Writer) error {
		rows, err := open(w, format)
		if err != nil {
			return err
		}
		if err := fill(rows); err != nil {
			return err
		}
		return rows.Close()
	})
}

func (f exportFlags) eachPath(ctx context.Context, req *api.ListPathsRequest, visit func(*api.Path) error) error {
	if err := f.warnIfBehind(ctx, os.Stderr, req); err != nil {
		return err
	}
	req.Routes, req.Details, req.Labels = true, true, true
	for page, err := range f.api.Paths(ctx, req) {
		if err != nil {
			return err
		}
		show.Watched(os.Stderr, page.GetWatched())
		for _, p := range page.GetPaths() {
			if err := visit(p); err != nil {
				return err
			}
		}
	}
	return nil
}

// notesOf gathers what a row's routes say of their hops.
func notesOf(labels map[string]string, origin uint32, events []uint64, routes ...*api.Route) export.Notes {
	n := export.Notes{Labels: labels, Origin: origin, Events: events, Hops: make(map[string]export.HopNote, len(routes[0].GetDetails()))}
	for _, r := range routes {
		for i, d := range r.GetDetails() {
			n.Hops[r.GetHops()[i]] = export.HopNote{ASN: d.GetAsn(), Name: d.GetName()}
		}
	}
	return n
}

func writeRecord(rows export.Writer[export.Route], notes export.Notes, r *api.Record) error {
	record, err := wire.ParseRecord(r)
	if err != nil {
		return err
	}
	return rows.Write(export.Route{Record: record, Notes: notes})
}

type exportRoutesCmd struct {
	exportFlags
	pathFilter
	Through string `help:"Only paths that cross this hop, or a router or interface of the inventory." placeholder:"HOP"`
	At      moment `help:"The routes of this time: RFC 3339, or a span before now such as 10m." placeholder:"TIME"`
}

func (c *exportRoutesCmd) Run(ctx context.Context) error {
	return exportRows(c.exportFlags, export.Traces, func(rows export.Writer[export.Route]) error {
		return c.eachPath(ctx, &api.ListPathsRequest{Through: c.Through, At: c.At.stamp, Filter: c.message()}, func(p *api.Path) error {
			if p.GetRoute() == nil {
				return nil
			}
			return writeRecord(rows, notesOf(p.GetLabels(), p.GetAsn(), p.GetEventIds(), p.GetRoute()), &api.Record{
				VantagePoint: p.GetVantagePoint(), Destination: p.GetDestination(), Route: p.GetRoute(), OwnFlow: p.GetOwnFlow(),
			})
		})
	})
}

type exportHistoryCmd struct {
	exportFlags
	period
	pathFilter
}

func (c *exportHistoryCmd) Run(ctx context.Context) error {
	req := &api.ListChangesRequest{Since: c.Since.stamp, Until: c.Until.stamp, Filter: c.message(), FirstRoutes: true, Labels: true, PageSize: 5000}
	return exportRows(c.exportFlags, export.History, func(rows export.Writer[export.Route]) error {
		for page, err := range c.api.Changes(ctx, req) {
			if err != nil {
				return err
			}
			show.Watched(os.Stderr, page.GetWatched())
			for _, row := range page.GetChanges() {
				record := &api.Record{VantagePoint: row.GetVantagePoint(), Destination: row.GetDestination(), Route: row.GetRoute(), OwnFlow: row.GetOwnFlow()}
				events := []uint64{row.GetEventId()}[:min(row.GetEventId(), 1)]
				if err := writeRecord(rows, notesOf(row.GetLabels(), row.GetAsn(), events, row.GetRoute()), record); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

type exportEventCmd struct {
	exportFlags
	pathFilter
	ID          eventID  `arg:"" help:"The event's id."`
	State       []string `help:"Only paths in these states, such as changed,inferred_changed."`
	Round       uint32   `help:"Those of this round of a flap."`
	Unreachable bool     `help:"Only paths that it left refused, looping or dark."`
}

func (c *exportEventCmd) Run(ctx context.Context) error {
	req, err := pathChoice{pathFilter: c.pathFilter, Event: c.ID, State: c.State, Round: c.Round, Unreachable: c.Unreachable}.request()
	if err != nil {
		return err
	}
	return exportRows(c.exportFlags, export.Paths, func(rows export.Writer[export.Path]) error {
		return c.eachPath(ctx, req, func(p *api.Path) error {
			row, err := eventRow(uint64(c.ID), p)
			if err != nil {
				return err
			}
			return rows.Write(row)
		})
	})
}

func eventRow(id uint64, p *api.Path) (export.Path, error) {
	dest, errDest := route.ParseAddr(p.GetDestination())
	before, errOld := wire.ParseTrace(p.GetOldRoute())
	after, errNew := wire.ParseTrace(p.GetNewRoute())
	row := export.Path{Event: id, VP: route.VP(p.GetVantagePoint()), Dest: dest, State: api.Name(p.GetState())}
	row.Notes = notesOf(p.GetLabels(), p.GetAsn(), nil, p.GetOldRoute(), p.GetNewRoute())
	if p.GetOldRoute() != nil {
		row.Old = &before
	}
	if p.GetNewRoute().GetPredicted() {
		row.Predicted = &after.Route
		for _, c := range p.GetNewRoute().GetChoices() {
			row.Choices = append(row.Choices, export.Choice{TTL: int(c.GetTtl()), Hops: p.GetNewRoute().OneOf(int(c.GetTtl()))})
		}
	} else if p.GetNewRoute() != nil {
		row.New = &after
	}
	return row, errors.Join(errDest, errOld, errNew)
}

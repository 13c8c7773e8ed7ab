// Package export writes traces and an event's paths as JSON lines, CSV or Parquet, and reads the JSON lines back.
package export

import (
	"fmt"
	"io"

	"changewatch.dev/changewatch/internal/route"
)

// Format is a kind of output.
type Format string

// The values are what users type.
const (
	JSONLines Format = "jsonl"
	CSV       Format = "csv"
	Parquet   Format = "parquet"
	// Bulk is the format of package routepack. It is for traces only.
	Bulk Format = "bulk"
)

// Route is a trace of a path.
type Route struct {
	route.Record
	Notes
}

// Path is one path in the account of an event.
type Path struct {
	Event uint64
	VP    route.VP
	Dest  route.Addr
	// State is the ledger's word for the path, such as "changed".
	State string
	// Old and New were measured; each is nil where there is none. Their times may be zero if unknown.
	Old, New *route.Trace
	// Predicted is the route that the path is expected to have taken, if it was not traced.
	Predicted *route.Route
	Choices   []Choice
	Notes
}

// Choice says that a predicted route crosses one of several equal-cost hops at a TTL. The likeliest is first.
type Choice struct {
	TTL  int      `json:"ttl"`
	Hops []string `json:"hops"`
}

// Writer streams rows. The output is complete only after Close, which leaves the underlying writer open.
type Writer[T any] interface {
	Write(T) error
	Close() error
}

// Traces returns a writer of routes.
func Traces(w io.Writer, format Format) (Writer[Route], error) {
	if format == Bulk {
		return &bulkWriter{to: w}, nil
	}
	return open(w, format, lineOfRecord, rowOfRecord)
}

// History is Traces for the rows of histories, some of which were never their path's route.
func History(w io.Writer, format Format) (Writer[Route], error) {
	if format == Bulk {
		return &bulkWriter{to: w, history: true}, nil
	}
	return Traces(w, format)
}

// Paths returns a writer of an event's paths.
func Paths(w io.Writer, format Format) (Writer[Path], error) {
	return open(w, format, lineOfPath, rowOfPath)
}

// open takes the two shapes of T: a nested line for JSON, and a flat row for tables.
func open[T, L any, R row](w io.Writer, format Format, toLine func(T) L, toRow func(T) R) (Writer[T], error) {
	switch format {
	case JSONLines:
		return converter[T, L]{newLineWriter[L](w), toLine}, nil
	case CSV:
		rows, err := newCSVWriter[R](w)
		return converter[T, R]{rows, toRow}, err
	case Parquet:
		return converter[T, R]{newParquetWriter[R](w), toRow}, nil
	}
	return nil, fmt.Errorf("cannot export as %q: choose %s, %s or %s", format, JSONLines, CSV, Parquet)
}

type converter[From, To any] struct {
	Writer[To]
	convert func(From) To
}

func (c converter[From, To]) Write(v From) error { return c.Writer.Write(c.convert(v)) }

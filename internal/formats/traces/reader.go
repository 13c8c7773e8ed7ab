// Package traces reads traceroute files as a stream of records: RIPE Atlas, scamper JSON and warts,
// mtr --json, the text that traceroute prints, and Changewatch's own JSON lines. Format and compression are told from the content.
package traces

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"changewatch.dev/changewatch/internal/formats/input"
	"changewatch.dev/changewatch/internal/route"
)

// Reason says why a record is not a usable trace.
type Reason string

// The reasons appear in reports, so scripts may depend on them.
const (
	NotATrace     Reason = "not_a_traceroute"
	Multipath     Reason = "multipath_graph"
	NoDestination Reason = "no_destination"
	NoSource      Reason = "no_vantage_point"
	NoTime        Reason = "no_time"
	Malformed     Reason = "malformed"
	Unrecognised  Reason = "unrecognised"
)

// Reader reads files one after another, and keeps count over all of them. The zero value is ready to use.
type Reader struct {
	// VP, if set, replaces the vantage point that each trace names.
	VP route.VP
	// Traces counts the records that were yielded, and Skipped the rest.
	Traces  int
	Skipped map[Reason]int

	bytes atomic.Int64
}

// Bytes returns how much has been read, before decompression. It may be called during a read, for a progress bar.
func (r *Reader) Bytes() int64 { return r.bytes.Load() }

// ReadFile calls yield with each trace of a file, in the file's order. The path "-" is standard input.
// In a broken file, the traces before the place that the error names are yielded. An error from yield is returned as it is.
// A trace in which no hop answered has an empty route.
func (r *Reader) ReadFile(ctx context.Context, path string, yield func(route.Record) error) error {
	file, name, err := input.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	saved, err := SavedAt(file)
	if err != nil {
		return err
	}
	return r.Read(ctx, Source{Name: name, Content: r.Counted(file), Saved: saved}, yield)
}

// SavedAt returns a file's Source.Saved: when it was last written, or now if it is a pipe.
func SavedAt(file *os.File) (route.Time, error) {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return route.TimeOf(time.Now()), err
	}
	return route.TimeOf(info.ModTime()), nil
}

// Source is a stream of traces.
type Source struct {
	// Name stands in error messages.
	Name    string
	Content io.Reader
	// Saved dates the traces of mtr and traceroute, which record no time.
	Saved route.Time
}

// Read is ReadFile for any stream, which the caller may have Counted. It decodes on several cores, and calls yield on the caller's goroutine.
func (r *Reader) Read(ctx context.Context, src Source, yield func(route.Record) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	batches := make(chan *batch, 2*min(runtime.GOMAXPROCS(0), maxCores))
	room := semaphore.NewWeighted(maxObject)
	go produce(ctx, src, room, batches)

	objects, unrecognised := 0, 0
	for last := false; !last; {
		var b *batch
		select {
		case b = <-batches:
			<-b.done
			b.awaitDates()
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := r.deliver(b, yield); err != nil {
			return err
		}
		if room.Release(b.weight()); b.err != nil {
			return fmt.Errorf("%s: %w", src.Name, b.err)
		}
		objects, unrecognised, last = objects+len(b.objects), unrecognised+b.skipped[Unrecognised], b.last
	}
	if objects > 0 && unrecognised == objects {
		return fmt.Errorf("%s: line 1: %w", src.Name, errUnknownFormat)
	}
	return nil
}

var errUnknownFormat = errors.New("not RIPE Atlas, scamper, mtr --json, the output of traceroute or a Changewatch export")

func (r *Reader) deliver(b *batch, yield func(route.Record) error) error {
	if r.Skipped == nil {
		r.Skipped = map[Reason]int{}
	}
	for reason, n := range b.skipped {
		r.Skipped[reason] += n
	}
	for _, rec := range b.records {
		if r.VP != "" {
			rec.VP = r.VP
		}
		if rec.VP == "" {
			r.Skipped[NoSource]++
			continue
		}
		if err := yield(rec); err != nil {
			return err
		}
		r.Traces++
	}
	return nil
}

// Counted returns content, with what is read from it added to Bytes.
func (r *Reader) Counted(content io.Reader) io.Reader { return counter{content, &r.bytes} }

type counter struct {
	io.Reader
	total *atomic.Int64
}

func (c counter) Read(p []byte) (int, error) {
	n, err := c.Reader.Read(p)
	c.total.Add(int64(n))
	return n, err
}

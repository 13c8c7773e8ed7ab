package traces

import (
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"changewatch.dev/changewatch/internal/formats/input"
	"changewatch.dev/changewatch/internal/route"
)

const (
	batchBytes = 256 << 10
	// maxCores is about as many decoders as one splitter keeps busy.
	maxCores = 16
)

// batch is a run of objects that one goroutine decodes. The results may be read once done is closed.
type batch struct {
	objects []object
	size    int
	last    bool

	done    chan struct{}
	records []route.Record
	skipped map[Reason]int
	err     error
	// dated is the latest time that was given to an undated trace.
	dated route.Time
}

func newBatch() *batch { return &batch{done: make(chan struct{}), skipped: map[Reason]int{}} }

func (b *batch) weight() int64 { return int64(min(b.size, maxObject)) }

// produce cuts src into batches and starts to decode each. It takes room for each, since a record may decode to many times its size.
func produce(ctx context.Context, src Source, room *semaphore.Weighted, out chan<- *batch) {
	b, saved := newBatch(), src.Saved
	send := func() error {
		if err := room.Acquire(ctx, b.weight()); err != nil {
			return err
		}
		select {
		case out <- b:
			go b.decode(saved)
			b, saved = newBatch(), after(saved, len(b.objects))
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	err := withText(ctx, src.Content, func(text io.Reader) error {
		return split(text, func(o object) error {
			b.objects, b.size = append(b.objects, o), b.size+len(o.text)
			if b.size < batchBytes {
				return nil
			}
			return send()
		})
	})
	b.last, b.err = true, err
	_ = send() // It fails only when nobody is listening.
}

// after dates the nth record of a file that was saved at a time, so that undated traces of one path keep their order.
func after(saved route.Time, nth int) route.Time {
	if saved == 0 {
		return 0
	}
	return saved.Add(time.Duration(nth) * time.Millisecond)
}

// awaitDates lets the clock pass the times given to the traces of a pipe or a new file, since a cluster refuses later ones.
func (b *batch) awaitDates() {
	time.Sleep(min(time.Until(b.dated.Std()), time.Duration(len(b.objects))*time.Millisecond))
}

// withText hands read the content as text.
func withText(ctx context.Context, content io.Reader, read func(io.Reader) error) error {
	plain, err := input.Decompress(content)
	if err != nil {
		return err
	}
	head, err := plain.Peek(len(wartsMagic))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if string(head) == wartsMagic {
		return convertWarts(ctx, plain, read)
	}
	return read(input.Text(plain))
}

func (b *batch) decode(saved route.Time) {
	defer close(b.done)
	for i, o := range b.objects {
		decode := decodeJSON
		if o.printed {
			decode = decodePrinted
		}
		records, err := decode(o.text, after(saved, i))
		if reason, ok := errors.AsType[skip](err); ok {
			b.skipped[Reason(reason)]++
		} else if err != nil {
			b.err = o.locate(err)
			return
		}
		if b.records = append(b.records, records...); len(records) > 0 && records[0].Trace.At == after(saved, i) {
			b.dated = records[0].Trace.At
		}
	}
}

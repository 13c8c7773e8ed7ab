package admit

import (
	"context"
	"time"
)

// A client gives a write a minute. An import waits importQueueFor of that for its turn, and rests only in the next restsFor.
const (
	importQueueFor = 10 * time.Second
	restsFor       = 25 * time.Second
	// After an entry, an import rests for as long as that took, or busyRest times as long if a server is short of cores.
	busyRest = 8
	// So many bytes of an import cost about as much as a read of a shard.
	bytesPerRead = 100
)

// Import is one call's leave to import. It is safe for concurrent use.
type Import struct {
	door       *Door
	restsUntil time.Time
}

// Import waits for the turn of an import of so many bytes, beside probing. End must follow.
func (d *Door) Import(ctx context.Context, bytes int) (*Import, error) {
	cost := 1 + bytes/bytesPerRead
	if !d.imports.enter(ctx, "", cost) {
		return nil, tooBusy("import", importQueueFor)
	}
	if cost <= lightRate {
		return &Import{door: d}, nil
	}
	return &Import{d, time.Now().Add(restsFor)}, nil
}

// End lets the next import in.
func (i *Import) End() { i.door.imports.leave() }

// Step calls commit for one entry, and then leaves the shard to its planner and readers for a time.
// commit returns the Wait of the shard's leader. A nil Import never rests.
func (i *Import) Step(ctx context.Context, shard int, commit func() (time.Duration, error)) error {
	if i == nil || time.Now().After(i.restsUntil) {
		_, err := commit()
		return err
	}
	select {
	case i.door.importing.At(shard) <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	began := time.Now()
	wait, err := commit()
	took := time.Since(began)
	if err == nil {
		i.rest(ctx, took)
	}
	if <-i.door.importing.At(shard); err == nil && max(wait, i.door.Wait()) > bulkTolerance {
		i.rest(ctx, (busyRest-1)*took)
	}
	return err
}

func (i *Import) rest(ctx context.Context, lasts time.Duration) {
	select {
	case <-time.After(min(lasts, time.Until(i.restsUntil))):
	case <-ctx.Done():
	}
}

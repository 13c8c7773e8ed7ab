package host

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"changewatch.dev/changewatch/api"
	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/server/wire"
	"changewatch.dev/changewatch/internal/store/catalog"
	"changewatch.dev/changewatch/internal/store/event"
)

const (
	alertsKey = "alerts"
	// mostCourses is how many closed events keep a setting of one kind, which bounds it at a few MiB.
	mostCourses = 2000
	// MostWrites is how many settings of one kind change in a tick.
	MostWrites = 16
	// PruneEvery is how often to look for a surplus.
	PruneEvery = time.Minute
)

// Setting returns a setting's present value, which must not be modified.
func (d *Client) Setting(ctx context.Context, key string) (value []byte, now route.Time, err error) {
	now, err = d.Host.ReadCatalog(ctx, func(c *catalog.State) { value = c.Setting(key) })
	return value, now, err
}

// Change replaces a setting with what edit makes of it. It starts again if the setting changes meanwhile, or if its
// own write is applied twice, so edit must be content to find its work done.
func (d *Client) Change(ctx context.Context, key string, edit func(now route.Time, old []byte) ([]byte, error)) (route.Time, error) {
	for {
		old, now, err := d.Setting(ctx, key)
		if err != nil {
			return 0, err
		}
		value, err := edit(now, old)
		if err != nil || bytes.Equal(value, old) {
			return now, err
		}
		outcome, err := d.Host.Commit(ctx, &catalog.Entry{Swap: &catalog.Swap{Key: key, Old: old, New: value}})
		if err != nil || outcome.Swapped {
			return now, err
		}
	}
}

// ChangeAlerts is change for the state of alerts.
func (d *Client) ChangeAlerts(ctx context.Context, edit func(route.Time, *alert.State) error) (route.Time, error) {
	return d.Change(ctx, alertsKey, func(now route.Time, old []byte) ([]byte, error) {
		s, err := alert.Decode(old)
		if err != nil {
			return nil, err
		}
		if err := edit(now, s); err != nil {
			return nil, err
		}
		return s.Encode()
	})
}

// ReadAlerts returns the present state of alerts, which must not be modified.
func (d *Client) ReadAlerts(ctx context.Context) (*alert.State, route.Time, error) {
	data, now, err := d.Setting(ctx, alertsKey)
	if err != nil {
		return nil, 0, err
	}
	s, err := d.alerts.Of(data, alert.Decode)
	return s, now, err
}

// PeekAlerts is readAlerts for this server's own copy, which may be old. It returns nil if that cannot be decoded.
func (d *Client) PeekAlerts() *alert.State {
	var data []byte
	d.Peek(func(c *catalog.State) { data = c.Setting(alertsKey) })
	s, _ := d.alerts.Of(data, alert.Decode)
	return s
}

// Decoded remembers what a setting's last value decoded to.
type Decoded[T any] struct {
	mu    sync.Mutex
	data  []byte
	value *T
}

func (c *Decoded[T]) Of(data []byte, decode func([]byte) (T, error)) (T, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.value == nil || !bytes.Equal(c.data, data) { // which is quick when they are the same slice
		value, err := decode(data)
		if err != nil {
			return value, err
		}
		c.value = &value
	}
	c.data = data
	return *c.value, nil
}

func Acked(at route.Time, err error) (*api.Ack, error) {
	if err != nil {
		return nil, err
	}
	return &api.Ack{AsOf: wire.Stamp(at)}, nil
}

// SwapEach tries no swap again that misses. The next step makes up for it.
func (d *Client) SwapEach(ctx context.Context, swaps []*catalog.Swap) error {
	var writes errgroup.Group
	writes.SetLimit(MostWrites)
	for _, swap := range swaps {
		writes.Go(func() error {
			_, err := d.Host.Commit(ctx, &catalog.Entry{Swap: swap})
			return err
		})
	}
	return writes.Wait()
}

// Surplus returns swaps that delete one kind of setting for events that are gone, and for the smallest if there are too many.
func Surplus(c *catalog.State, keys string) (swaps []*catalog.Swap) {
	type held struct {
		swap  *catalog.Swap
		paths int
	}
	var closed []held
	for key, value := range c.Settings(keys) {
		id, _ := strconv.ParseUint(strings.TrimPrefix(key, keys), 10, 64)
		swap := &catalog.Swap{Key: key, Old: value}
		if e, err := c.Event(event.ID(id)); err != nil {
			continue // it is looked at again next time
		} else if e == nil || e.Status == event.Merged {
			swaps = append(swaps, swap)
		} else if e.Closed != 0 && c.Now().Sub(e.Closed) > 2*time.Minute {
			closed = append(closed, held{swap, e.Paths})
		}
	}
	slices.SortFunc(closed, func(a, b held) int { return b.paths - a.paths })
	for _, h := range closed[min(mostCourses, len(closed)):] {
		swaps = append(swaps, h.swap)
	}
	return swaps
}

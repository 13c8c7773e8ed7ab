package oncall

import (
	"bytes"
	"context"
	"sync"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// The catalog's settings that this package keeps.
const (
	alertsKey    = "alerts"
	inventoryKey = "inventory"
	progressKeys = "progress/"
	networksKey  = "networks"
	qualityKey   = "quality"
	heardKeys    = "heard/"
	saidKeys     = "said/"
)

// setting returns a setting's present value, which must not be modified.
func (d *Desk) setting(ctx context.Context, key string) (value []byte, now route.Time, err error) {
	now, err = d.host.ReadCatalog(ctx, func(c *catalog.State) { value = c.Setting(key) })
	return value, now, err
}

// change replaces a setting with what edit makes of it. It starts again if the setting changes meanwhile, or if its
// own write is applied twice, so edit must be content to find its work done.
func (d *Desk) change(ctx context.Context, key string, edit func(now route.Time, old []byte) ([]byte, error)) (route.Time, error) {
	for {
		old, now, err := d.setting(ctx, key)
		if err != nil {
			return 0, err
		}
		value, err := edit(now, old)
		if err != nil || bytes.Equal(value, old) {
			return now, err
		}
		outcome, err := d.host.Commit(ctx, &catalog.Entry{Swap: &catalog.Swap{Key: key, Old: old, New: value}})
		if err != nil || outcome.Swapped {
			return now, err
		}
	}
}

// changeAlerts is change for the state of alerts.
func (d *Desk) changeAlerts(ctx context.Context, edit func(route.Time, *alert.State) error) (route.Time, error) {
	return d.change(ctx, alertsKey, func(now route.Time, old []byte) ([]byte, error) {
		s, err := alert.Decode(old)
		if err != nil {
			return nil, err
		}
		if err := edit(now, s); err != nil {
			return nil, err
		}
		if len(s.Outbox) > 0 && d.host.Upgrading() {
			s.KeepToReleased()
		}
		return s.Encode()
	})
}

// readAlerts returns the present state of alerts, which must not be modified.
func (d *Desk) readAlerts(ctx context.Context) (*alert.State, route.Time, error) {
	data, now, err := d.setting(ctx, alertsKey)
	if err != nil {
		return nil, 0, err
	}
	s, err := d.alerts.of(data, alert.Decode)
	return s, now, err
}

// decoded remembers what a setting's last value decoded to.
type decoded[T any] struct {
	mu    sync.Mutex
	data  []byte
	value *T
}

func (c *decoded[T]) of(data []byte, decode func([]byte) (T, error)) (T, error) {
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

package oncall

import (
	"context"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

// retell has the alerts that outlive a restore announced again.
func (d *Desk) retell(ctx context.Context) error {
	var restored route.Time
	d.Peek(func(c *catalog.State) { restored = c.RestoredBy() })
	if restored == 0 {
		return nil
	} else if state := d.PeekAlerts(); state == nil || !state.OwesRetelling(restored) {
		return nil
	}
	_, err := d.ChangeAlerts(ctx, func(now route.Time, s *alert.State) error {
		s.Retell(d.config(), restored, now)
		return nil
	})
	return err
}

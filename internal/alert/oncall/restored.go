package oncall

import (
	"context"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/route"
	"changewatch.dev/changewatch/internal/store/catalog"
)

func (d *Desk) restoredBy() (at route.Time) {
	d.Peek(func(c *catalog.State) { at = c.RestoredBy() })
	return at
}

// mayBeDrill reports whether receivers must be left alone.
func (d *Desk) mayBeDrill() bool {
	restored := d.restoredBy()
	if restored == 0 {
		return false
	}
	state := d.PeekAlerts()
	return state != nil && state.MayBeDrill(restored)
}

// retell has the alerts that outlive a restore announced again.
func (d *Desk) retell(ctx context.Context) error {
	restored := d.restoredBy()
	if restored == 0 {
		return nil
	} else if state := d.PeekAlerts(); state == nil || !state.OwesRetelling(restored) {
		return nil
	}
	probing, err := d.Host.Without(d.Host.Silent(ctx)).Probing(ctx)
	if err != nil {
		return err
	}
	_, err = d.ChangeAlerts(ctx, func(now route.Time, s *alert.State) error {
		s.Retell(d.config(), restored, now, probing)
		return nil
	})
	return err
}

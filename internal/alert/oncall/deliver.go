package oncall

import (
	"context"
	"fmt"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/notify"
	"changewatch.dev/changewatch/internal/route"
)

// deliver serves the receivers of one configuration until it is replaced. None of them waits for another.
func (d *Desk) deliver(ctx context.Context, cfg *setup) {
	ctx, stop := context.WithCancel(ctx)
	var couriers sync.WaitGroup
	for _, r := range cfg.receivers {
		couriers.Go(func() {
			if r.Alertmanager != "" {
				couriers.Go(func() { d.standIn(ctx, cfg, r) })
				couriers.Go(func() {
					d.repeat(ctx, tellingOf(r)+" of a restore", (&heir{Desk: d, cfg: cfg.Config, to: r}).step)
				})
				d.repeat(ctx, tellingOf(r), (&courier{Desk: d, cfg: cfg.Config, to: r}).toAlertmanager)
				return
			}
			c := d.newWebhookCourier(r)
			d.repeat(ctx, tellingOf(r), c.step)
			c.sending.Wait()
		})
	}
	select {
	case <-ctx.Done():
	case <-cfg.replaced:
	}
	stop()
	couriers.Wait()
}

func tellingOf(r *notify.Receiver) string { return fmt.Sprintf("telling receiver %q", r.Name) }

// courier serves an Alertmanager.
type courier struct {
	*Desk
	cfg        alert.Config
	to         *notify.Receiver
	mirror     notify.Mirror
	complained time.Time
}

// toAlertmanager brings it up to date, and notes what it has accepted.
func (c *courier) toAlertmanager(ctx context.Context) error {
	state, now, err := c.readAlerts(ctx)
	if err != nil {
		return err
	}
	accepted, err := c.mirror.Update(ctx, c.to, c.cfg, state, now, time.Now())
	if accepted == nil {
		return err
	} else if err != nil { // to rest would hold back the others
		c.complain(&c.complained, tellingOf(c.to), err)
	}
	if !accepted.Owes(c.to.Name) {
		return nil
	}
	_, err = c.changeAlerts(ctx, func(_ route.Time, s *alert.State) error {
		s.Posted(c.to.Name, accepted, now)
		return nil
	})
	return err
}

package oncall

import (
	"context"
	"fmt"
	"reflect"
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
	cfg alert.Config
	to  *notify.Receiver
	// posted is what an Alertmanager last accepted from this server.
	posted   []notify.Posted
	postedAt time.Time
}

// toAlertmanager sends all its alerts when one changes, and each minute.
func (c *courier) toAlertmanager(ctx context.Context) error {
	state, now, err := c.readAlerts(ctx)
	if err != nil {
		return err
	}
	alerts := c.to.Alerts(c.cfg, state, now)
	owed := state.Owes(c.to.Name)
	if !owed && (len(alerts) == 0 || reflect.DeepEqual(alerts, c.posted) && time.Since(c.postedAt) < notify.RepeatEvery) {
		return nil
	}
	if len(alerts) > 0 {
		if err := c.to.Post(ctx, now, time.Now(), alerts); err != nil {
			return err
		}
	}
	if owed {
		_, err = c.changeAlerts(ctx, func(_ route.Time, s *alert.State) error {
			s.Posted(c.to.Name, state, now)
			return nil
		})
	}
	c.posted, c.postedAt = alerts, time.Now()
	return err
}

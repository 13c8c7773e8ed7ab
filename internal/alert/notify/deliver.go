package notify

import (
	"context"
	"fmt"
	"sync"
	"time"

	"changewatch.dev/changewatch/internal/alert"
	"changewatch.dev/changewatch/internal/alert/host"
	"changewatch.dev/changewatch/internal/route"
)

// Dispatcher sends what the state of alerts owes, whenever this server leads the catalog.
type Dispatcher struct {
	*host.Client
	// resumes has when each webhook has asked to be sent anything again, in case that cannot be stored. One courier at a time uses each.
	resumes sync.Map
}

// Deliver serves the receivers of one configuration until ctx ends. None of them waits for another.
func (d *Dispatcher) Deliver(ctx context.Context, cfg alert.Config, receivers []*Receiver) {
	var couriers sync.WaitGroup
	for _, r := range receivers {
		couriers.Go(func() {
			if r.Alertmanager != "" {
				couriers.Go(func() { d.standIn(ctx, cfg, r) })
				couriers.Go(func() {
					d.Repeat(ctx, tellingOf(r)+" of a restore", (&heir{Dispatcher: d, cfg: cfg, to: r}).step)
				})
				d.Repeat(ctx, tellingOf(r), (&courier{Dispatcher: d, cfg: cfg, to: r}).toAlertmanager)
				return
			}
			c := d.newWebhookCourier(r)
			d.Repeat(ctx, tellingOf(r), c.step)
			c.sending.Wait()
		})
	}
	<-ctx.Done()
	couriers.Wait()
}

func tellingOf(r *Receiver) string { return fmt.Sprintf("telling receiver %q", r.Name) }

// courier serves an Alertmanager.
type courier struct {
	*Dispatcher
	cfg        alert.Config
	to         *Receiver
	mirror     Mirror
	complained time.Time
}

// toAlertmanager brings it up to date, and notes what it has accepted.
func (c *courier) toAlertmanager(ctx context.Context) error {
	state, now, err := c.ReadAlerts(ctx)
	if err != nil {
		return err
	}
	accepted, err := c.mirror.Update(ctx, c.to, c.cfg, state, now, time.Now())
	if accepted == nil {
		return err
	} else if err != nil { // to rest would hold back the others
		c.Complain(&c.complained, tellingOf(c.to), err)
	}
	if !accepted.Owes(c.to.Name) {
		return nil
	}
	_, err = c.ChangeAlerts(ctx, func(_ route.Time, s *alert.State) error {
		s.Posted(c.to.Name, accepted, now)
		return nil
	})
	return err
}

package oncall

import (
	"context"
	"errors"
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
		c := &courier{Desk: d, cfg: cfg.Config, to: r}
		step := c.toWebhook
		if r.Alertmanager != "" {
			step = c.toAlertmanager
		}
		couriers.Go(func() { d.repeat(ctx, fmt.Sprintf("telling receiver %q", r.Name), step) })
	}
	select {
	case <-ctx.Done():
	case <-cfg.replaced:
	}
	stop()
	couriers.Wait()
}

type courier struct {
	*Desk
	cfg alert.Config
	to  *notify.Receiver
	// posted is what an Alertmanager last accepted from this server.
	posted   []notify.Posted
	postedAt time.Time
}

// toWebhook sends what is waiting, in order. A notice that is refused holds back only those of the same alert.
func (c *courier) toWebhook(ctx context.Context) error {
	state, _, err := c.readAlerts(ctx)
	if err != nil {
		return err
	}
	var refusal error
	held := map[uint64]bool{}
	for _, n := range state.Waiting(c.to.Name) {
		id := n.GetAlert().GetId()
		if held[id] || !c.host.LeadsCatalog() {
			continue
		}
		message, err := state.AsPosted(n)
		if err != nil {
			return err
		}
		if err := c.to.Send(ctx, time.Now(), n.GetId(), message); errors.As(err, new(notify.Refusal)) {
			held[id], refusal = id != 0, err
			continue
		} else if err != nil {
			return err
		}
		_, err = c.changeAlerts(ctx, func(_ route.Time, s *alert.State) error {
			s.Accepted(c.to.Name, n.GetId())
			return nil
		})
		if err != nil {
			return err
		}
	}
	return refusal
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
